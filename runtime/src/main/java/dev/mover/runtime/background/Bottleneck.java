package dev.mover.runtime.background;

/** The resource for which a node's background work waits. */
public enum Bottleneck {
  NONE,
  DISK,
  UPLINK,
  PROCESSORS
}
