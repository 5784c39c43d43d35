package dev.mover.directory;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.mover.protocol.GroupPosition;
import dev.mover.protocol.WitnessedPositions;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.file.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest committed entry that this node has seen of each other group. Thread-safe.
 *
 * <p>The file is rewritten in the background. A position is only a lower bound, so a missing,
 * outdated or damaged file can hide a rollback, but never reports a false one.
 */
final class WitnessStore implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessStore.class);
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);
  private static final Comparator<GroupPosition> LOG_ORDER =
      Comparator.comparingInt(GroupPosition::getTerm).thenComparingLong(GroupPosition::getIndex);

  private final Path file;
  private final Map<String, GroupPosition> positionsByGroupId = new ConcurrentSkipListMap<>();
  private final Set<String> rebuiltGroupIds = ConcurrentHashMap.newKeySet();
  private final PeriodicTask saveTask;
  private volatile WitnessedPositions savedContent;

  WitnessStore(Path dataDirectory) {
    file = dataDirectory.resolve("witness");
    savedContent = readContent(file);
    recordPositions(savedContent.getPositionsList());
    saveTask = PeriodicTask.start("witness", SAVE_INTERVAL, SAVE_INTERVAL, this::saveContent);
  }

  void recordPositions(Collection<GroupPosition> positions) {
    for (GroupPosition position : positions) {
      if (!position.getGroupId().isEmpty()) {
        if (position.getFormerGroupIdsCount() > 0) {
          rebuiltGroupIds.add(position.getGroupId());
        }
        positionsByGroupId.merge(position.getGroupId(), position, BinaryOperator.maxBy(LOG_ORDER));
      }
    }
  }

  List<GroupPosition> listPositions() {
    return List.copyOf(positionsByGroupId.values());
  }

  /** Returns the positions of {@code groupId} and of the groups that have replaced it. */
  List<GroupPosition> findPositions(String groupId) {
    return Sets.union(Set.of(groupId), rebuiltGroupIds).stream()
        .flatMap(id -> Stream.ofNullable(positionsByGroupId.get(id)))
        .filter(
            position ->
                position.getGroupId().equals(groupId)
                    || position.getFormerGroupIdsList().contains(groupId))
        .toList();
  }

  @Override
  public void close() {
    saveTask.close();
    try {
      saveContent();
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, e.toString());
    }
  }

  private void saveContent() throws IOException {
    WitnessedPositions content =
        WitnessedPositions.newBuilder().addAllPositions(listPositions()).build();
    if (!content.equals(savedContent)) {
      DurableFiles.replaceWithoutHalt(file, appendChecksum(content.toByteArray()));
      savedContent = content;
    }
  }

  private static WitnessedPositions readContent(Path file) {
    try {
      byte[] bytes = Files.readAllBytes(file);
      byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
      if (Arrays.equals(bytes, appendChecksum(body))) {
        return WitnessedPositions.parseFrom(body);
      }
      LOG.warn("Ignored {}, whose checksum is wrong", file);
    } catch (NoSuchFileException _) {
      // This node has seen no other group yet.
    } catch (IOException e) {
      LOG.warn("Ignored {}, which is unreadable: {}", file, e.toString());
    }
    return WitnessedPositions.getDefaultInstance();
  }

  private static byte[] appendChecksum(byte[] body) {
    return Bytes.concat(body, Ints.toByteArray(Hashing.crc32c().hashBytes(body).asInt()));
  }
}
