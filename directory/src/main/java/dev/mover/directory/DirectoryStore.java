package dev.mover.directory;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.mover.directory.RocksDatabase.Transaction;
import dev.mover.protocol.ChangePosition;
import dev.mover.protocol.DirectoryBatch;
import dev.mover.protocol.DirectoryCheckpoint;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryResults;
import dev.mover.protocol.EntryTerm;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.directory.DirectoryCommands;
import dev.mover.protocol.directory.DirectoryStateMachine;
import dev.mover.replication.ReplicatedStateMachine;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcExchange;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.FileDescriptors;
import dev.mover.runtime.file.FullDisk;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member's copy of the directory: {@link DirectoryStateMachine} over RocksDB. The replicated
 * log serves as the write-ahead log, and replay skips what {@link AppliedPosition} includes.
 *
 * <p>The database is the subdirectory {@code state-N} with the highest N. A new or transferred one
 * is completed under {@code temporary} and then renamed, so a crash leaves the old or the new one.
 *
 * <p>After ENOSPC in a flush or a compaction, RocksDB refuses writes. The database is then
 * reopened, and the batches since the last checkpoint are applied again.
 */
final class DirectoryStore implements ReplicatedStateMachine<DirectoryResults>, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryStore.class);
  private static final Duration REOPEN_DELAY = Duration.ofMillis(200);
  private static final String STATE_PREFIX = "state-";

  @FunctionalInterface
  private interface DatabaseAction {
    void run(RocksDatabase database) throws IOException;
  }

  @FunctionalInterface
  private interface DatabaseWrite<T> {
    T run() throws IOException;
  }

  @FunctionalInterface
  private interface TransactionFunction<T> {
    T apply(Transaction transaction) throws IOException;
  }

  /** A serialized {@link DirectoryBatch}, and the position that it leads to. */
  private record AppliedBatch(ByteString content, AppliedPosition position, EntryTerm term) {}

  private final Path root;
  private final Queue<AppliedBatch> unflushedBatches = new ConcurrentLinkedQueue<>();
  private final AtomicInteger spaceWaiterCount = new AtomicInteger();
  private final Path temporaryDirectory;
  private final RpcClient client;
  private final WatchedValue revision = new WatchedValue();
  private final WatchedValue workIndex = new WatchedValue();

  /** Held for reading to use the database, and for writing to replace or close it. */
  private final ReadWriteLock databaseLock = new ReentrantReadWriteLock();

  private @Nullable RocksDatabase database;
  private long generation;
  private volatile long durableIndex;
  private volatile EntryTerm term = EntryTerm.getDefaultInstance();
  private volatile boolean initialized;
  private volatile boolean damaged;
  private volatile AppliedPosition storedPosition = new AppliedPosition(0, 0);

  /** The position of the last command that the log delivered, whether applied or skipped. */
  private AppliedPosition deliveredPosition = new AppliedPosition(0, 0);

  private DirectoryStore(Path root, RpcClient client) {
    this.root = root;
    this.temporaryDirectory = root.resolve("temporary");
    this.client = client;
  }

  static DirectoryStore open(Path root, RpcClient client) throws IOException {
    DirectoryStore store = new DirectoryStore(root, client);
    FullDisk.retryWrite(root, store::recoverState);
    return store;
  }

  /** Runs {@code query} on a snapshot of the applied state. */
  <T> T read(Function<DirectoryStateMachine, T> query) throws IOException {
    return runTransaction(transaction -> query.apply(new DirectoryStateMachine(transaction)));
  }

  boolean isInitialized() {
    return initialized;
  }

  boolean isAwaitingSpace() {
    return spaceWaiterCount.get() > 0;
  }

  /** Throws unless this member has the disk space to apply its log. */
  void checkSpace() throws IOException {
    if (isAwaitingSpace()) {
      throw new RpcException(RpcException.Status.UNAVAILABLE, "the database waits for disk space");
    }
    useDatabase(RocksDatabase::checkSpace);
  }

  WatchedValue getRevision() {
    return revision;
  }

  /** Returns the log index of the last command that changed the coordinators' work. */
  WatchedValue getWorkIndex() {
    return workIndex;
  }

  @Override
  public long getDurableIndex() {
    return durableIndex;
  }

  @Override
  public void setTerm(EntryTerm term) {
    this.term = term;
  }

  @Override
  public EntryTerm getTerm() {
    return term;
  }

  @Override
  public DirectoryResults apply(long index, ByteString command) throws IOException {
    deliveredPosition = deliveredPosition.addCommand(index);
    if (!deliveredPosition.isAfter(storedPosition)) {
      return DirectoryResults.getDefaultInstance();
    }
    List<DirectoryCommand> commands = DirectoryBatch.parseFrom(command).getCommandsList();
    DirectoryResults results =
        applyBatch(commands, new AppliedBatch(command, deliveredPosition, term));
    if (commands.stream().anyMatch(DirectoryCommands::changesCoordinatorWork)) {
      workIndex.setValue(index);
    }
    return results;
  }

  @Override
  public Checkpoint beginCheckpoint(long index) throws IOException {
    AppliedPosition position = new AppliedPosition(index, 0);
    if (position.isAfter(storedPosition)) {
      var _ = applyBatch(List.of(), new AppliedBatch(ByteString.EMPTY, position, term));
    }
    return () -> {
      var _ =
          retryAfterFullDisk(
              () -> {
                useDatabase(RocksDatabase::flush);
                return unflushedBatches.removeIf(batch -> !batch.position().isAfter(position));
              });
      durableIndex = Math.max(durableIndex, index);
    };
  }

  @Override
  public void transferState(NodeAddress peer, long minimumIndex) throws IOException {
    Path received = createTemporaryPath();
    try {
      CheckpointTransfer.receiveFiles(client, peer, minimumIndex, received);
      AppliedPosition position = verifyDatabase(received);
      if (position.completeIndex() < minimumIndex) {
        throw new IOException(
            peer.getNodeId() + " sent " + position + ", expected index " + minimumIndex);
      }
      if (position.isAfter(storedPosition)) {
        installDatabase(received);
      } else {
        beginCheckpoint(storedPosition.completeIndex()).persist();
      }
    } finally {
      DurableFiles.deleteRecursively(received);
    }
  }

  @Override
  public boolean isDamaged() {
    return damaged;
  }

  void sendCheckpoint(long minimumIndex, RpcExchange<DirectoryCheckpoint> exchange)
      throws IOException {
    if (storedPosition.completeIndex() < minimumIndex) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE, "no checkpoint includes index " + minimumIndex + " yet");
    }
    Path checkpoint = createTemporaryPath();
    try {
      useDatabase(current -> current.createCheckpoint(checkpoint));
      CheckpointTransfer.sendFiles(checkpoint, exchange);
    } finally {
      DurableFiles.deleteRecursively(checkpoint);
    }
  }

  @Override
  public void close() {
    replaceDatabase(null);
  }

  private DirectoryResults applyBatch(List<DirectoryCommand> commands, AppliedBatch batch)
      throws IOException {
    return retryAfterFullDisk(
        () ->
            runTransaction(
                transaction -> {
                  DirectoryResults results = applyCommands(transaction, commands, batch);
                  ChangePosition changePosition =
                      new DirectoryStateMachine(transaction).getPosition();
                  transaction.commit();
                  unflushedBatches.add(batch);
                  publishPosition(batch.position(), changePosition);
                  return results;
                }));
  }

  private static DirectoryResults applyCommands(
      Transaction transaction, List<DirectoryCommand> commands, AppliedBatch batch) {
    DirectoryStateMachine stateMachine = new DirectoryStateMachine(transaction);
    DirectoryResults.Builder results = DirectoryResults.newBuilder();
    commands.forEach(command -> results.addResults(stateMachine.apply(command)));
    batch.position().writeTo(transaction, batch.term());
    return results.build();
  }

  /** {@code write} has no effect if it fails, and holds no lock when it does. */
  private <T> T retryAfterFullDisk(DatabaseWrite<T> write) throws IOException {
    while (true) {
      try {
        return write.run();
      } catch (IOException e) {
        if (!FullDisk.isNoSpaceError(e) && !FileDescriptors.isShortageError(e)) {
          throw e;
        }
        LOG.warn(
            "The database is reopened once it has disk space and file descriptors: {}",
            e.getMessage());
      }
      Uninterruptibles.sleepUninterruptibly(REOPEN_DELAY);
      // Reads continue until there is space, and then wait so that none sees an earlier state.
      useDatabase(RocksDatabase::awaitSpace);
      databaseLock.writeLock().lock();
      try {
        Path path = getOpenDatabase().getPath();
        FullDisk.retryWrite(path, () -> reopenDatabase(path), spaceWaiterCount);
      } finally {
        databaseLock.writeLock().unlock();
      }
    }
  }

  /** The caller holds the write lock. */
  private void reopenDatabase(Path path) throws IOException {
    if (database != null) {
      database.close();
      database = null;
    }
    RocksDatabase opened = new RocksDatabase(path, false, spaceWaiterCount);
    database = opened;
    for (AppliedBatch batch : unflushedBatches) {
      try (Transaction transaction = opened.beginTransaction()) {
        if (batch.position().isAfter(AppliedPosition.readFrom(transaction))) {
          List<DirectoryCommand> commands =
              DirectoryBatch.parseFrom(batch.content()).getCommandsList();
          var _ = applyCommands(transaction, commands, batch);
          transaction.commit();
        }
      }
    }
  }

  private void publishPosition(AppliedPosition position, ChangePosition changePosition) {
    storedPosition = position;
    initialized = !changePosition.getDirectoryId().isEmpty();
    revision.setValue(changePosition.getRevision());
  }

  private void recoverState() throws IOException {
    DurableFiles.deleteRecursively(temporaryDirectory);
    DurableFiles.createDirectories(temporaryDirectory);
    // In the default location, each killed process would leak a copy of the native library.
    NativeLibraryLoader.getInstance().loadLibrary(temporaryDirectory.toString());
    RocksDB.loadLibrary();
    generation = listGenerations().stream().max(Comparator.naturalOrder()).orElse(0L);
    if (generation > 0) {
      openDatabase();
      return;
    }
    Path created = createTemporaryPath();
    try (RocksDatabase empty = new RocksDatabase(created, true);
        Transaction transaction = empty.beginTransaction()) {
      storedPosition.writeTo(transaction, term);
      transaction.commit();
      empty.flush();
    }
    installDatabase(created);
  }

  private static AppliedPosition verifyDatabase(Path path) throws IOException {
    try (RocksDatabase candidate = new RocksDatabase(path, false);
        Transaction transaction = candidate.beginTransaction()) {
      candidate.verifyChecksums();
      return AppliedPosition.readFrom(transaction);
    }
  }

  private void installDatabase(Path source) throws IOException {
    generation++;
    DurableFiles.rename(source, root.resolve(STATE_PREFIX + generation));
    openDatabase();
  }

  private void openDatabase() throws IOException {
    RocksDatabase opened =
        new RocksDatabase(root.resolve(STATE_PREFIX + generation), false, spaceWaiterCount);
    AppliedPosition position;
    EntryTerm storedTerm;
    ChangePosition changePosition;
    try (Transaction transaction = opened.beginTransaction()) {
      position = AppliedPosition.readFrom(transaction);
      storedTerm = AppliedPosition.readTerm(transaction);
      changePosition = new DirectoryStateMachine(transaction).getPosition();
    } catch (IOException | UncheckedIOException e) {
      opened.close();
      throw e;
    }
    replaceDatabase(opened);
    publishPosition(position, changePosition);
    durableIndex = position.completeIndex();
    term = storedTerm;
    for (long previous : listGenerations()) {
      if (previous < generation) {
        DurableFiles.deleteRecursively(root.resolve(STATE_PREFIX + previous));
      }
    }
  }

  private List<Long> listGenerations() throws IOException {
    try (Stream<Path> paths = Files.list(root)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> name.matches(STATE_PREFIX + "\\d+"))
          .map(name -> Long.parseLong(name.substring(STATE_PREFIX.length())))
          .toList();
    }
  }

  private Path createTemporaryPath() {
    return temporaryDirectory.resolve(UUID.randomUUID().toString());
  }

  private void replaceDatabase(@Nullable RocksDatabase replacement) {
    databaseLock.writeLock().lock();
    try {
      if (database != null) {
        database.close();
      }
      database = replacement;
      unflushedBatches.clear();
      damaged = false;
    } finally {
      databaseLock.writeLock().unlock();
    }
  }

  private void useDatabase(DatabaseAction action) throws IOException {
    databaseLock.readLock().lock();
    try {
      action.run(getOpenDatabase());
    } finally {
      databaseLock.readLock().unlock();
    }
  }

  private <T> T runTransaction(TransactionFunction<T> function) throws IOException {
    databaseLock.readLock().lock();
    try (Transaction transaction = getOpenDatabase().beginTransaction()) {
      return function.apply(transaction);
    } catch (UncheckedIOException e) {
      getOpenDatabase().findCorruption().ifPresent(this::markDamaged);
      throw new IOException(e.getMessage(), e);
    } finally {
      databaseLock.readLock().unlock();
    }
  }

  private void markDamaged(String corruption) {
    if (!damaged) {
      damaged = true;
      LOG.error(
          "The directory's database is damaged ({}). If the other members are ready, move this node's data directory away and restart it",
          corruption);
    }
  }

  private RocksDatabase getOpenDatabase() throws IOException {
    if (database == null) {
      throw new IOException("the directory database is closed");
    }
    return database;
  }
}
