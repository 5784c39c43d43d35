package dev.mover.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mover.runtime.file.SystemCalls;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import javax.management.JMException;
import org.junit.jupiter.api.Test;

class HeapPrefaulterTest {
  private final HeapPrefaulter prefaulter = new HeapPrefaulter();

  @Test
  void populatesNothingForAnIdleNode() throws JMException {
    prefaulter.populateMargin(10 << 20);

    assertThat(prefaulter.getPopulatedBytes()).isZero();
  }

  @Test
  void populatesAtMostTheMarginAboveTheOldGeneration() throws JMException {
    assumeTrue(
        ManagementFactory.getGarbageCollectorMXBeans().getFirst().getName().startsWith("G1"));
    assumeTrue(SystemCalls.madvise(MemorySegment.NULL, SystemCalls.MADV_POPULATE_WRITE) == 0);

    prefaulter.populateMargin(18 << 20);

    assertThat(prefaulter.getPopulatedBytes()).isBetween(2L << 20, 26L << 20);
  }
}
