package dev.mover.git.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hasher;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.pack.verify.ForeignObjects;
import dev.mover.git.proto.Manifest;
import dev.mover.git.refs.RefFiles;
import dev.mover.git.refs.RefTable;
import dev.mover.git.wire.PacketLines;
import dev.mover.protocol.DivergedEntry;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.PendingReads;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.DivergedReplica;
import dev.mover.storage.spi.VersionedDigest;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Reads a replica as stock git would. Unless it was pruned, the current copy has every object of
 * the packs that the manifest lists, so {@link #exportContent} has only the other objects.
 */
record DivergedRepository(Path directory) implements DivergedReplica {
  private static final long INDEX_SIGNATURE_AND_VERSION = 0xff744f63_00000002L;
  private static final int FAN_OUT_ENTRY_COUNT = 256;

  @Override
  public void hashFile(Path file, Hasher hasher) throws IOException {
    byte[] buffer = new byte[64 << 10];
    try (InputStream input = Files.newInputStream(file)) {
      for (long count; (count = PendingReads.runRead(() -> input.read(buffer))) >= 0; ) {
        hasher.putBytes(buffer, 0, (int) count);
      }
    }
  }

  @Override
  public void listEntries(EntryConsumer consumer) throws IOException {
    List<String> problems = new ArrayList<>();
    ForeignFiles foreignFiles = ForeignFiles.list(directory);
    Map<String, String> refs = foreignFiles.readRefs();
    foreignFiles
        .listUnknownFiles()
        .forEach(
            name -> problems.add(PacketLines.encodeText(name) + " is not a file of a repository"));
    RefFiles refFiles = new RefFiles(directory);
    refFiles.scanRefs(ref -> refs.put(ref.getName(), ref.getId().name()), problems::add);
    String headTarget = refFiles.readHeadTarget();
    if (headTarget != null) {
      refs.put(Constants.HEAD, "ref: " + PacketLines.decodeText(headTarget));
    }
    try (ForeignObjects objects =
        openForeignObjects(/* opensListedPacks= */ false, problems::add)) {
      Set<String> refValues = new HashSet<>(refs.values());
      objects.findRoots().stream()
          .map(ObjectId::name)
          .filter(id -> !refValues.contains(id))
          .forEach(id -> refs.put("dangling/" + id, id));
    }
    Manifest manifest =
        Objects.requireNonNullElse(
            new RepositoryFiles(directory).readManifest(), Manifest.getDefaultInstance());
    ByteString metadataDigest =
        RepositoryState.decodeMetadata(manifest).getMetadataDigest().toBytes();
    for (Map.Entry<String, String> ref : refs.entrySet()) {
      consumer.acceptEntry(
          DivergedEntry.newBuilder()
              .setMetadataDigest(
                  ref.getKey().equals(Constants.HEAD) ? metadataDigest : ByteString.EMPTY)
              .setRefName(ByteString.copyFrom(ref.getKey(), ISO_8859_1))
              .setRefValue(ref.getValue())
              .build());
    }
    for (String problem : problems) {
      consumer.acceptEntry(
          DivergedEntry.newBuilder().setProblem(PacketLines.decodeText(problem)).build());
    }
  }

  @Override
  public void exportContent(OutputStream output) throws IOException {
    try (ForeignObjects objects = openForeignObjects(/* opensListedPacks= */ false, _ -> {})) {
      objects.writePack(output);
    }
  }

  /** {@code selection} has the lines "want ID" and "have ID" of a fetch. */
  @Override
  public void exportSelection(ByteString selection, OutputStream output) throws IOException {
    try (ForeignObjects objects = openForeignObjects(/* opensListedPacks= */ true, _ -> {})) {
      objects.writeReachablePack(
          parseIds(selection, "want "), parseIds(selection, "have "), output);
    }
  }

  @Override
  public Optional<CopySnapshot> openSealedSnapshot(VersionedDigest sealed) throws IOException {
    RepositoryFiles files = new RepositoryFiles(directory);
    Manifest manifest = files.readManifest();
    if (manifest == null
        || manifest.getVersion() != sealed.version()
        || !manifest.getDigest().equals(sealed.digest().toBytes())) {
      return Optional.empty();
    }
    RefFiles refFiles = new RefFiles(directory);
    RefTable storedRefs = new RefVerifier(refFiles, manifest).loadRefs().refs();
    RepositoryState state = RepositoryState.fromManifest(manifest, storedRefs, files.getPacks());
    AppliedState.View view = new AppliedState.View(state, state.openReader());
    Optional<RefTable> sealedRefs = Optional.empty();
    try {
      sealedRefs =
          new SealedRefSearch(refFiles, state, RepositoryState.computeRefDigest(manifest))
              .findSealedRefs();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      if (sealedRefs.isEmpty()) {
        view.close();
      }
    }
    return sealedRefs.isEmpty()
        ? Optional.empty()
        : Optional.of(
            RepositorySnapshot.open(
                new AppliedState.View(state.withRefs(sealedRefs.get()), view.reader()),
                ReachabilityFile.locate(directory)));
  }

  private ForeignObjects openForeignObjects(boolean opensListedPacks, Consumer<String> problems)
      throws IOException {
    RepositoryFiles files = new RepositoryFiles(directory);
    Set<String> listedIndexes =
        Objects.requireNonNullElse(files.readManifest(), Manifest.getDefaultInstance())
            .getPacksList()
            .stream()
            .map(pack -> StoredPack.getIndexFileName(pack.getId()))
            .collect(Collectors.toSet());
    Path packDirectory = files.getPacks().getDirectory();
    List<Pack> packs = new ArrayList<>();
    List<Pack> listedPacks = new ArrayList<>();
    for (Path file :
        DurableFiles.isDirectory(packDirectory)
            ? MoreFiles.listFiles(packDirectory)
            : List.<Path>of()) {
      String indexName = MoreFiles.getNameWithoutExtension(file) + ".idx";
      if (!MoreFiles.getFileExtension(file).equals("pack")) {
        continue;
      }
      if (listedIndexes.contains(indexName)) {
        if (opensListedPacks) {
          listedPacks.add(openPack(file, file.resolveSibling(indexName)));
        }
      } else if (DurableFiles.exists(file.resolveSibling(indexName))) {
        packs.add(openPack(file, file.resolveSibling(indexName)));
      } else {
        problems.accept(file.getFileName() + " has no index");
      }
    }
    return new ForeignObjects(directory.resolve(Constants.OBJECTS), packs, listedPacks, problems);
  }

  private static List<ObjectId> parseIds(ByteString selection, String prefix) {
    return selection
        .toString(ISO_8859_1)
        .lines()
        .filter(line -> line.startsWith(prefix))
        .map(line -> ObjectId.fromString(line.substring(prefix.length())))
        .toList();
  }

  static Pack openPack(Path dataFile, Path indexFile) throws IOException {
    try (DataInputStream index = new DataInputStream(Files.newInputStream(indexFile))) {
      if (index.readLong() != INDEX_SIGNATURE_AND_VERSION) {
        throw new CorruptCopyException(indexFile + " is not a pack index of version 2");
      }
      index.skipNBytes((FAN_OUT_ENTRY_COUNT - 1L) * Integer.BYTES);
      return Pack.withGitIndex(
          ByteSource.wrapFile(dataFile, Files.size(dataFile)),
          ByteSource.wrapFile(indexFile, Files.size(indexFile)),
          index.readInt());
    }
  }
}
