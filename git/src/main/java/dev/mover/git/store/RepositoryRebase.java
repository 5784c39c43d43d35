package dev.mover.git.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.mover.git.pack.verify.ConnectivityCheck;
import dev.mover.git.proto.Manifest;
import dev.mover.git.proto.PackRecord;
import dev.mover.git.refs.Ref;
import dev.mover.git.refs.RefDigests;
import dev.mover.git.refs.RefTable;
import dev.mover.protocol.Digest;
import dev.mover.protocol.namespace.PruneRules;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.ProgressListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.eclipse.jgit.lib.ObjectId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds the later writes of a damaged replica to an intact, older one: its refs, and its packs that
 * match their checksums. A merge never takes a damaged pack, so a pack that was damaged before
 * those writes holds only objects that the older replica has. The digest and the connectivity check
 * decide whether anything is missing.
 */
final class RepositoryRebase {
  private static final Logger LOG = LoggerFactory.getLogger(RepositoryRebase.class);

  private final RepositoryFiles damaged;
  private final RepositoryFiles base;
  private final List<RefTable> loadedTables = new ArrayList<>();

  RepositoryRebase(RepositoryFiles damaged, RepositoryFiles base) {
    this.damaged = damaged;
    this.base = base;
  }

  void addLaterWrites() throws IOException {
    try {
      rebaseFiles();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      loadedTables.forEach(RefTable::releasePages);
    }
  }

  private RefTable loadRefs(RepositoryFiles files) throws IOException {
    loadedTables.add(files.createRefVerifier().loadRefs().refs());
    return loadedTables.getLast();
  }

  private void rebaseFiles() throws IOException {
    Manifest manifest = recoverManifest(damaged);
    Manifest baseManifest = recoverManifest(base);
    List<PackRecord> basePacks = baseManifest.getPacksList();
    Manifest.Builder rebased =
        manifest.toBuilder().clearWalkResults().clearPacks().addAllPacks(basePacks);
    if (manifest.hasRepacks()) {
      rebased.getRepacksBuilder().clearReplacedPacks();
    }
    for (PackRecord record : manifest.getPacksList()) {
      if (!basePacks.contains(record) && linkIfIntact(record)) {
        rebased.addPacks(record);
      }
    }
    RepositoryState state =
        RepositoryState.fromManifest(rebased.build(), recoverRefs(manifest), base.getPacks());
    new ConnectivityCheck(
            Lists.transform(state.packs(), StoredPack::pack),
            Lists.transform(state.packs().subList(0, basePacks.size()), StoredPack::pack))
        .checkRoots(state.listRoots());
    state.verifyReflog(Lists.transform(state.packs(), StoredPack::pack));
    if (!PruneRules.mayCopyAllObjects(
        baseManifest.getRepacks().getPruneVersion(), manifest.getRepacks().getPruneVersion())) {
      state = repeatPrune(state, rebased, manifest.getPacksList());
    }
    base.deleteMetadata();
    base.initialize(state, /* verifyRefs= */ true);
  }

  /** Drops what only the older replica has and {@code state} does not need. */
  private RepositoryState repeatPrune(
      RepositoryState state, Manifest.Builder rebased, List<PackRecord> prunedPacks)
      throws IOException {
    PackDirectory packs = base.getPacks();
    PackPaths paths = packs.locatePack(RandomIds.generateId());
    rebased.clearPacks();
    new RepackBuilder(
            OptionalLong.of(state.repacks().getKeptReflogPosition()),
            MemoryBudget.PROCESS.getAccount(MemoryPool.WORK, "background"),
            ProgressListener.NONE)
        .writePack(
            state,
            state.packs().stream().filter(pack -> prunedPacks.contains(pack.record())).toList(),
            List.of(),
            paths,
            _ -> {})
        .ifPresent(rebased::addPacks);
    RepositoryState pruned =
        RepositoryState.fromManifest(rebased.build(), state.refState().refs(), packs);
    packs.deletePacksExcept(pruned.packs());
    ReachabilityFile.locate(base.getDirectory()).deleteFile();
    return pruned;
  }

  private boolean linkIfIntact(PackRecord record) throws IOException {
    PackDirectory packs = damaged.getPacks();
    StoredPack pack = packs.openPack(record);
    try {
      packs.verifySizes(List.of(pack));
      packs.verifyChecksums(List.of(pack), PackDirectory.CHUNK_CONCURRENCY);
    } catch (CorruptCopyException e) {
      LOG.info("Pack {} is left out: {}", record.getId(), e.getMessage());
      return false;
    }
    for (ChunkedFile file : pack.getFiles()) {
      Files.createLink(base.getPacks().getPath(file), packs.getPath(file));
    }
    return true;
  }

  /**
   * Returns the damaged replica's refs. If they lack its digest, the difference shows which of the
   * older values to take: that of one ref, or those of all refs that are absent.
   */
  private RefTable recoverRefs(Manifest manifest) throws IOException {
    RefTable refs = loadRefs(damaged);
    Digest difference =
        RepositoryState.computeRefDigest(manifest)
            .minus(RefDigests.hashHead(manifest.getHead().getTarget().toString(ISO_8859_1)));
    for (Ref ref : refs) {
      difference = difference.minus(RefDigests.hashRef(ref.getName(), ref.getId()));
    }
    if (difference.equals(Digest.EMPTY)) {
      return refs;
    }
    RefTable baseRefs = loadRefs(base);
    List<Ref> absentRefs = new ArrayList<>();
    for (Ref ref : Iterables.concat(refs, baseRefs)) {
      String name = ref.getName();
      ObjectId baseId = baseRefs.getValue(name);
      Digest storedHash = RefDigests.hashRef(name, refs.getValue(name));
      if (RefDigests.hashRef(name, baseId).minus(storedHash).equals(difference)) {
        return refs.withValue(name, baseId);
      }
      if (refs.findRef(name) == null) {
        absentRefs.add(ref);
      }
    }
    for (Ref ref : absentRefs) {
      refs = refs.withValue(ref.getName(), ref.getId());
      difference = difference.minus(RefDigests.hashRef(ref.getName(), ref.getId()));
    }
    if (!difference.equals(Digest.EMPTY)) {
      throw new CorruptCopyException("the refs of both replicas do not yield the expected digest");
    }
    return refs;
  }

  private static Manifest recoverManifest(RepositoryFiles files) throws IOException {
    Manifest manifest = files.recoverManifest();
    if (manifest == null) {
      throw new CorruptCopyException("the state file is missing");
    }
    return manifest;
  }
}
