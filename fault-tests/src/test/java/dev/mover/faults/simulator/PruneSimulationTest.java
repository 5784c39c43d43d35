package dev.mover.faults.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class PruneSimulationTest {
  @Test
  void keepsEveryInvariantAndReachesEveryRace() {
    Set<String> kinds = new HashSet<>();
    for (long seed = 1; seed <= 500; seed++) {
      Trace trace = new Trace();
      new PruneSimulation(new EventLoop(seed, trace)).runPhases();
      kinds.addAll(trace.countByKind(0).keySet());
    }

    assertThat(kinds)
        .contains(
            "prune committed",
            "prune is prepared again",
            "prune rejected while ACTIVE",
            "prune rejected while SEALED",
            "push is prepared again",
            "push rejected while ACTIVE",
            "repair repeats a prune",
            "seal rejected after a prune");
  }
}
