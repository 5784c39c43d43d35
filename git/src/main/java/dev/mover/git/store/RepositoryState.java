package dev.mover.git.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.mover.git.pack.MemoryPacks;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.proto.Head;
import dev.mover.git.proto.Manifest;
import dev.mover.git.proto.Repack;
import dev.mover.git.proto.RepackHistory;
import dev.mover.git.proto.RepositoryChangeOrBuilder;
import dev.mover.git.refs.LfsIndex;
import dev.mover.git.refs.Ref;
import dev.mover.git.refs.RefDigests;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.RefTable;
import dev.mover.git.refs.Reflog;
import dev.mover.git.refs.ReflogReader;
import dev.mover.git.refs.RepositoryPolicy;
import dev.mover.protocol.Digest;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/**
 * A repository at one version. Immutable, so a reader needs no lock.
 *
 * @param packs the packs in files, oldest first
 * @param memoryPacks the packs of small pushes since the last flush
 * @param unprovenVersion the latest version that lacks a {@link ConnectivityProof}, or {@link
 *     #PROVEN}
 */
record RepositoryState(
    VersionedDigest versionedDigest,
    RefState refState,
    List<StoredPack> packs,
    List<MemoryPacks.View> memoryPacks,
    long unprovenVersion,
    WalkResults walkResults,
    RepackHistory repacks) {
  static final long PROVEN = -1;
  private static final int FORMAT_VERSION = 1;

  /** Has a reflog, a policy or LFS objects. Version 0.3.0 refuses it, instead of dropping them. */
  private static final int METADATA_FORMAT_VERSION = 2;

  static final RepositoryState EMPTY =
      new RepositoryState(
          new VersionedDigest(0, RefDigests.hashHead(RefState.EMPTY.headTarget())),
          RefState.EMPTY,
          List.of(),
          List.of(),
          PROVEN,
          WalkResults.ofWalkedPacks(List.of()),
          RepackHistory.getDefaultInstance());

  private static final int TRANSFER_BYTES_PER_REF = 72;

  static RepositoryState fromManifest(Manifest manifest, RefTable refs, PackDirectory directory) {
    Head head = manifest.getHead();
    return new RepositoryState(
        new VersionedDigest(manifest.getVersion(), Digest.fromBytes(manifest.getDigest())),
        decodeMetadata(manifest)
            .withRefs(refs)
            .withHead(head.getTarget().toString(ISO_8859_1), head.getExplicit()),
        manifest.getPacksList().stream().map(directory::openPack).toList(),
        List.of(),
        ConnectivityProof.isProven(manifest) ? PROVEN : manifest.getVersion(),
        WalkResults.fromManifest(manifest),
        manifest.getRepacks());
  }

  /** Returns the part of the manifest's digest that covers the refs and HEAD. */
  static Digest computeRefDigest(Manifest manifest) {
    return Digest.fromBytes(manifest.getDigest())
        .minus(decodeMetadata(manifest).getMetadataDigest());
  }

  /** Returns a state that has only the policy, the reflog and the LFS index of {@code manifest}. */
  static RefState decodeMetadata(Manifest manifest) {
    return RefState.EMPTY
        .withPolicy(RepositoryPolicy.fromBytes(manifest.getPolicy()))
        .withReflog(Reflog.fromBytes(manifest.getReflog()))
        .withLfsIndex(LfsIndex.fromBytes(manifest.getLfsIndex()));
  }

  static boolean hasMetadata(RepositoryChangeOrBuilder change) {
    return change.hasReflogRecord()
        || change.hasPolicy()
        || change.hasRepack()
        || change.hasLfsObject()
        || !change.getLfsIndex().isEmpty()
        || change.getRestoredRecordsCount() > 0;
  }

  static int selectFormatVersion(boolean hasMetadata) {
    return hasMetadata ? METADATA_FORMAT_VERSION : FORMAT_VERSION;
  }

  static void checkFormatVersion(int formatVersion, Object origin) throws IOException {
    if (formatVersion != FORMAT_VERSION && formatVersion != METADATA_FORMAT_VERSION) {
      throw new IOException(
          origin
              + " has format version "
              + formatVersion
              + "; expected at most "
              + METADATA_FORMAT_VERSION);
    }
  }

  static Head encodeHead(RefState refState) {
    return Head.newBuilder()
        .setTarget(ByteString.copyFrom(refState.headTarget(), ISO_8859_1))
        .setExplicit(refState.headExplicit())
        .build();
  }

  Manifest toManifest() {
    Preconditions.checkState(memoryPacks.isEmpty(), "a manifest cannot list packs in memory");
    Manifest.Builder builder = Manifest.newBuilder();
    if (repacks.getRepackVersion() > 0) {
      builder.setRepacks(repacks);
    }
    Manifest manifest =
        builder
            .setFormatVersion(
                selectFormatVersion(!refState.getMetadataDigest().equals(Digest.EMPTY)))
            .setReflog(refState.reflog().toBytes())
            .setPolicy(refState.policy().toBytes())
            .setLfsIndex(refState.lfsIndex().toBytes())
            .setVersion(versionedDigest.version())
            .setDigest(versionedDigest.digest().toBytes())
            .setHead(encodeHead(refState))
            .addAllPacks(Lists.transform(packs, StoredPack::record))
            .addAllWalkResults(walkResults.toMessages())
            .build();
    return isProven()
        ? manifest.toBuilder()
            .setConnectivityProof(ConnectivityProof.hashManifest(manifest))
            .build()
        : manifest;
  }

  /** Returns the tip of each ref, and the roots of the LFS index. */
  Iterable<ObjectId> listRoots() throws IOException {
    return Iterables.concat(
        Iterables.transform(refState.refs(), Ref::getId), refState.lfsIndex().listRoots());
  }

  /** Throws unless {@code allPacks} hold every blob of the reflog, which no ref reaches. */
  void verifyReflog(List<Pack> allPacks) throws IOException {
    ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
    try (ObjectReader reader = new ObjectReader(allPacks, List.of())) {
      ReflogReader.listBlobIds(
          refState.reflog(),
          id -> {
            meter.awaitSliceIfDue();
            return reader.readObject(id).content();
          });
    }
  }

  List<Pack> listMemoryPacks() {
    return memoryPacks.stream().flatMap(view -> view.getPacks().stream()).toList();
  }

  /** Returns the approximate size of a snapshot. */
  long getSizeBytes() {
    return getPackBytes() + (long) TRANSFER_BYTES_PER_REF * refState.refs().getRefCount();
  }

  long getPackBytes() {
    return packs.stream().mapToLong(StoredPack::getSizeBytes).sum() + getMemoryPackBytes();
  }

  long getMemoryPackBytes() {
    return memoryPacks.stream().mapToLong(MemoryPacks.View::getSizeBytes).sum();
  }

  /** Returns the same content with the output of {@code merge} instead of its inputs. */
  RepositoryState withMerge(PackMerge merge) {
    List<StoredPack> replaced = merge.replaced();
    List<StoredPack> newPacks = new ArrayList<>(packs);
    newPacks.addAll(
        replaced.isEmpty() ? packs.size() : packs.indexOf(replaced.getFirst()), merge.merged());
    newPacks.removeAll(replaced);
    return new RepositoryState(
        versionedDigest,
        refState,
        List.copyOf(newPacks),
        List.copyOf(memoryPacks.subList(merge.replacedViewCount(), memoryPacks.size())),
        unprovenVersion,
        merge.isProven() ? walkResults.withPacks(merge.merged(), replaced) : WalkResults.NONE,
        repacks);
  }

  /** Returns the state after {@code repack}, which is unproven until this member has walked it. */
  RepositoryState withRepack(long version, Repack repack, List<StoredPack> newPacks) {
    RepackHistory.Builder history =
        repacks.toBuilder()
            .setRepackVersion(version)
            .addAllReplacedPacks(Lists.transform(packs, StoredPack::record));
    if (repack.hasKeptReflogPosition()) {
      history
          .setPruneVersion(version)
          .setKeptReflogPosition(
              Math.max(repack.getKeptReflogPosition(), repacks.getKeptReflogPosition()));
    }
    return new RepositoryState(
        new VersionedDigest(version, versionedDigest.digest()),
        refState,
        List.copyOf(newPacks),
        List.of(),
        version,
        WalkResults.NONE,
        history.build());
  }

  /** Returns this state without the first {@code count} of its replaced packs. */
  RepositoryState withoutReplacedPacks(int count) {
    RepackHistory history =
        repacks.toBuilder()
            .clearReplacedPacks()
            .addAllReplacedPacks(Iterables.skip(repacks.getReplacedPacksList(), count))
            .build();
    return new RepositoryState(
        versionedDigest, refState, packs, memoryPacks, unprovenVersion, walkResults, history);
  }

  RepositoryState withRefs(RefTable refs) {
    return new RepositoryState(
        versionedDigest,
        refState.withRefs(refs),
        packs,
        memoryPacks,
        unprovenVersion,
        walkResults,
        repacks);
  }

  boolean isProven() {
    return unprovenVersion == PROVEN;
  }

  boolean hasWalkResults() {
    return isProven() && walkResults.coversExactly(packs);
  }

  /** Returns this state once a walk has found the state at {@code walkedVersion} connected. */
  RepositoryState withWalk(long walkedVersion) {
    return unprovenVersion > walkedVersion
        ? this
        : new RepositoryState(
            versionedDigest,
            refState,
            packs,
            memoryPacks,
            PROVEN,
            WalkResults.ofWalkedPacks(packs),
            repacks);
  }

  /** Returns this state once a walk has found damage, which every later check must find again. */
  RepositoryState withoutWalkResults() {
    return new RepositoryState(
        versionedDigest, refState, packs, memoryPacks, unprovenVersion, WalkResults.NONE, repacks);
  }

  /** Opens a reader for background work. */
  ObjectReader openReader() {
    return new ObjectReader(listReadablePacks(), memoryPacks);
  }

  ObjectReader openReader(MemoryAccount account) {
    return new ObjectReader(listReadablePacks(), memoryPacks, account);
  }

  private List<Pack> listReadablePacks() {
    List<Pack> readablePacks = new ArrayList<>(packs.size());
    packs.forEach(stored -> readablePacks.add(stored.pack()));
    return readablePacks;
  }
}
