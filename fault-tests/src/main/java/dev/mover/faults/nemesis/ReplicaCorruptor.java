package dev.mover.faults.nemesis;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.faults.history.History;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.RepairChecker;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.load.CorruptedReplicas;
import dev.mover.faults.load.Resource;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.namespace.Copies;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** Overwrites bytes of a pack or of a volume's data in one replica of a current copy. */
record ReplicaCorruptor(
    FaultCluster cluster,
    History history,
    List<Resource> resources,
    CorruptedReplicas corruptedReplicas) {
  private static final int DAMAGE_BYTES = 8;
  private static final int MAX_CANDIDATE_COUNT = 10;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /**
   * Returns how the damage ended, or empty if {@code namespace} had no suitable replica. The caller
   * erases no disk of the group meanwhile.
   */
  Optional<String> corruptReplica(String namespace, String nodeId, Random random)
      throws IOException {
    List<Resource> candidates = new ArrayList<>(resources);
    Collections.shuffle(candidates, random);
    Optional<CopyId> id =
        candidates.stream()
            .limit(MAX_CANDIDATE_COUNT)
            .flatMap(
                resource ->
                    new NamespaceInventory(cluster)
                        .findCopy(resource.id(), CopyState.ACTIVE).stream())
            .filter(copy -> copy.namespace().equals(namespace))
            .map(copy -> copy.record().getId())
            .findFirst();
    try {
      return id.isEmpty() ? Optional.empty() : corruptCopy(namespace, nodeId, id.get(), random);
    } catch (NoSuchFileException e) {
      // The replica is not flushed yet, or a merge or a sweep has deleted the file.
      return Optional.empty();
    }
  }

  private Optional<String> corruptCopy(String namespace, String nodeId, CopyId id, Random random)
      throws IOException {
    List<Path> files =
        listDataFiles(
            cluster.getDisk(nodeId).dataDirectory().resolve("copies", Copies.formatId(id)));
    if (files.isEmpty()) {
      return Optional.empty();
    }
    Path file = files.get(random.nextInt(files.size()));
    byte[] damage = new byte[DAMAGE_BYTES];
    random.nextBytes(damage);
    long offset;
    try (FileChannel channel = openForWriting(file)) {
      if (channel.size() <= DAMAGE_BYTES) {
        return Optional.empty();
      }
      offset = random.nextLong(channel.size() - DAMAGE_BYTES);
      corruptedReplicas.addReplica(nodeId, Copies.formatId(id));
      channel.write(ByteBuffer.wrap(damage), offset);
    }
    long startMicros = history.getTimeMicros();
    while (containsDamage(file, offset, damage)
        && new NamespaceInventory(cluster)
            .readCopy(namespace, id)
            .map(Copies::isCurrent)
            .orElse(true)
        && history.getTimeMicros() - startMicros <= RepairChecker.REPAIR_TIMEOUT_MICROS) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    history.recordInterval(
        startMicros,
        history.getTimeMicros(),
        "",
        new Operation.Corruption(nodeId, file.toString(), offset));
    return Optional.of(containsDamage(file, offset, damage) ? "damage remains" : "damage removed");
  }

  private static FileChannel openForWriting(Path file) throws IOException {
    var _ = file.toFile().setWritable(true);
    return FileChannel.open(file, StandardOpenOption.WRITE);
  }

  private static List<Path> listDataFiles(Path replica) throws IOException {
    return Files.exists(replica.resolve("data"))
        ? List.of(replica.resolve("data"))
        : MoreFiles.listFiles(replica.resolve("objects", "pack")).stream()
            .filter(file -> file.toString().endsWith(".pack"))
            .toList();
  }

  private static boolean containsDamage(Path file, long offset, byte[] damage) throws IOException {
    try {
      return Arrays.equals(
          MoreFiles.asByteSource(file).slice(offset, damage.length).read(), damage);
    } catch (NoSuchFileException e) {
      return false;
    }
  }
}
