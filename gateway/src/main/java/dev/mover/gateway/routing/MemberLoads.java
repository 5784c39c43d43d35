package dev.mover.gateway.routing;

import dev.mover.protocol.ReadGrant;
import dev.mover.runtime.time.Deadline;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Chooses the member that serves a granted read. An idle leader serves it, because its replica is
 * open and current. Otherwise the member with the fewest reads in progress does, and a follower
 * wins a tie. Thread-safe. See journal/follower-reads.md.
 */
final class MemberLoads {
  private static final Duration EXCLUSION_DURATION = Duration.ofSeconds(5);

  private static final class Load {
    int readCount;

    /** The reads whose response has no byte yet. */
    int pendingCount;

    Deadline exclusionEnd = Deadline.after(Duration.ofNanos(-1));
  }

  /** One read of one member, which counts until it is closed. */
  final class Assignment implements AutoCloseable {
    final String address;
    private final Load load;
    private boolean isPending = true;
    private boolean isClosed;

    private Assignment(String address) {
      this.address = address;
      load = getLoad(address);
      load.readCount++;
      load.pendingCount++;
    }

    void recordStart() {
      synchronized (MemberLoads.this) {
        load.pendingCount -= isPending ? 1 : 0;
        isPending = false;
      }
    }

    /** Records that the member is down, silent or behind, which the next reads avoid. */
    void excludeMember() {
      synchronized (MemberLoads.this) {
        load.exclusionEnd = Deadline.after(EXCLUSION_DURATION);
      }
    }

    @Override
    public void close() {
      synchronized (MemberLoads.this) {
        recordStart();
        load.readCount -= isClosed ? 0 : 1;
        isClosed = true;
      }
    }
  }

  private final Map<String, Load> loadsByAddress = new HashMap<>();

  synchronized Assignment assignRead(String leaderAddress, ReadGrant grant) {
    // Only the leader reports the reads of other gateways.
    int minReadCount = Math.max(getLoad(leaderAddress).readCount, grant.getLeaderReadCount());
    String selected = leaderAddress;
    List<String> followers = minReadCount == 0 ? List.of() : grant.getFollowerAddressesList();
    int firstIndex = ThreadLocalRandom.current().nextInt(Math.max(1, followers.size()));
    for (int count = 0; count < followers.size(); count++) {
      String address = followers.get((firstIndex + count) % followers.size());
      Load load = getLoad(address);
      if (load.readCount <= minReadCount
          && load.pendingCount < RequestClass.STREAMED_READ.maxWindowSize
          && load.exclusionEnd.isExpired()) {
        selected = address;
        minReadCount = load.readCount;
      }
    }
    return new Assignment(selected);
  }

  synchronized Assignment assignReadTo(String address) {
    return new Assignment(address);
  }

  private Load getLoad(String address) {
    return loadsByAddress.computeIfAbsent(address, _ -> new Load());
  }
}
