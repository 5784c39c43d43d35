package dev.mover.git.wire;

import dev.mover.git.proto.PackAnnouncement;
import dev.mover.git.proto.PackCheckpoint;

/**
 * The side bands that let a gateway pass on a pack before it has all of it. They never reach a
 * client. An announcement and the ids precede the pack, and checkpoints lie between its entries.
 * Any member can then supply the entries that follow a checkpoint, however it stores them. See
 * journal/response-cache.md.
 */
public final class PackCheckpoints {
  /** One {@link PackAnnouncement}. */
  public static final int ANNOUNCEMENT_BAND = 4;

  /** The raw ids of all objects of the pack. Checkpoints refer to them by index. */
  public static final int IDS_BAND = 5;

  /** One {@link PackCheckpoint}. */
  public static final int CHECKPOINT_BAND = 6;

  private PackCheckpoints() {}
}
