package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.recovery.TestResource.Kind;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A storage node exits while the gateway spools its pack, with the default spool size. */
final class SpooledCloneTest extends RecoveryTestBase {
  private static final String GATEWAY_ID = "gateway-1";
  private static final int PACK_BYTES = 48 * MEBIBYTE;

  @Test
  void cloneSurvivesTheExitOfItsStorageNodeDuringSpooling() throws Exception {
    TestResource repository = createResource(Kind.REPOSITORY, source, PACK_BYTES);
    List<String> memberIds = source.getMemberIds();
    Map<String, Long> initialByteCounts =
        memberIds.stream().collect(Collectors.toMap(id -> id, id -> countSentBytes(List.of(id))));
    long maxByteCount = countSentBytes(memberIds) + PACK_BYTES / 2;
    network.setByteLimit(memberIds, List.of(GATEWAY_ID), maxByteCount);
    FutureTask<Boolean> clone =
        new FutureTask<>(
            () -> {
              repository.assertContent();
              return true;
            });
    Thread.startVirtualThread(clone);
    waitUntil("the gateway has half of the pack", () -> countSentBytes(memberIds) >= maxByteCount);

    cluster.killNode(
        Collections.max(
            memberIds,
            Comparator.comparingLong(
                id -> countSentBytes(List.of(id)) - initialByteCounts.getOrDefault(id, 0L))));
    network.clearByteLimit();

    assertThat(clone.get()).isTrue();
    // The client has received only the lines before the pack, and keepalives.
    assertThat(readLog(GATEWAY_ID)).containsPattern("resumes at byte \\d{1,4}:");
  }

  private long countSentBytes(List<String> senderIds) {
    return network.countBytes(senderIds, List.of(GATEWAY_ID));
  }
}
