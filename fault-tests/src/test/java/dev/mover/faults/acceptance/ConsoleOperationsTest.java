package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.fixture.Browser;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Polling;
import dev.mover.faults.fixture.Processes;
import dev.mover.faults.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An operator's drain in the console: over TLS, 600 pixels wide, with mouse and key events. */
class ConsoleOperationsTest {
  private static final String BANDWIDTH_FIELD = "#drains [name=bandwidth]";
  private static final String ENTER_KEY = "\uE007";

  private TestCluster cluster;
  private Browser browser;

  @BeforeEach
  void openConsole(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            "--tls",
            "--namespaces=2",
            "--gateways=1",
            "--set=sweep.oldCopyRetention=0s");
    GatewayClient gateway = cluster.getGateway(0);
    cluster.runMover("repo", "create", "acme/web", "--namespace", "ns-1");
    GitClient writer = GitClient.initRepository(directory, gateway.getRepositoryUrl("acme/web"));
    writer.runGit("config", "http.sslCAInfo", directory + "/cluster/tls/ca-cert.pem");
    writer.pushCommit(16 << 20);
    browser = new Browser(Files.createDirectory(directory.resolve("browser")));
    browser.resizeWindow(600, 900);
    browser.openPage(gateway.url() + "/console");
    browser.waitForText("#sign-in", "Admin token");
    browser.typeText("#token", gateway.token() + ENTER_KEY);
    browser.waitForText("#health", "leader");
  }

  @AfterEach
  void stopProcesses() {
    try (var _ = cluster) {
      if (browser != null) {
        browser.close();
      }
    }
  }

  @Test
  void anOperatorSteersADrainUntilItsNamespaceIsEmpty() {
    cluster.runMover("drain", "start", "ns-1", "--max-bandwidth", "64KiB");
    browser.waitForText("#drains", "MOVING");
    searchResource();
    steerDrain();
    suspendGateway();
    stopCoordinators();
    finishDrain();
    assertThat(browser.takeErrors()).isEmpty();
  }

  @Test
  void anOutageOfTheDirectoryIsNotBlamedOnTheGateway() {
    cluster.killNodes(listNodes("role", "directory").subList(0, 2));

    browser.waitForText("#health", "The directory does not answer");
    assertThat(browser.getText("#stale"))
        .contains("The gateway answers, but the directory does not");
  }

  @Test
  void hangingRequestsNeitherHideAnOutageOfTheDirectoryNorDelayFeedback() {
    cluster.runMover("drain", "start", "ns-1", "--max-bandwidth", "64KiB");
    browser.waitForText("#drains [data-label='Limited by']", "The bandwidth limit");
    searchResource();
    cluster.killNodes(listNodes("role", "directory").subList(0, 2));

    browser.waitForText("#stale", "The gateway answers, but the directory does not");
    browser.clickWithMouse("[data-action=pause]");
    browser.waitForText("#error", "Waiting for the confirmation of 'drain pause ns-1'");
    browser.waitForText("#error", "was not confirmed");
    assertThat(browser.getText("#stale")).doesNotContain("The gateway has not answered");
    browser.clickWithMouse("[data-action=dismiss]");
    Polling.waitUntil("the error is dismissed", () -> browser.getText("#error").isEmpty());

    cluster.killNodes(listNodes("role", "gateway"));
    browser.waitForText("#stale", "The gateway has not answered");
  }

  @Test
  void planShowsWhatLimitsEachDrainUntilItsNodesAreEmpty() {
    cluster.runMover("namespace", "add", "ns-3");
    cluster.runMover("repo", "create", "acme/queued", "--namespace", "ns-2");
    browser.waitForText("#namespaces", "ns-3");
    browser.clickWithMouse("#namespaces button");
    browser.waitForText("#top [data-label=Largest]", "acme/web");

    cluster.runMover("drain", "start", "ns-1", "ns-2", "--window", formatClosedWindow());
    browser.waitForText("#drains .plan", "0 of 2 namespaces are empty");
    browser.waitForText("#drains .plan", "Its time window");
    assertThat(browser.getText("#drains [data-label=ETA]")).endsWith("–");
    assertNoHorizontalOverflow();

    cluster.runMover("drain", "update", "ns-1", "ns-2", "--window", "00:00-24:00");
    cluster.runMover("drain", "finish", "ns-1", "ns-2");
    browser.waitForText("#drains .plan", "2 of 2 namespaces are empty");
    browser.clickWithMouse("[data-action=hosts]");
    browser.waitForText("#hosts", "ns-2-storage-3");
    assertThat(browser.takeErrors()).isEmpty();
  }

  private static String formatClosedWindow() {
    int hour = LocalTime.now(ZoneOffset.UTC).getHour();
    return "%02d:00-%02d:00".formatted((hour + 3) % 24, (hour + 4) % 24);
  }

  private void searchResource() {
    browser.typeText("#search", "ACME/w");
    browser.waitForText("#matches", "ns-1, moving");
    browser.clickWithMouse("#matches button");
    browser.waitForText("#resource", "acme/web is in ns-1");
    browser.waitForText("#resource", "ns-1 → ns-2");
    browser.waitForText("#moves", "COPYING");
    browser.clickWithMouse("#moves button", () -> awaitResponse("/moves?state=DIVERGED"));
    browser.waitForText("#timeline", "COPYING");
  }

  private void steerDrain() {
    browser.typeText(BANDWIDTH_FIELD, "0.1");
    cluster.runMover("drain", "update", "ns-1", "--concurrency", "7");
    browser.waitForText("#drains", "1 of 7");
    assertThat(browser.runScript("return document.activeElement.value").asText()).isEqualTo("0.1");
    browser.typeText(BANDWIDTH_FIELD, "25" + ENTER_KEY);
    browser.waitForText("#drains [data-label=Limit]", "128 KiB/s");

    browser.clickWithMouse("[data-action=cancel]");
    browser.answerDialog(/* accept= */ false);
    browser.clickWithMouse("[data-action=pause]");
    browser.waitForText("#drains", "Next: mover drain resume ns-1");
    assertNoHorizontalOverflow();
    browser.clickWithMouse("[data-action=resume]");
    browser.waitForText("#drains", "MOVING");
  }

  private void suspendGateway() {
    browser.waitForText("#throughput", "B/s");
    int lineCount = countElements("#throughput polyline");
    String pid = listNodes("role", "gateway").getFirst().get("pid").asText();
    Processes.runCommand(List.of("sh", "-c", "kill -STOP " + pid), Map.of()).assertSuccess();
    try {
      browser.waitForText("#stale", "No update for");
      browser.waitForText("#drains.stale", "ns-1");
    } finally {
      Processes.runCommand(List.of("sh", "-c", "kill -CONT " + pid), Map.of()).assertSuccess();
    }
    Polling.waitUntil(
        "the chart has a gap", () -> countElements("#throughput polyline") > lineCount);
    Polling.waitUntil("the warning has ended", () -> browser.getText("#stale").isEmpty());
  }

  private void stopCoordinators() {
    cluster.killNodes(listNodes("role", "coordinator"));
    browser.waitForText("#health", "No coordinator is running");
    browser.waitForText("#drains", "BLOCKED");
    browser.waitForText("#timeline", "no coordinator is running");
    browser.waitForText("#resource", "no coordinator is running");
    browser.clickWithMouse("[data-action=cancel]");
    browser.answerDialog(/* accept= */ true);
    browser.waitForText("#drains", "CANCELLED");
    cluster.runMover("cluster", "start-node", "coordinator-1");
    browser.waitForText("#timeline", "ABORTED");
  }

  private void finishDrain() {
    JsonNode member =
        listNodes("namespace", "ns-1").stream()
            .filter(node -> !node.get("leader").asBoolean())
            .findFirst()
            .orElseThrow();
    String memberId = member.get("id").asText();
    cluster.killNodes(List.of(member));
    cluster.runMover("drain", "start", "ns-1", "--wait");
    browser.waitForText("#resource", "acme/web is in ns-2");
    assertThat(browser.getText("#resource")).contains("ABORTED");
    browser.waitForText("#drains", "If it is gone for good, run mover node remove " + memberId);
    assertThat(browser.getText("#drains")).contains("Next: mover node run");
    assertThat(browser.getText("#drains .summary"))
        .isEqualTo(cluster.runMover("drain", "show", "ns-1").get("summary").asText());
    assertThat(countElements("#drains .healthy")).isZero();
    browser.clickWithMouse("[data-action=audit]");
    browser.waitForText("#kept", "node " + memberId + " of ns-1 is down");
    assertThat(browser.getText("#kept")).contains("acme/web");
    assertNoHorizontalOverflow();

    cluster.runMover("node", "remove", memberId);
    cluster.runMover("drain", "finish", "ns-1");
    browser.waitForText("#drains .healthy", "EMPTY");
    assertThat(browser.getText("#drains")).contains("empty, safe to switch off");
  }

  private void awaitResponse(String path) {
    browser.runScript(
        """
        return new Promise((resolve) => new PerformanceObserver((entries) =>
          entries.getEntries().some((entry) => entry.name.includes(arguments[0])) && resolve()
        ).observe({type: 'resource'}));
        """,
        path);
  }

  private void assertNoHorizontalOverflow() {
    String script =
        """
        return [...document.querySelectorAll('html, section, div')]
          .filter((element) => element.scrollWidth > element.clientWidth)
          .map((element) => element.innerText);
        """;
    assertThat(browser.runScript("return innerWidth").asInt()).isEqualTo(600);
    assertThat(browser.runScript(script)).isEmpty();
  }

  private int countElements(String selector) {
    return browser
        .runScript("return document.querySelectorAll(arguments[0]).length", selector)
        .asInt();
  }

  private List<JsonNode> listNodes(String field, String value) {
    return cluster.listNodes().stream()
        .filter(node -> node.path(field).asText().equals(value))
        .toList();
  }
}
