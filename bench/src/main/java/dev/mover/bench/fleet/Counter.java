package dev.mover.bench.fleet;

/**
 * The columns that bench/fleet/sampler.sh writes. Machines on one host share the HOST counters, and
 * have all others to themselves.
 */
public enum Counter {
  TIME_MILLIS,
  /** 0 only if the machine has no copy, including those that await unlinking. Not cumulative. */
  COPY_COUNT,
  SENT_BYTES,
  RECEIVED_BYTES,
  /** Of the machine's nodes or load generator. */
  CPU_MILLIS,
  /** The JIT compilers' part of CPU_MILLIS. */
  COMPILER_MILLIS,
  HOST_TOTAL_MILLIS,
  HOST_BUSY_MILLIS,
  HOST_STOLEN_MILLIS,
  /** The time in which some thread waited for a processor. */
  HOST_CPU_PRESSURE_MILLIS,
  HOST_IO_PRESSURE_MILLIS,
  DISK_READS,
  DISK_WRITES,
  DISK_DISCARDS,
  DISK_FLUSHES,
  DISK_READ_BYTES,
  DISK_WRITTEN_BYTES,
  DISK_BUSY_MILLIS
}
