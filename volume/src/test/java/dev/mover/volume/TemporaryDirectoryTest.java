package dev.mover.volume;

import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import net.jqwik.api.lifecycle.AfterTry;
import net.jqwik.api.lifecycle.BeforeTry;

/** Gives each try of a jqwik property or example its own directory. */
public abstract class TemporaryDirectoryTest {
  protected Path directory;

  @BeforeTry
  public void createDirectory() throws IOException {
    directory = Files.createTempDirectory("volume-test");
  }

  @AfterTry
  public void deleteDirectory() throws IOException {
    DurableFiles.deleteRecursively(directory);
  }

  protected static void overwriteBytes(Path file, long offset, byte[] bytes) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(bytes), offset);
    }
  }
}
