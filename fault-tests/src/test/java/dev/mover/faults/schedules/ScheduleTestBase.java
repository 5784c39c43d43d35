package dev.mover.faults.schedules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.faults.history.StateChecker;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.schedules.TestResource.Kind;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.DynamicTestInvocationContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test class one cluster with no retention, which is healed after each test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ScheduleTestBase {
  /** The namespace in which every resource is created, with epoch 1. */
  static final String SOURCE = "ns-1";

  static final String DESTINATION = "ns-2";

  private final List<String> failedDynamicTests = new ArrayList<>();

  /** {@link CleanupMode#ON_SUCCESS} ignores dynamic tests, so their failure must fail the class. */
  @RegisterExtension
  final InvocationInterceptor failureRecorder =
      new InvocationInterceptor() {
        @Override
        public void interceptDynamicTest(
            Invocation<Void> invocation,
            DynamicTestInvocationContext test,
            ExtensionContext context)
            throws Throwable {
          failedDynamicTests.add(context.getDisplayName());
          invocation.proceed();
          failedDynamicTests.removeLast();
        }
      };

  Path directory;
  FaultCluster faults;
  ScheduleCluster cluster;

  /** {@code settings} has retention 0. */
  ClusterSpec createSpec(Settings settings) {
    return new ClusterSpec(2, 1, 1, 3, settings);
  }

  /** A failed test keeps the directory, which holds the nodes' logs. */
  @BeforeAll
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory)
      throws IOException {
    directory = temporaryDirectory;
    // With the default move.pauseBudget, a slow host would resume a pause that a schedule needs.
    Settings settings =
        Settings.parse(
            Map.of(
                "sweep.oldCopyRetention",
                "0s",
                "sweep.deletedRetention",
                "0s",
                "sweep.reservationTimeout",
                "3s",
                "move.pauseBudget",
                "10s"));
    faults = FaultCluster.create(directory.resolve("cluster"), createSpec(settings));
    cluster = new ScheduleCluster(faults);
    faults.getCluster().start();
  }

  @AfterEach
  void healFaults() throws IOException {
    cluster.healFaults();
  }

  @AfterAll
  void stopClusterAndCheckLogs() throws IOException {
    faults.close();
    for (LocalNode node : faults.getCluster().getNodes()) {
      assertThat(
              StateChecker.checkLog(
                  node.getId(), Files.readString(node.getLogFile(), StandardCharsets.ISO_8859_1)))
          .isEmpty();
    }
    assertThat(failedDynamicTests).as("failed tests; the logs are in %s", directory).isEmpty();
  }

  /** Creates a resource in {@link #SOURCE} with one write. */
  TestResource createResource(Kind kind) throws IOException {
    TestResource resource = TestResource.create(cluster, kind, "test/" + UUID.randomUUID());
    resource.writeNewKey();
    return resource;
  }

  /** Creates repositories and volumes alternately. */
  List<TestResource> createResources(int count) throws IOException {
    List<TestResource> resources = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      resources.add(createResource(index % 2 == 0 ? Kind.REPOSITORY : Kind.VOLUME));
    }
    return resources;
  }
}
