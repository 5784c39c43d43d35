package dev.mover.cli.importer;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.FutureTask;
import org.eclipse.jgit.internal.storage.reftable.ReftableWriter;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectIdRef;
import org.eclipse.jgit.lib.Ref;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoredRefsTest {
  private static final ObjectId ID = ObjectId.fromString("1".repeat(40));

  @TempDir Path directory;

  /** The first list is a FIFO, whose reader continues only after the compaction. */
  @Test
  void rereadsTheListOfReftablesAfterACompaction() throws Exception {
    Path listFile = Files.createDirectory(directory.resolve("reftable")).resolve("tables.list");
    try (OutputStream table = Files.newOutputStream(listFile.resolveSibling("merged.ref"))) {
      ReftableWriter writer = new ReftableWriter(table).begin();
      writer.writeRef(new ObjectIdRef.PeeledNonTag(Ref.Storage.PACKED, "refs/heads/main", ID));
      writer.finish();
    }
    assertThat(new ProcessBuilder("mkfifo", listFile.toString()).start().waitFor()).isZero();
    FutureTask<StoredRefs> reader = new FutureTask<>(this::readRefs);
    new Thread(reader).start();

    try (OutputStream list = Files.newOutputStream(listFile)) {
      list.write("unlinked.ref\n".getBytes(US_ASCII));
      Path nextList = Files.writeString(directory.resolve("next"), "merged.ref\n");
      Files.move(nextList, listFile, StandardCopyOption.ATOMIC_MOVE);
    }

    assertThat(reader.get().findValue("refs/heads/main")).isEqualTo(ID);
  }

  @Test
  void refusesAListWithAMissingReftable() throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("reftable")).resolve("tables.list"), "lost.ref\n");

    assertThatThrownBy(this::readRefs).isInstanceOf(NoSuchFileException.class);
  }

  private StoredRefs readRefs() throws IOException {
    return StoredRefs.read(directory, directory, /* usesReftable= */ true, _ -> {});
  }
}
