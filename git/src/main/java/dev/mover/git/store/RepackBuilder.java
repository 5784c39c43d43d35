package dev.mover.git.store;

import com.google.common.collect.Sets;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.PackLimits;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.repack.DeltaPackWriter;
import dev.mover.git.pack.repack.ObjectCollector;
import dev.mover.git.pack.verify.ConnectivityCheck;
import dev.mover.git.pack.verify.RepackProof;
import dev.mover.git.pack.write.PackMerger;
import dev.mover.git.proto.PackRecord;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.ReflogReader;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.IncrementalSyncOutput;
import dev.mover.runtime.background.ProcessorMeter;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.storage.spi.ProgressListener;
import java.io.BufferedOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Writes the packs that replace those of a repository, and proves each before it is used. Each pack
 * has what the earlier ones lack for a later state. Not thread-safe.
 */
final class RepackBuilder {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int SYNC_INTERVAL_BYTES = 4 << 20;

  /** More objects would accumulate during the search than it handles. */
  private static final int MAX_SEARCHED_REMAINDER_COUNT = 2000;

  /** Precedes each write to a file. */
  @FunctionalInterface
  interface SpaceCharge {
    void chargeSpace(long byteCount) throws IOException;
  }

  private final OptionalLong keptReflogPosition;
  private final MemoryAccount account;
  private final ProgressListener listener;
  private final Map<StoredPack, Pack> verifiedInputs = new HashMap<>();

  /** The inputs whose objects are all in an earlier pack, if nothing is pruned. */
  private final Set<Pack> copiedInputs = Sets.newIdentityHashSet();

  /** The earlier packs have the blobs and the kept objects of this many reflog entries. */
  private long copiedEntryCount;

  /** Drops no object if {@code keptReflogPosition} is empty. {@code listener} is thread-safe. */
  RepackBuilder(OptionalLong keptReflogPosition, MemoryAccount account, ProgressListener listener) {
    this.keptReflogPosition = keptReflogPosition;
    this.account = account;
    this.listener = listener;
  }

  /**
   * Writes the objects that {@code state} needs and {@code earlierPacks} lack, unless there are
   * none. The caller retains the packs and refs of {@code state}, and deletes the files if this
   * fails.
   *
   * @param keptPacks packs of {@code state} of which even a prune keeps every object
   */
  Optional<PackRecord> writePack(
      RepositoryState state,
      List<StoredPack> keptPacks,
      List<Pack> earlierPacks,
      PackPaths paths,
      SpaceCharge spaceCharge)
      throws IOException {
    List<Pack> inputs = openVerifiedPacks(state.packs());
    List<Pack> wholeInputs = openVerifiedPacks(keptPacks);
    if (keptReflogPosition.isEmpty()) {
      Stream.concat(inputs.stream(), state.listMemoryPacks().stream())
          .filter(pack -> !copiedInputs.contains(pack))
          .forEach(wholeInputs::add);
    }
    try (ObjectReader reader = new ObjectReader(inputs, state.memoryPacks(), account);
        ObjectReader _ = new ObjectReader(earlierPacks, List.of())) {
      reader.setProgressListener(listener);
      Optional<PackRecord> record =
          reader.runRestartable(
              () ->
                  writeFiles(
                      collectObjects(state, wholeInputs, earlierPacks, reader),
                      reader,
                      earlierPacks.isEmpty(),
                      paths,
                      spaceCharge));
      // The checks wait for the same pool.
      reader.releaseMemory();
      List<Pack> outputs = new ArrayList<>(earlierPacks);
      if (record.isPresent()) {
        outputs.addAll(StoredPack.openVerifiedPacks(List.of(paths.openPack(record.get()))));
        new RepackProof(inputs, state.memoryPacks(), outputs.getLast(), listener).checkEntries();
      }
      verifyPresence(wholeInputs, outputs);
      if (keptReflogPosition.isPresent()) {
        verifyPrune(state, reader, outputs, earlierPacks);
      }
      copiedInputs.addAll(wholeInputs);
      copiedEntryCount = openReflog(state, reader).getPosition();
      return record;
    }
  }

  private List<Pack> openVerifiedPacks(List<StoredPack> packs) throws IOException {
    List<Pack> verifiedPacks = new ArrayList<>();
    for (StoredPack pack : packs) {
      if (!verifiedInputs.containsKey(pack)) {
        verifiedInputs.put(pack, StoredPack.openVerifiedPacks(List.of(pack)).getFirst());
      }
      verifiedPacks.add(Objects.requireNonNull(verifiedInputs.get(pack)));
    }
    return verifiedPacks;
  }

