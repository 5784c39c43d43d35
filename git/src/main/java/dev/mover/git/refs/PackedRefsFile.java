package dev.mover.git.refs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.IncrementalSyncOutput;
import dev.mover.runtime.background.ProcessorMeter;
import dev.mover.runtime.file.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Git's packed-refs file. Every operation streams, so memory does not depend on its size. */
final class PackedRefsFile {
  static final String UNSORTED_PROBLEM = " out of order";
  static final String TEMPORARY_NAME = "packed-refs.tmp";

  private static final String HEADER = "# pack-refs with: sorted \n";

  /** Records that git has once written the file. Git ignores an unknown trait. */
  private static final String HEADER_AFTER_GIT = "# pack-refs with: sorted packed-by-git \n";

  private final Path path;

  PackedRefsFile(Path repositoryDirectory) {
    this.path = repositoryDirectory.resolve(Constants.PACKED_REFS);
  }

  /** Returns a buffered stream that syncs a large file in metered steps. */
  static OutputStream openOutput(Path file) throws IOException {
    return new BufferedOutputStream(
        new IncrementalSyncOutput(
            file,
            BackgroundScheduler.MAX_OPERATION_BYTES,
            BackgroundScheduler.PROCESS::runDiskWrite));
  }

  static void writeHeader(OutputStream output) throws IOException {
    output.write(HEADER.getBytes(ISO_8859_1));
  }

  /** Renames {@code source} to this file and returns its path, which the caller syncs. */
  Path adoptFile(Path source) throws IOException {
    return Files.move(source, path, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Creates the file and returns its path, which the caller syncs. */
  Path createFile(RefTable refs) throws IOException {
    try (OutputStream output = openOutput(path)) {
      ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
      writeHeader(output);
      for (RefRange range : refs.selectPrefix("")) {
        range.writeTextLines(output);
        meter.awaitSliceIfDue();
      }
    }
    return path;
  }

  void readRefs(Consumer<Ref> refs, Consumer<String> problems) throws IOException {
    try (PackedRefsReader reader = openReader()) {
      String previousName = "";
      while (reader.readRefLine()) {
        Ref ref = reader.parseRef();
        if (ref == null) {
          problems.accept("packed-refs has a malformed line after '" + previousName + "'");
          continue;
        }
        if (ref.getName().compareTo(previousName) <= 0) {
          problems.accept("packed-refs has " + ref.getName() + UNSORTED_PROBLEM);
        }
        previousName = ref.getName();
        refs.accept(ref);
      }
    }
  }

  /**
   * Returns whether git has written this file or one from which {@link #rewriteFile} derived it.
   */
  boolean wasWrittenByGit() throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      String header = new String(input.readNBytes(HEADER.length()), ISO_8859_1);
      return !header.isEmpty() && !header.equals(HEADER);
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** Returns the value of {@code name}, or the zero id, by binary search. */
  ObjectId findValue(String name) throws IOException {
    if (!DurableFiles.exists(path)) {
      return ObjectId.zeroId();
    }
    ByteSource source = ByteSource.openFile(path);
    try {
      ByteCursor cursor = new ByteCursor();
      long low = 0;
      long high = source.getSizeBytes();
      while (low < high) {
        long middle = (low + high) >>> 1;
        Ref ref = readFirstRef(source, middle, cursor);
        if (ref == null || ref.getName().compareTo(name) > 0) {
          high = middle;
        } else if (ref.getName().equals(name)) {
          return ref.getId();
        } else {
          low = cursor.getPosition();
        }
      }
      return ObjectId.zeroId();
    } finally {
      source.release();
    }
  }

  /**
   * Replaces the file atomically and durably. Each edit maps a ref's stored value to its new one,
   * where the zero id means absent. All other lines are kept, even malformed ones.
   */
  void rewriteFile(SortedMap<String, UnaryOperator<ObjectId>> edits) throws IOException {
    Path temporaryFile = path.resolveSibling(TEMPORARY_NAME);
    var remaining = new ArrayDeque<>(edits.entrySet());
    try (PackedRefsReader reader = openReader();
        OutputStream output = new BufferedOutputStream(Files.newOutputStream(temporaryFile))) {
      output.write((wasWrittenByGit() ? HEADER_AFTER_GIT : HEADER).getBytes(ISO_8859_1));
      boolean hasLine = reader.readRefLine();
      while (hasLine || !remaining.isEmpty()) {
        Ref ref = !hasLine || remaining.isEmpty() ? null : reader.parseRef();
        if (hasLine && (ref == null || ref.getName().compareTo(remaining.element().getKey()) < 0)) {
          reader.copyLine(output);
          hasLine = reader.readRefLine();
          continue;
        }
        var edit = remaining.remove();
        ObjectId storedId = ObjectId.zeroId();
        if (ref != null && ref.getName().equals(edit.getKey())) {
          storedId = ref.getId();
          hasLine = reader.readRefLine();
        }
        writeRef(output, edit.getKey(), edit.getValue().apply(storedId));
      }
    }
    DurableFiles.syncAndRename(temporaryFile, path);
  }

  private PackedRefsReader openReader() throws IOException {
    return new PackedRefsReader(
        DurableFiles.exists(path) ? Files.newInputStream(path) : InputStream.nullInputStream());
  }

  /** Returns the first ref whose line starts at or after {@code position}. */
  private static @Nullable Ref readFirstRef(ByteSource source, long position, ByteCursor cursor)
      throws IOException {
    cursor.seek(source, Math.max(0, position - 1));
    boolean partialLine = position > 0;
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    while (cursor.getPosition() < source.getSizeBytes()) {
      int current = cursor.readByte();
      if (current != '\n') {
        line.write(current);
        continue;
      }
      Ref ref = partialLine ? null : PackedRefsReader.parseLine(line.toByteArray(), 0, line.size());
      if (ref != null) {
        return ref;
      }
      partialLine = false;
      line.reset();
    }
    return null;
  }

  private static void writeRef(OutputStream output, String name, ObjectId id) throws IOException {
    if (!id.equals(ObjectId.zeroId())) {
      id.copyTo(output);
      output.write((' ' + name + '\n').getBytes(ISO_8859_1));
    }
  }
}
