package dev.mover.cli.exporter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import dev.mover.cli.JGitEnvironment;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.git.refs.ForeignRefFiles;
import dev.mover.git.wire.PacketLines;
import dev.mover.runtime.file.DurableFiles;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.storage.file.FileRepositoryBuilder;
import org.eclipse.jgit.transport.PackParser;

/**
 * An export that is a bare repository. An update has four durable steps: it adds a pack, records
 * the hash of the new refs, replaces packed-refs, and replaces HEAD if that has changed. After a
 * crash the refs are those of one version, with all of their objects, and a {@link RefSwitch} keeps
 * HEAD at that version. Without symbolic links, a crash before the last step leaves HEAD's target
 * in a {@link PendingHead}, which a restore reads and the next run applies.
 */
record BareRepository(Path directory, TemporaryFiles temporaryFiles) implements ExportTarget {
  private static final String CONFIG = "[core]\n\trepositoryformatversion = 0\n\tbare = true\n";

  /** The temporary files of JGit's pack parser. */
  private static final String INCOMPLETE_PACK_GLOB = "incoming_*.{pack,idx}";

  private static final String UNINDEXED_EXTENSION = "unindexed";

  static {
    JGitEnvironment.configureForExport();
  }

  @Override
  public RefSnapshot readSnapshot() throws IOException {
    List<String> expectedHashes = ExportMarker.readFrom(directory).refsHashes();
    if (expectedHashes.isEmpty()) {
      return RefSnapshot.ABSENT;
    }
    new RefSwitch(directory, temporaryFiles).removeLinks();
    ForeignRefFiles files = ForeignRefFiles.read(directory);
    SortedMap<String, String> contents = new TreeMap<>(files.packed());
    files.loose().forEach((name, content) -> contents.put(name, content.trim()));
    String head = Objects.requireNonNullElse(contents.remove(Constants.HEAD), "");
    if (contents.values().stream().allMatch(ObjectId::isId)) {
      RefSnapshot snapshot =
          new RefSnapshot(
              new TreeMap<>(Maps.transformValues(contents, ObjectId::fromString)),
              head.replaceFirst("^ref: ", ""));
      if (expectedHashes.contains(snapshot.hashRefs())) {
        return recoverHead(snapshot);
      }
    }
    throw new IOException(
        "another program has changed the refs of "
            + directory
            + ", so it is not updated; move it elsewhere to export the repository again");
  }

  @Override
  public void updateSnapshot(RefSnapshot previous, RefSnapshot next, FetchClient source)
      throws IOException {
    Path timeFile = ExportMarker.getUpdateTimeFile(directory);
    long timeMillis = ExportMarker.computeNextTimeMillis(timeFile);
    if (previous.equals(RefSnapshot.ABSENT)) {
      createLayout();
    }
    Set<ObjectId> newIds = next.collectNewIds(previous);
    if (!newIds.isEmpty()) {
      try (InputStream pack = source.fetchPack(newIds, previous.collectIds())) {
        addPack(pack);
      }
    }
    source.checkIdentity();
    ExportMarker.writeTimeMillis(timeFile, timeMillis, temporaryFiles);
    writeRefs(previous, next);
  }

  void createLayout() throws IOException {
    DurableFiles.createDirectories(directory.resolve("objects/pack"));
    Files.createDirectories(directory.resolve(Constants.R_REFS));
    temporaryFiles.replaceFile(directory.resolve(Constants.CONFIG), CONFIG.getBytes(ISO_8859_1));
  }

  /** Verifies, indexes and durably stores a pack, which may be thin. */
  void addPack(InputStream pack) throws IOException {
    Path objectDirectory = directory.resolve(Constants.OBJECTS);
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(objectDirectory, INCOMPLETE_PACK_GLOB)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
    indexOrphanedPacks(objectDirectory.resolve("pack"));
    parsePack(pack);
  }

  /**
   * A crash between JGit's renames leaves a pack without its index. Given that pack again, JGit
   * would keep the file and discard the new index, so the file is first renamed.
   */
  private void indexOrphanedPacks(Path packDirectory) throws IOException {
    for (Path file : MoreFiles.listFiles(packDirectory)) {
      String stem = MoreFiles.getNameWithoutExtension(file);
      if (MoreFiles.getFileExtension(file).equals("pack")
          && !DurableFiles.exists(file.resolveSibling(stem + ".idx"))) {
        DurableFiles.rename(file, file.resolveSibling(stem + "." + UNINDEXED_EXTENSION));
      }
    }
    for (Path file : MoreFiles.listFiles(packDirectory)) {
      if (MoreFiles.getFileExtension(file).equals(UNINDEXED_EXTENSION)) {
        try (InputStream pack = new BufferedInputStream(Files.newInputStream(file))) {
          parsePack(pack);
        } catch (IOException e) {
          throw new IOException("cannot index " + file + ": " + ErrorMessages.describe(e), e);
        }
        Files.delete(file);
      }
    }
  }

  private void parsePack(InputStream pack) throws IOException {
    try (Repository repository = openRepository();
        ObjectInserter inserter = repository.newObjectInserter()) {
      PackParser parser = inserter.newPackParser(pack);
      parser.setAllowThin(true);
      parser.setCheckEofAfterPackFooter(true);
      parser.parse(NullProgressMonitor.INSTANCE);
    }
    DurableFiles.syncDirectory(directory.resolve("objects/pack"));
  }

  void writeRefs(RefSnapshot previous, RefSnapshot next) throws IOException {
    try (Repository repository = openRepository()) {
      for (Map.Entry<String, ObjectId> ref : next.refs().entrySet()) {
        if (!repository.getObjectDatabase().has(ref.getValue())) {
          throw new IOException(
              "the export lacks the object %s of %s"
                  .formatted(ref.getValue().name(), PacketLines.decodeText(ref.getKey())));
        }
      }
    }
    ExportMarker.create(
            ExportMarker.readFrom(directory).repository(), previous.hashRefs(), next.hashRefs())
        .writeTo(directory, temporaryFiles);
    boolean changesHead = !next.headTarget().equals(previous.headTarget());
    if (changesHead && !previous.equals(RefSnapshot.ABSENT)) {
      PendingHead.writeFile(directory, next, temporaryFiles);
      RefSwitch refSwitch = new RefSwitch(directory, temporaryFiles);
      refSwitch.switchVersion(previous, next, () -> {});
      refSwitch.removeLinks();
    }
    temporaryFiles.replaceFile(directory.resolve(Constants.PACKED_REFS), next.encodeRefs());
    if (changesHead) {
      writeHead(next.headTarget());
      PendingHead.deleteFile(directory);
    }
  }

  private RefSnapshot recoverHead(RefSnapshot stored) throws IOException {
    String target = PendingHead.findTarget(directory, stored.refs());
    if (target != null) {
      writeHead(target);
    }
    PendingHead.deleteFile(directory);
    return target == null ? stored : new RefSnapshot(stored.refs(), target);
  }

  private void writeHead(String target) throws IOException {
    temporaryFiles.replaceFile(
        directory.resolve(Constants.HEAD), ("ref: " + target + "\n").getBytes(ISO_8859_1));
  }

  private Repository openRepository() throws IOException {
    return new FileRepositoryBuilder().setGitDir(directory.toFile()).setBare().build();
  }
}