  private ObjectCollector collectObjects(
      RepositoryState state, List<Pack> wholeInputs, List<Pack> earlierPacks, ObjectReader reader)
      throws IOException {
    long objectCount = earlierPacks.isEmpty() ? reader.countStoredObjects() : 0;
    reader.getMemory().expectBytes(objectCount * PackMerger.BYTES_PER_OBJECT);
    ObjectCollector collector = new ObjectCollector(reader, earlierPacks);
    RefState refState = state.refState();
    collector.addOpaqueRoots(refState.lfsIndex().listRoots());
    collector.addRoots(state.listRoots());
    if (keptReflogPosition.isPresent()) {
      collector.addRoots(listNewReflogBlobs(state, reader));
      ReflogRoots.visitIds(
          openReflog(state, reader),
          getFirstNewKeptPosition(),
          (id, _) -> collector.addRoots(reader.findObject(id) == null ? List.of() : List.of(id)));
    }
    collector.addAllObjects(wholeInputs);
    return collector;
  }

  private Optional<PackRecord> writeFiles(
      ObjectCollector collector,
      ObjectReader reader,
      boolean isFirst,
      PackPaths paths,
      SpaceCharge spaceCharge)
      throws IOException {
    int objectCount = collector.getObjectCount();
    if (objectCount == 0) {
      return Optional.empty();
    }
    PackLimits.checkLimit("the number of objects", objectCount, PackLimits.MAX_OBJECT_COUNT);
    try (OutputStream dataFile = openOutput(paths.data(), spaceCharge);
        OutputStream indexFile = openOutput(paths.index(), spaceCharge)) {
      ChunkChecksums data = new ChunkChecksums(dataFile);
      ChunkChecksums index = new ChunkChecksums(indexFile);
      DeltaPackWriter.writePack(
          collector, reader, isFirst || objectCount <= MAX_SEARCHED_REMAINDER_COUNT, data, index);
      return Optional.of(
          StoredPack.createRecord(paths.id(), objectCount, data.finish(), index.finish()));
    }
  }

  private OutputStream openOutput(Path path, SpaceCharge spaceCharge) throws IOException {
    OutputStream file =
        new IncrementalSyncOutput(
            path, SYNC_INTERVAL_BYTES, BackgroundScheduler.PROCESS::runDiskWrite);
    return new BufferedOutputStream(
        new FilterOutputStream(file) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            listener.reportProgress();
            spaceCharge.chargeSpace(length);
            out.write(bytes, offset, length);
          }
        },
        BUFFER_BYTES);
  }

  private static void verifyPresence(List<Pack> inputs, List<Pack> outputs) throws IOException {
    ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
    ByteCursor cursor = new ByteCursor();
    try (ObjectReader reader = new ObjectReader(outputs, List.of())) {
      for (Pack input : inputs) {
        for (int position = 0; position < input.getObjectCount(); position++) {
          meter.awaitSliceIfDue();
          reader.locateObject(input.getId(position, cursor));
        }
      }
    }
  }

  /** Shares no traversal with the selection: it reads the new packs in file order. */
  private void verifyPrune(
      RepositoryState state, ObjectReader inputs, List<Pack> outputs, List<Pack> earlierPacks)
      throws IOException {
    new ConnectivityCheck(outputs, earlierPacks).checkRoots(state.listRoots());
    try (ObjectReader reader = new ObjectReader(outputs, List.of())) {
      var _ = listNewReflogBlobs(state, reader);
      ReflogRoots.verifyRoots(state.refState().reflog(), getFirstNewKeptPosition(), reader, inputs);
    }
  }

  /** Throws if {@code reader} lacks one. */
  private List<ObjectId> listNewReflogBlobs(RepositoryState state, ObjectReader reader)
      throws IOException {
    return ReflogReader.listBlobIds(
        state.refState().reflog(), copiedEntryCount, id -> reader.readObject(id).content());
  }

  private long getFirstNewKeptPosition() {
    return Math.max(keptReflogPosition.orElseThrow(), copiedEntryCount);
  }

  private static ReflogReader openReflog(RepositoryState state, ObjectReader reader)
      throws IOException {
    return new ReflogReader(state.refState().reflog(), id -> reader.readObject(id).content());
  }
}
