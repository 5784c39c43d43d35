package dev.mover.bench.sweep;

import dev.mover.bench.resource.TrackedResource;
import java.io.IOException;
import java.util.Arrays;
import java.util.Locale;

/** The state in which the sweeps meet a resource, and the required outcome. */
enum SweepCase {
  /** Moved, then deleted for longer than the retention. Both copies and the name are reclaimed. */
  EXPIRED,
  /** Deleted within the retention. It can be restored. */
  RETAINED,
  /** Expired, and restored while the sweeps run. It is intact if the restore was acknowledged. */
  RESTORED,
  /** Expired, but pinned by a held move. Both copies are kept, and the move can finish. */
  HELD,
  /** Its held move is cancelled while the sweeps run. Only the staging copy is deleted. */
  ABORTED,
  /** Expired, with an old copy that was modified on disk. That copy and the name are kept. */
  DIVERGED;

  /** The name of a workload's group starts with the name of its case. */
  static SweepCase fromResource(TrackedResource resource) throws IOException {
    String group = resource.getIdentity().group();
    return Arrays.stream(values())
        .filter(value -> group.toUpperCase(Locale.ROOT).startsWith(value.name()))
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "the group name %s must start with one of %s"
                        .formatted(group, Arrays.toString(values()))));
  }
}
