package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.fixture.Browser;
import dev.mover.faults.fixture.GitClient;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The web console in headless Chromium, against a real cluster. */
class ConsoleAcceptanceTest extends ClusterTestBase {
  private Browser browser;

  @BeforeEach
  void openConsole() throws IOException {
    browser = new Browser(Files.createTempDirectory(directory, "browser"));
    browser.openPage(gateway.url() + "/console");
  }

  @AfterEach
  void closeBrowser() {
    browser.close();
  }

  @Test
  void dataIsShownOnlyWhileAnAdminTokenIsValid() {
    for (String token :
        List.of("malformed", "“quoted”", gateway.createToken("write", "*").token())) {
      signIn(token);
      browser.waitForText("#sign-in", "Admin token");
      assertThat(browser.getText("body")).contains("The token was refused").doesNotContain("ns-1");
    }
    String adminToken = gateway.createToken("admin", "*").token();
    signIn(adminToken);
    browser.waitForText("#namespaces", "leader");
    assertThat(browser.runScript("return location.href + document.cookie").asText())
        .doesNotContain(adminToken);

    gateway.postJson("/tokens/revoke", Map.of("token", adminToken));

    browser.waitForText("#sign-in", "Admin token");
    assertThat(browser.runScript("return document.body.textContent").asText())
        .doesNotContain("ns-1");
  }

  @Test
  void aDiffShowsARefNameAsText() {
    String name = "console/diverged";
    String branch = "<b>&lt;bold</b><svg/onload=alert(1)>";
    createRepository(name).pushCommit(100);
    String moveId = cluster.moveResource(name, "ns-2");
    new GitClient(cluster.getReplicaPaths("repo", name, "ns-1").getFirst())
        .runGit("branch", branch);
    gateway.postJson("/sweeps", Map.of());

    signIn(gateway.token());
    browser.waitForText("#diverged", branch);
    browser.clickElement("#diverged button");

    browser.waitForText("#diff", "refs/heads/" + branch);
    assertThat(browser.getText("#diff")).contains("MODIFIED", "move resolve " + moveId);
    assertThat(browser.getText("#sweeps")).contains("Reclaimed");
    assertThat(browser.runScript("return document.querySelectorAll('b, [onload]').length").asInt())
        .isZero();
    assertThat(browser.takeErrors()).isEmpty();
    assertThat(
            browser
                .runScript(
                    "try { document.body.innerHTML = '<b>' } catch (error) { return error.message }")
                .asText())
        .contains("TrustedHTML");

    String fingerprint = gateway.getJson("/moves/" + moveId + "/diff").get("fingerprint").asText();
    cluster.runMover("move", "resolve", moveId, "--discard", "--fingerprint", fingerprint);
    browser.waitForText("#diverged", "No old copy has diverged");
    assertThat(browser.getText("#diff")).isEmpty();
  }

  @Test
  void aRenameOfTheSelectedResourceIsNoOutage() {
    createRepository("console/selected");
    signIn(gateway.token());
    browser.waitForText("#health", "leader");
    browser.typeText("#search", "console/selected");
    browser.waitForText("#matches", "console/selected");
    browser.clickElement("#matches button");
    browser.waitForText("#resource", "console/selected is in");

    cluster.runMover("repo", "rename", "console/selected", "console/renamed");

    browser.waitForText("#resource:not(.stale) > .note", "console/selected");
  }

  @Test
  void aRestartOfTheCoordinatorsAddsNoThroughput() {
    JsonNode results =
        browser.runScript(
            """
        const samples = [9000, 0, 0, 0, 0, 9200, 9400].map((activeBytes, index) => ({
          timeMillis: index * 2000,
          drains: [{namespace: 'ns', movedBytes: 0, activeCount: 1, activeBytes}],
        }));
        return import('/console/series.js').then((series) => [
          series.computeThroughput(samples, samples[6].drains[0]),
          series.computeCopiedBytes(samples.slice(0, 3), samples[2].drains[0]),
        ]);
        """);

    assertThat(results).map(JsonNode::asInt).containsExactly(100, 9000);
  }

  @Test
  void aDrainAndPushesAppearWithoutAReload() {
    GitClient writer = createRepository("console/drained");
    writer.pushCommit(24 << 20);
    signIn(gateway.token());
    browser.waitForText("#drains", "No drain");

    gateway.postJson(
        "/drains",
        Map.of(
            "namespace",
            "ns-1",
            "names",
            List.of("console/drained"),
            "maxBytesPerSecond",
            256 << 10));
    writer.pushCommit(100);
    browser.waitForText("#drains", "RUNNING");
    browser.waitForText("#throughput", "B/s");
    browser.waitForText("#latency", "p99");
    gateway.postJson("/drains/ns-1/update", Map.of("maxBytesPerSecond", 0));

    browser.waitForText("#drains", "COMPLETED");
    browser.waitForText("#cutovers", "median");
    browser.clickElement("#moves button");
    browser.waitForText("#timeline", "Destination activated");
    assertThat(browser.getText("#timeline")).contains("console/drained");
    assertThat(browser.takeErrors()).isEmpty();
  }

  @Test
  void ratesAndQuantilesComeFromTheIncreaseBetweenSamples() {
    JsonNode results =
        browser.runScript(
            """
        const createSample = (timeMillis, movedCount, counts) => ({
          timeMillis,
          drains: [{namespace: 'ns', movedCount, movedBytes: movedCount * 100, activeBytes: 0}],
          pushBuckets: new Map([10, 20, Infinity].map((bound, index) => [bound, counts[index]])),
        });
        const samples = [createSample(0, 5, [50, 50, 50]), createSample(2000, 15, [50, 60, 60])];
        return import('/console/series.js').then((series) => [
          series.computeLatencies(samples, 0.5)[0].value,
          series.computeThroughput(samples, samples[1].drains[0]),
        ]);
        """);

    assertThat(results).map(JsonNode::asInt).containsExactly(15, 500);
  }

  @Test
  void aSearchSaysWhenItsResultsAreTruncated() {
    for (int number = 10; number <= 30; number++) {
      gateway.postJson("/repositories", Map.of("name", "search/" + number));
    }
    signIn(gateway.token());
    browser.waitForText("#health", "leader");

    browser.typeText("#search", "search/");
    browser.waitForText("#matches", "Only the first 20 matches");
    browser.typeText("#search", "3");
    browser.waitForText("#matches", "search/30");
    assertThat(browser.getText("#matches")).doesNotContain("Only");
    browser.typeText("#search", "&limit=<b>% é");
    browser.waitForText("#matches", "No name begins with this text");
    assertThat(browser.takeErrors()).isEmpty();
  }

  @Test
  void theLatestMovesAreTheLastOnesBegun() {
    createRepository("console/latest");
    cluster.moveResource("console/latest", "ns-2");
    String lastMoveId = cluster.moveResource("console/latest", "ns-1");

    assertThat(gateway.getJson("/moves?latest=true&limit=1").findValuesAsText("id"))
        .containsExactly(lastMoveId);
  }

  private void signIn(String token) {
    browser.waitForText("#sign-in", "Admin token");
    browser.setValue("#token", token);
    browser.clickElement("#sign-in button");
  }
}
