package dev.mover.volume.nbd;

import static dev.mover.volume.TestCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.volume.TestVolume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImageFormatsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "qemu-img convert -O qcow2 raw image, -f qcow2 ",
    "qemu-img convert -O qcow raw image, -f qcow -O",
    "qemu-img convert -O qed raw image, -f qed",
    "qemu-img convert -O vmdk raw image, -f vmdk",
    "qemu-img convert -O vmdk -o subformat=monolithicFlat raw image, -f vmdk",
    "qemu-img convert -O vdi raw image, -f vdi",
    "qemu-img convert -O vhdx raw image, -f vhdx",
    "qemu-img convert -O vpc raw image, -f vpc",
    "qemu-img convert -O vpc -o subformat=fixed raw image, -f vpc",
    "qemu-img convert -O parallels raw image, -f parallels",
    "gzip -c raw > image, gzip -dc",
    "xz --format=lzma -c raw > image, lzma -dc",
    "printf 'P*M\\030\\004\\0\\0\\0' > image, zstd -dc",
    "tar --format=v7 -cf image raw, a tar archive",
    "tar -cf image raw, a tar archive"
  })
  void refusesFileThatContainsADisk(String command, String expectedMessage) throws Exception {
    Files.write(directory.resolve("raw"), TestVolume.createBytes(1 << 20, 7));
    runCommand("env", "--chdir", directory, "sh", "-c", command);

    assertThatThrownBy(() -> ImageFormats.checkIsRaw(directory.resolve("image")))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void acceptsFileSystemsAndFilesShorterThanASignature() throws Exception {
    runCommand("/sbin/mkfs.ext4", "-q", directory.resolve("ext4"), "8M");

    ImageFormats.checkIsRaw(directory.resolve("ext4"));
    ImageFormats.checkIsRaw(Files.write(directory.resolve("short"), new byte[] {'Q'}));
  }
}
