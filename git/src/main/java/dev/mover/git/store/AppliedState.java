package dev.mover.git.store;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.mover.git.pack.MemoryPacks;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.proto.PackRecord;
import dev.mover.git.proto.Repack;
import dev.mover.git.refs.RefDigests;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.RefTable;
import dev.mover.git.refs.RefUpdate;
import dev.mover.git.refs.ReflogReader;
import dev.mover.protocol.Change;
import dev.mover.protocol.Digest;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/**
 * The current state of an open replica, and the ref updates that its files lack. Thread-safe. No
 * method waits for an fsync or does work that depends on the size of the repository.
 */
final class AppliedState {
  /** A state whose packs and ref pages stay readable until it is closed. */
  record View(RepositoryState state, ObjectReader reader) implements AutoCloseable {
    ReflogReader openReflog() throws IOException {
      return new ReflogReader(state.refState().reflog(), id -> reader.readObject(id).content());
    }

    @Override
    public void close() {
      reader.close();
      state.refState().refs().releasePages();
    }
  }

  /** What one flush writes. */
  record FlushBatch(RepositoryState state, List<RefUpdate> updates) {}

  private final PackDirectory packDirectory;

  /** Held from linking a payload's pack until the state lists it. Precedes the monitor. */
  private final Object linkLock = new Object();

  private final MemoryAccount account;

  /** Held while the current refs are used without a view, or replaced. Precedes the other locks. */
  private final Object refsLock = new Object();

  private volatile RepositoryState state;

  /** See {@link #findPackBaseVersion}. It is raised before {@link #state}. */
  private volatile long packBaseVersion;

  /** See {@link #getContentVersion}. It is raised before {@link #state}. */
  private volatile long contentVersion;

  private volatile boolean isClosed;
  private List<RefUpdate> unflushedUpdates = new ArrayList<>();

  /** Receives small packs; null if the state's last view, if any, belongs to a flush. */
  private @Nullable MemoryPacks activeMemoryPacks;

  /** Takes ownership of the pages of {@code state}. */
  AppliedState(RepositoryState state, PackDirectory packDirectory, MemoryAccount account) {
    this.account = account;
    this.state = state;
    this.packDirectory = packDirectory;
    packBaseVersion = state.versionedDigest().version();
    contentVersion = packBaseVersion;
  }

  /**
   * Returns a version after which the changes up to {@code version} have only added objects and
   * updated refs other than tags. A pack that answered a fetch then still does, unless the fetch
   * names a ref. A change that removes or hides objects must raise it.
   */
  long findPackBaseVersion(long version) {
    return state.versionedDigest().version() < version
        ? version
        : Math.min(packBaseVersion, version);
  }

  /** Returns the latest version whose change had a body, or a later one up to the current. */
  long getContentVersion() {
    return contentVersion;
  }

  RepositoryState getState() {
    return state;
  }

  /**
   * Takes no lock that the apply thread needs. A pack is deleted only after it has left the state,
   * so the reader is valid if its packs are still listed once it has retained them.
   */
  View openView() throws IOException {
    while (!isClosed) {
      RepositoryState current = state;
      if (current.refState().refs().tryRetainPages()) {
        View view = new View(current, current.openReader(account));
        if (state.packs().equals(current.packs()) && !isClosed) {
          return view;
        }
        view.close();
      }
    }
    throw new IOException("the store is closed");
  }

  /** Decides each write against the refs that the previous one leaves. */
  List<WriteDecision> decideWrites(List<PreparedWrite> writes) throws IOException {
    List<WriteDecision> decisions = new ArrayList<>(writes.size());
    synchronized (refsLock) {
      DecisionBatch batch = new DecisionBatch(this, System.currentTimeMillis());
      for (PreparedWrite write : writes) {
        decisions.add(((RepositoryWrite) write).decide(batch));
      }
    }
    return decisions;
  }

  /**
   * Replaces the current refs with equal ones that derive from {@code flushedRefs}, and takes
   * ownership of its pages. No flush may be running.
   */
  void rebaseRefs(RefTable flushedRefs) {
    synchronized (refsLock) {
      RefTable previous = state.refState().refs();
      RefTable rebased = flushedRefs.withUpdates(unflushedUpdates);
      synchronized (this) {
        state = state.withRefs(rebased);
      }
      previous.releasePages();
    }
  }

  synchronized int getUnflushedUpdateCount() {
    return unflushedUpdates.size();
  }

  /** Open views stay readable. */
  void close() {
    synchronized (refsLock) {
      if (!isClosed) {
        isClosed = true;
        state.refState().refs().releasePages();
      }
    }
  }

  void applyChange(Change change, DecodedChange decoded) throws IOException {
    synchronized (refsLock) {
      updateState(change, decoded);
    }
  }

