package dev.mover.git.store;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.mover.git.lfs.UnreferencedLfsObjects;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.proto.PackRecord;
import dev.mover.git.proto.Repack;
import dev.mover.git.proto.RepackOutcome;
import dev.mover.git.proto.RepackRequest;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.git.refs.LfsIndex;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.Payload;
import dev.mover.protocol.namespace.PruneRules;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryUnavailableException;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ProgressListener;
import dev.mover.storage.spi.RetryableException;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * New packs for a whole repository, as payloads. Like a move, it handles the bulk while writes run,
 * then what they have added, and the last remainder with the {@link RepackGate} closed. That stays
 * closed until {@link #close}. See journal/garbage-collection.md.
 */
final class PreparedRepack implements PreparedWrite {
  private static final Logger LOG = LoggerFactory.getLogger(PreparedRepack.class);

  /** A search takes up to half of the working memory. */
  private static final Semaphore SEARCH_PERMITS = new Semaphore(1, /* fair= */ true);

  /** After this time, a prune keeps what a push in flight may need. */
  private static final Duration PUSH_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_OPEN_ROUND_COUNT = 12;
  private static final Duration SHORT_ROUND_DURATION = Duration.ofMillis(200);
  private static final int MAX_OVERHEAD_BYTES = 64;

  private final AppliedState applied;
  private final RepackGate gate;
  private final PayloadFiles files;
  private final Repack.Builder repack = Repack.newBuilder();
  private final RepackOutcome.Builder findings = RepackOutcome.newBuilder();
  private final List<Payload> payloads = new ArrayList<>();
  private final List<Pack> packs = new ArrayList<>();
  private long examinedVersion = -1;
  private LfsIndex examinedLfsIndex = LfsIndex.EMPTY;
  private int featureLevel = FeatureLevel.MINIMUM;

  /** False if the new pack would drop nothing and be no smaller. */
  private boolean replacesPacks = true;

  private PreparedRepack(AppliedState applied, RepackGate gate, PayloadFiles files) {
    this.applied = applied;
    this.gate = gate;
    this.files = files;
  }

  static PreparedRepack prepare(
      RepackRequest request,
      AppliedState applied,
      RepackGate gate,
      AnnouncedPushes pushes,
      MemoryAccount account,
      PayloadFiles files,
      ProgressListener listener)
      throws IOException {
    PreparedRepack prepared = new PreparedRepack(applied, gate, files);
    gate.beginRepack(listener);
    try (ProgressTicker ticker = new ProgressTicker(listener)) {
      prepared.writePacks(
          new RepackBuilder(prepared.selectKeptEntries(request, pushes, ticker), account, ticker),
          account,
          ticker);
      return prepared;
    } catch (IOException | RuntimeException e) {
      prepared.close();
      if (e instanceof InvalidRequestException
          && e.getCause() instanceof MemoryUnavailableException cause) {
        throw new InvalidRequestException(
            cause.getMessage() + "; move the repository to a namespace with larger heaps", e);
      }
      throw e;
    }
  }

  @Override
  public void setContext(int groupFeatureLevel, ImportCondition importCondition) {
    featureLevel = groupFeatureLevel;
  }

  @Override
  public int getMaxBodyBytes() {
    return repack.build().getSerializedSize() + MAX_OVERHEAD_BYTES;
  }

  @Override
  public List<Payload> getPayloads() {
    return List.copyOf(payloads);
  }

  @Override
  public boolean needsSpace() {
    return true;
  }

  @Override
  public boolean erasesData() {
    return repack.hasKeptReflogPosition();
  }

  @Override
  public void close() {
    gate.endRepack();
  }

  /** No change is applied meanwhile, and no other write is decided against the same version. */
  WriteDecision decide() throws RetryableException {
    RepositoryState state = applied.getState();
    RepackOutcome.Builder outcome = RepackOutcome.newBuilder();
    if (featureLevel < FeatureLevel.RELEASE_0_4) {
      outcome.setRejection(RepositoryWrite.UPGRADE_REASON);
      return new WriteDecision(ByteString.EMPTY, outcome.build().toByteString());
    }
    outcome.mergeFrom(findings.build()).setOldSizeBytes(state.getPackBytes());
    if (!replacesPacks) {
      outcome
          .setNewSizeBytes(state.getPackBytes())
          .setRequiredVersion(state.repacks().getRepackVersion());
      return new WriteDecision(ByteString.EMPTY, outcome.build().toByteString());
    }
    if (!PruneRules.mayCommitRepack(examinedVersion, applied.getContentVersion())) {
      throw new RetryableException("the repository changed at the end of the repack");
    }
    outcome
        .setRequiredVersion(state.versionedDigest().version() + 1)
        .setNewSizeBytes(packs.stream().mapToLong(Pack::getSizeBytes).sum());
    return new WriteDecision(
        RepositoryWrite.encodeBody(RepositoryChange.newBuilder().setRepack(repack)),
        outcome.build().toByteString());
  }

  private OptionalLong selectKeptEntries(
      RepackRequest request, AnnouncedPushes pushes, ProgressListener listener) throws IOException {
    if (!request.hasPrune()) {
      return OptionalLong.empty();
    }
    long requestedPosition;
    try (AppliedState.View view = applied.openView()) {
      requestedPosition =
          ReflogRoots.findKeptPosition(
              view.openReflog(), request.getPrune(), System.currentTimeMillis());
    }
    Deadline deadline = Deadline.after(PUSH_TIMEOUT);
    long position;
    do {
      listener.reportProgress();
      position = Math.min(requestedPosition, findPositionOfPushes(pushes));
    } while (position < requestedPosition && !deadline.isExpired());
    findings.setKeptObjectsForPush(position < requestedPosition);
    repack.setKeptReflogPosition(position);
    return OptionalLong.of(position);
  }

  /** A push can build on whatever a ref reached when it began, or later. */
  private long findPositionOfPushes(AnnouncedPushes pushes) throws IOException {
    OptionalLong startMillis = pushes.awaitOldestStartMillis();
    if (startMillis.isEmpty()) {
      return Long.MAX_VALUE;
    }
    try (AppliedState.View view = applied.openView()) {
      return ReflogRoots.findFirstPosition(view.openReflog(), startMillis.getAsLong());
    }
  }

  private void writePacks(RepackBuilder builder, MemoryAccount account, ProgressListener listener)
      throws IOException {
    while (!Uninterruptibles.tryAcquireUninterruptibly(SEARCH_PERMITS, SHORT_ROUND_DURATION)) {
      listener.reportProgress();
    }
    try {
      writeRemainder(builder);
    } finally {
      SEARCH_PERMITS.release();
    }
    if (!replacesPacks) {
      return;
    }
    if (erasesData()) {
      findUnreferencedLfsObjects(account, listener);
      gate.awaitEarlierWrites(listener);
    }
    catchUpWithWrites(builder);
    Stopwatch sinceClosing = Stopwatch.createStarted();
    gate.closeGate(() -> applied.getState().versionedDigest().version(), listener);
    writeRemainder(builder);
    LOG.info(
        "A repack wrote {} packs with {} objects, and has held writes for {}",
        packs.size(),
        Lists.transform(packs, Pack::getObjectCount),
        sinceClosing);
  }

  private void findUnreferencedLfsObjects(MemoryAccount account, ProgressListener listener)
      throws IOException {
    try (ObjectReader reader = new ObjectReader(packs, List.of(), account)) {
      reader.setProgressListener(listener);
      findings.mergeFrom(
          reader.runRestartable(
              () -> UnreferencedLfsObjects.findObjects(examinedLfsIndex.parseHead(), reader)));
    }
  }

  /** Returns once a remainder is short, or has stopped shrinking at a size that the gate allows. */
  private void catchUpWithWrites(RepackBuilder builder) throws IOException {
    Duration previous = ChronoUnit.FOREVER.getDuration();
    for (int round = 1; ; round++) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      writeRemainder(builder);
      Duration duration = stopwatch.elapsed();
      boolean isLast = round == MAX_OPEN_ROUND_COUNT;
      if (duration.compareTo(SHORT_ROUND_DURATION) < 0
          || ((isLast || duration.compareTo(previous) >= 0)
              && duration.multipliedBy(2).compareTo(RepackGate.MAX_CLOSED_DURATION) < 0)) {
        return;
      }
      if (isLast) {
        throw new InvalidRequestException(
            "pushes arrive faster than a repack copies them, so nothing was changed; repeat it later, or after 'repo policy --read-only'");
      }
      previous = duration;
    }
  }

  /** Adds a pack with the objects that the current state needs and the earlier packs lack. */
  private void writeRemainder(RepackBuilder builder) throws IOException {
    if (PruneRules.mayCommitRepack(examinedVersion, applied.getContentVersion())) {
      return;
    }
    PackPaths paths =
        new PackPaths(
            RandomIds.generateId(), files.allocateTemporaryPath(), files.allocateTemporaryPath());
    try (AppliedState.View view = applied.openView()) {
      RepositoryState state = view.state();
      PackRecord record =
          builder.writePack(state, List.of(), packs, paths, files::chargeSpace).orElse(null);
      if (examinedVersion < 0 && !erasesData()) {
        replacesPacks =
            record != null && paths.openPack(record).getSizeBytes() < state.getPackBytes();
      }
      if (record != null && replacesPacks) {
        addPack(record, paths);
      }
      examinedVersion = state.versionedDigest().version();
      examinedLfsIndex = state.refState().lfsIndex();
    } finally {
      paths.deleteFiles();
    }
  }

  private void addPack(PackRecord record, PackPaths temporaryPaths) throws IOException {
    Payload data = files.addPayload(temporaryPaths.data());
    Payload index = files.addPayload(temporaryPaths.index());
    Collections.addAll(payloads, data, index);
    repack
        .addPacksBuilder()
        .setRecord(record)
        .setDataPayload(data.getId())
        .setIndexPayload(index.getId());
    StoredPack pack =
        new PackPaths(record.getId(), files.getPath(data), files.getPath(index)).openPack(record);
    packs.addAll(StoredPack.openVerifiedPacks(List.of(pack)));
    files.replicateEarly(List.of(data, index));
  }
}
