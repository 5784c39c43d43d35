package dev.mover.replication;

import com.google.protobuf.ByteString;
import dev.mover.protocol.EntryTerm;
import dev.mover.protocol.NodeAddress;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps the list of applied commands. A command is a name, optionally followed by a space and
 * padding. Names that start with {@code payload} need {@link #payloadsPresent}.
 */
final class TestStateMachine implements ReplicatedStateMachine<Integer> {
  private final Path file;
  private final Function<String, Path> checkpointFileOfNode;
  private final List<String> names = new ArrayList<>();
  private volatile long durableIndex;
  private volatile EntryTerm term = EntryTerm.getDefaultInstance();
  final AtomicInteger transferCount = new AtomicInteger();
  final Set<String> ensuredNames = ConcurrentHashMap.newKeySet();
  volatile boolean payloadsPresent = true;
  volatile boolean transferFails;
  volatile String damagedPeerId = "";
  volatile boolean damaged;
  volatile boolean fetching;
  volatile boolean applyFails;
  volatile boolean checkpointGivesUp;
  volatile boolean prefersLaterCheckpoint;
  volatile Supplier<List<String>> missingData = List::of;

  /** The Raft executor blocks in {@link #ensurePayloads} while a test holds this lock. */
  final ReentrantLock payloadLock = new ReentrantLock();

  TestStateMachine(Path file, Function<String, Path> checkpointFileOfNode) throws IOException {
    this.file = file;
    this.checkpointFileOfNode = checkpointFileOfNode;
    if (Files.exists(file)) {
      loadCheckpoint();
    }
  }

  synchronized List<String> getNames() {
    return List.copyOf(names);
  }

  synchronized int getNameCount() {
    return names.size();
  }

  @Override
  public boolean prefersLaterCheckpoint() {
    return prefersLaterCheckpoint;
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

  /** Returns the command's index in the list. */
  @Override
  public synchronized Integer apply(long index, ByteString command) throws IOException {
    if (applyFails) {
      throw new IOException("injected apply failure");
    }
    names.add(getName(command));
    return names.size() - 1;
  }

  @Override
  public boolean ensurePayloads(long index, ByteString command) {
    String name = getName(command);
    if (!name.startsWith("payload")) {
      return true;
    }
    payloadLock.lock();
    try {
      ensuredNames.add(name);
      return payloadsPresent;
    } finally {
      payloadLock.unlock();
    }
  }

  @Override
  public Checkpoint beginCheckpoint(long index) {
    List<String> captured = getNames();
    String header = index + " " + HexFormat.of().formatHex(term.toByteArray());
    return () -> {
      if (!checkpointGivesUp) {
        DurableFiles.replace(
            file, (header + "\n" + String.join("\n", captured)).getBytes(StandardCharsets.UTF_8));
        durableIndex = index;
      }
    };
  }

  @Override
  public void transferState(NodeAddress peer, long minimumIndex) throws IOException {
    transferCount.incrementAndGet();
    if (transferFails || peer.getNodeId().equals(damagedPeerId)) {
      throw new IOException("injected transfer failure");
    }
    String content = Files.readString(checkpointFileOfNode.apply(peer.getNodeId()));
    if (Long.parseLong(content.substring(0, content.indexOf(' '))) < minimumIndex) {
      throw new IOException("the peer's checkpoint is below index " + minimumIndex);
    }
    DurableFiles.replace(file, content.getBytes(StandardCharsets.UTF_8));
    loadCheckpoint();
  }

  @Override
  public List<String> listMissingData() {
    return missingData.get();
  }

  @Override
  public boolean isFetchingData() {
    return fetching;
  }

  @Override
  public boolean isDamaged() {
    return damaged;
  }

  private synchronized void loadCheckpoint() throws IOException {
    List<String> lines = Files.readAllLines(file);
    names.clear();
    names.addAll(lines.subList(1, lines.size()));
    String[] header = lines.getFirst().split(" ", -1);
    durableIndex = Long.parseLong(header[0]);
    term = EntryTerm.parseFrom(HexFormat.of().parseHex(header[1]));
  }

  private static String getName(ByteString command) {
    return command.substring(0, Math.min(64, command.size())).toStringUtf8().strip();
  }
}