  private void updateState(Change change, DecodedChange decoded) throws IOException {
    long version = change.getReceipt().getVersion();
    long currentVersion = state.versionedDigest().version();
    Preconditions.checkArgument(
        version == currentVersion + 1, "change %s follows version %s", version, currentVersion);

    if (!change.getBody().isEmpty()) {
      contentVersion = version;
    }
    Repack repack = decoded.findRepack();
    if (repack != null) {
      replacePacks(version, repack, decoded);
      return;
    }
    List<RefUpdate> updates = decoded.readRefUpdates();
    RefState previous = state.refState();
    RefTable refs = previous.refs().withUpdates(updates);
    Digest digest = state.versionedDigest().digest();
    for (RefUpdate update : updates) {
      digest =
          digest
              .minus(RefDigests.hashRef(update.name(), update.oldId()))
              .plus(RefDigests.hashRef(update.name(), update.newId()));
    }
    List<Pack> inlinePacks = decoded.listInlinePacks();
    RefState next =
        decoded.applyMetadata(decoded.applyHead(previous.withRefs(refs)), updates, inlinePacks);
    digest = digest.minus(previous.getMetadataDigest()).plus(next.getMetadataDigest());
    if (!next.headTarget().equals(previous.headTarget())) {
      digest =
          digest
              .minus(RefDigests.hashHead(previous.headTarget()))
              .plus(RefDigests.hashHead(next.headTarget()));
    }
    if (updates.isEmpty()
        || !next.policy().equals(previous.policy())
        || updates.stream().anyMatch(update -> update.name().startsWith(Constants.R_TAGS))) {
      packBaseVersion = version;
    }
    VersionedDigest versionedDigest = new VersionedDigest(version, digest);
    if (change.getPayloadsCount() == 0) {
      publishChange(decoded, updates, inlinePacks, versionedDigest, next);
    } else {
      synchronized (linkLock) {
        publishChange(decoded, updates, inlinePacks, versionedDigest, next);
      }
    }
  }

  /** No flush may be running. Open views keep reading the replaced packs, even once deleted. */
  private void replacePacks(long version, Repack repack, DecodedChange decoded) throws IOException {
    List<StoredPack> replaced;
    synchronized (linkLock) {
      List<StoredPack> packs = decoded.linkNewPacks(packDirectory);
      packBaseVersion = version;
      synchronized (this) {
        replaced = state.packs();
        activeMemoryPacks = null;
        state = state.withRepack(version, repack, packs);
      }
    }
    PackDirectory.openRetainedFiles(replaced);
  }

  synchronized void recordDeletedPacks(int replacedCount) {
    state = state.withoutReplacedPacks(replacedCount);
  }

  /** Takes the state of {@code other}, whose directory was renamed to this object's. */
  synchronized void copyUnflushedChanges(AppliedState other) {
    FlushBatch batch = other.beginFlush();
    RepositoryState latest = batch.state();
    packBaseVersion = latest.versionedDigest().version();
    contentVersion = packBaseVersion;
    // Packs are compared by identity, so the flushed ones keep the objects that the flusher has.
    Map<PackRecord, StoredPack> flushedPacks = Maps.uniqueIndex(state.packs(), StoredPack::record);
    List<StoredPack> packs =
        latest.packs().stream()
            .map(StoredPack::record)
            .map(record -> flushedPacks.getOrDefault(record, packDirectory.openPack(record)))
            .toList();
    state =
        new RepositoryState(
            latest.versionedDigest(),
            latest.refState(),
            packs,
            latest.memoryPacks(),
            latest.unprovenVersion(),
            latest.walkResults(),
            latest.repacks());
    unflushedUpdates.addAll(batch.updates());
  }

  synchronized FlushBatch beginFlush() {
    activeMemoryPacks = null;
    return new FlushBatch(state, List.copyOf(unflushedUpdates));
  }

  /** Releases what {@code batch} has committed, and switches new readers to the merged pack. */
  synchronized void finishFlush(FlushBatch batch, PackMerge merge) {
    unflushedUpdates =
        new ArrayList<>(unflushedUpdates.subList(batch.updates().size(), unflushedUpdates.size()));
    finishMerge(merge);
  }

  synchronized void recordWalk(long walkedVersion) {
    state = state.withWalk(walkedVersion);
  }

  synchronized void recordFailedWalk() {
    state = state.withoutWalkResults();
  }

  synchronized void finishMerge(PackMerge merge) {
    state = state.withMerge(merge);
  }

  /** Holds the lock so that no change links a pack meanwhile. No flush or merge may be running. */
  void deleteUnlistedPacks() throws IOException {
    synchronized (linkLock) {
      List<StoredPack> listed = new ArrayList<>(state.packs());
      listed.addAll(
          Lists.transform(state.repacks().getReplacedPacksList(), packDirectory::openPack));
      packDirectory.deletePacksExcept(listed);
    }
  }

  private synchronized void publishChange(
      DecodedChange change,
      List<RefUpdate> updates,
      List<Pack> inlinePacks,
      VersionedDigest digest,
      RefState refState)
      throws IOException {
    List<StoredPack> packs = state.packs();
    boolean isValidated = change.isValidated();
    WalkResults walkResults = isValidated ? state.walkResults() : WalkResults.NONE;
    StoredPack linkedPack = change.linkPayloadPack(packDirectory);
    if (linkedPack != null) {
      walkResults = walkResults.withPacks(List.of(linkedPack), List.of());
      packs = ImmutableList.<StoredPack>builder().addAll(packs).add(linkedPack).build();
    }
    List<MemoryPacks.View> views = new ArrayList<>(state.memoryPacks());
    for (Pack inlinePack : inlinePacks) {
      if (activeMemoryPacks == null) {
        activeMemoryPacks = new MemoryPacks();
      } else {
        views.removeLast();
      }
      views.add(activeMemoryPacks.addPack(inlinePack));
    }
    unflushedUpdates.addAll(updates);
    state =
        new RepositoryState(
            digest,
            refState,
            packs,
            List.copyOf(views),
            isValidated ? state.unprovenVersion() : digest.version(),
            walkResults,
            state.repacks());
  }
}
