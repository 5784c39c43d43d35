package dev.mover.runtime;

import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.file.SystemCalls;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Populates the heap pages that G1 will promote objects into next. The first access to a page can
 * cost a virtual machine 4 ms per MiB, which would otherwise be spent inside a collection pause.
 * Unlike {@code -XX:+AlwaysPreTouch}, this makes only a margin above the old generation resident,
 * which G1 allocates from the lowest address up. See journal/jvm-flags.md.
 */
public final class HeapPrefaulter {

  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final long IDLE_OLD_BYTES = 16 << 20;
  private static final long MAX_MARGIN_BYTES = 96 << 20;
  private static final int MARGIN_PER_PROMOTED_BYTE = 4;

  /** A call holds the address space's lock, which delays the creation of threads. */
  private static final long STEP_BYTES = 2 << 20;

  private static final Pattern ADDRESS_RANGE =
      Pattern.compile("garbage-first heap.*\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)");

  private @Nullable MemorySegment heap;
  private long populatedBytes;

  /** Starts a task for the life of the process. Does nothing with another collector than G1. */
  public static void start() {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getName().equals("G1 Old Gen")) {
        HeapPrefaulter prefaulter = new HeapPrefaulter();
        var _ =
            PeriodicTask.start(
                "heap-prefault",
                INTERVAL,
                () -> prefaulter.populateMargin(pool.getUsage().getUsed()));
      }
    }
  }

  long getPopulatedBytes() {
    return populatedBytes;
  }

  /**
   * Changes no content. Stops at the first region that G1 has not committed, where a later call
   * resumes, and does nothing before Linux 5.14.
   */
  void populateMargin(long oldBytes) throws JMException {
    if (oldBytes <= IDLE_OLD_BYTES) {
      return;
    }
    if (heap == null) {
      heap = findHeap();
    }
    long marginBytes =
        Math.min(MAX_MARGIN_BYTES, MARGIN_PER_PROMOTED_BYTE * (oldBytes - IDLE_OLD_BYTES));
    long targetBytes = Math.min(heap.byteSize(), oldBytes + marginBytes);
    while (populatedBytes + STEP_BYTES <= targetBytes
        && SystemCalls.madvise(
                heap.asSlice(populatedBytes, STEP_BYTES), SystemCalls.MADV_POPULATE_WRITE)
            == 0) {
      populatedBytes += STEP_BYTES;
    }
  }

  /** Returns the reserved address range, or an empty segment if the JVM does not report it. */
  @SuppressWarnings("restricted")
  private static MemorySegment findHeap() throws JMException {
    Object description =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcHeapInfo",
                new Object[0],
                new String[0]);
    Matcher range = ADDRESS_RANGE.matcher(description.toString());
    if (!range.find()) {
      return MemorySegment.NULL;
    }
    long startAddress = Long.parseUnsignedLong(range.group(1), 16);
    return MemorySegment.ofAddress(startAddress)
        .reinterpret(Long.parseUnsignedLong(range.group(2), 16) - startAddress);
  }
}
