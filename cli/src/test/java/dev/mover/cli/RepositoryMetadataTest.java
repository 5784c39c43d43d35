package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens' subjects, the reflog and the policy, through the commands and stock git. */
class RepositoryMetadataTest extends ImportTestBase {
  private String prefix;
  private String name;
  private String userUrl;
  private String adminUrl;
  private Path work;

  @BeforeEach
  void createRepositoryAndTokens() throws Exception {
    prefix = directory.getFileName() + "/";
    name = prefix + "web";
    runner.runJson("repo create " + name + " --namespace ns-1");
    userUrl = formatUrl("--scope write --subject zoë --resource " + prefix + "*", name);
    adminUrl = formatUrl("--scope admin --subject forge --resource " + name, name);
    work = createRepository("work");
  }

  @Test
  void prefixTokenFollowsTheCurrentName() throws Exception {
    runGit(work, "push " + userUrl + " trunk");
    runner.runJson("repo rename %s other-%s".formatted(name, name));
    runScript(work, "! git ls-remote " + userUrl.replace(name, "other-" + name));
    runner.runJson("repo rename other-%s %s/deep".formatted(name, name));

    assertThat(runGit(work, "ls-remote " + userUrl.replace(name, name + "/deep")))
        .contains("trunk");
    runner.assertFailure("token create --scope read --resource acme*", 1, "'PREFIX/*'");
    runner.assertFailure(
        "token create --scope read --resource * --subject " + "a".repeat(256), 1, "255 bytes");
  }

  @Test
  void reflogAndPolicySurviveAMove() throws Exception {
    pushHistory();
    JsonNode reflog = runner.runJson("repo reflog " + name);
    JsonNode policy = runner.runJson("repo policy " + name);

    runner.runJson("move start " + name + " --to ns-2 --wait");

    assertThat(runner.runJson("repo reflog " + name)).hasSize(3003).isEqualTo(reflog);
    assertThat(runner.runJson("repo policy " + name)).isEqualTo(policy);
    assertPolicyIsEnforced(userUrl);
    JsonNode rewind = runner.runJson("repo reflog " + name + " --ref trunk --limit 1");
    assertThat(rewind).hasSize(1);
    assertThat(rewind.at("/0/subject").asText()).isEqualTo("zoë");
    assertThat(rewind.at("/0/oldId").asText()).isEqualTo(runGit(work, "rev-parse trunk").strip());
    assertThat(rewind.at("/0/newId").asText()).isEqualTo(runGit(work, "rev-parse trunk^").strip());
    assertThat(runner.runCommand("repo reflog " + name).standardOutput())
        .contains("forge", "refs/pull/3000/head");
  }

  @Test
  void optionsChangeOnlyTheRulesThatTheyName() throws Exception {
    String command = "repo policy " + name;
    runner.runJson(command + " --protect refs/heads/a --protect refs/heads/b --read-only");
    runner.assertFailure("repo set-head " + name + " other", 1, "read-only");
    runner.assertFailure(command + " --hide pull", 1, "must start with refs/");

    assertThat(
            runner.runJson(command + " --unprotect refs/heads/a --max-blob-size 1KiB").toString())
        .contains(
            "\"protectedRefs\":[\"refs/heads/b\"],\"hiddenRefs\":[],\"maxBlobBytes\":1024,\"readOnly\":true");
    assertThat(runner.runJson(command + " --no-read-only").path("readOnly").asBoolean()).isFalse();
    assertThat(runner.runJson(command + " --clear --hide refs/x").toString())
        .contains("\"protectedRefs\":[],\"hiddenRefs\":[\"refs/x\"],\"maxBlobBytes\":null");
    assertThat(runner.runJson("audit log").toString()).contains("repository.policy", "refs/x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bare", "bundle"})
  void exportAndRestoreKeepTheReflogAndThePolicy(String format) throws Exception {
    String export = "repo export %s --to %s/backup --format %s".formatted(name, directory, format);
    runGit(work, "push " + userUrl + " trunk:refs/heads/$'\\377'");
    runner.runJson(export);
    pushHistory();
    runner.runJson(export);
    runner.runJson("repo policy " + name + " --read-only --max-blob-size 1");
    assertThat(runner.runJson(export).at("/0/status").asText()).isEqualTo("EXPORTED");
    assertThat(runner.runJson(export).at("/0/status").asText()).isEqualTo("UNCHANGED");
    if (format.equals("bundle")) {
      runner.runJson("repo unbundle %s/backup --to %s/unbundled".formatted(directory, directory));
    }
    String source =
        directory + (format.equals("bundle") ? "/unbundled/" : "/backup/") + name + ".git";
    String restore =
        "repo import %s --name %s-copy --state-dir %s/state".formatted(source, name, directory);

    runner.runJson(restore);
    runner.runJson(restore);

    assertReplicaMatches(name + "-copy", getReplicaPath(name));
    assertThat(describeEntries(name + "-copy", "RESTORE"))
        .hasSize(3004)
        .isEqualTo(describeEntries(name, "CLIENT"));
    assertThat(
            runner
                .runJson("repo policy " + name + "-copy")
                .<ObjectNode>deepCopy()
                .remove(List.of("id", "name")))
        .isEqualTo(
            runner
                .runJson("repo policy " + name)
                .<ObjectNode>deepCopy()
                .remove(List.of("id", "name")));
  }

  @Test
  void damagedPolicyOfAnExportStopsARestoreUntilTheNextExport() throws Exception {
    String export = "repo export %s --to %s/backup".formatted(name, directory);
    Path exported = directory.resolve("backup/" + name + ".git");
    String restore =
        "repo import %s --name %s-copy --state-dir %s/state".formatted(exported, name, directory);
    runner.runJson("repo policy " + name + " --hide refs/pull/*");
    runner.runJson(export);
    assertThat(runner.runJson(export).at("/0/status").asText()).isEqualTo("UNCHANGED");
    pushHistory();
    runner.runJson(export);
    Files.writeString(exported.resolve("mover-export.metadata.json"), "{}");

    CommandRunner.Result refusal = runner.runCommand(restore);
    assertThat(refusal.exitStatus()).isOne();
    assertThat(refusal.standardOutput() + refusal.standardError())
        .contains("cannot read the policy");
    runner.runJson(export);
    runner.runJson(restore);

    assertPolicyIsEnforced(userUrl.replace(name, name + "-copy"));
    assertThat(describeEntries(name + "-copy", "RESTORE")).hasSize(3003);
  }

  @Test
  void importOfAReplicaKeepsItsPolicy() throws Exception {
    pushHistory();

    runner.runJson(
        "repo import %s --name %s-copy --state-dir %s/state"
            .formatted(getReplicaPath(name), name, directory));

    assertPolicyIsEnforced(userUrl.replace(name, name + "-copy"));
  }

  @Test
  void feedDeliversEachRefUpdateOnceAcrossAMove() throws Exception {
    String command = "repo changes --reflog --cursor-file " + directory.resolve("cursor");
    runGit(work, "push " + userUrl + " trunk:before");
    assertThat(readRefLines(command)).isEmpty();
    runScript(work, "git push %s trunk:topic; git push %s :topic".formatted(userUrl, userUrl));
    runner.runJson("move start " + name + " --to ns-2 --wait");

    String id = runGit(work, "rev-parse trunk").strip();
    String zero = "0".repeat(40);
    assertThat(readRefLines(command))
        .containsExactly(
            "%s 2 %s %s refs/heads/topic zoë".formatted(name, zero, id),
            "%s 3 %s %s refs/heads/topic zoë".formatted(name, id, zero));
    pushHistory();
    assertThat(readRefLines(command))
        .hasSize(3003)
        .doesNotHaveDuplicates()
        .last()
        .asString()
        .contains("forge");
    assertThat(readRefLines(command)).isEmpty();
  }

  @Test
  void importWarnsOfADotGitEntryThatAPushMayNotAdd() throws Exception {
    runScript(
        work,
        "git branch bad $(git commit-tree -m bad $(printf '100644 blob %s\\t.GIT' $(git rev-parse HEAD:work) | git mktree))");
    String command =
        "repo import %s --name %s-copy --state-dir %s/state".formatted(work, name, directory);

    assertThat(runScript(work, "! git push " + adminUrl + " bad")).contains("has the entry '.GIT'");
    assertThat(runner.runJson(command + " --dry-run").at("/0/warnings").toString())
        .contains("'.GIT'");
    assertThat(runner.runJson(command).at("/0/warnings").toString()).contains("'.GIT'");
    assertThat(runGit(work, "ls-remote " + formatAuthorizedUrl(name + "-copy"))).contains("bad");
  }

  /** Adds 3,003 entries, and a policy that protects trunk and hides refs/pull/. */
  private void pushHistory() throws Exception {
    runGit(work, "push " + userUrl + " trunk");
    commitRandomFile(work, "second", 10);
    runScript(work, "git push %s trunk; git push -f %s trunk^:trunk".formatted(userUrl, userUrl));
    runner.runJson("repo policy " + name + " --protect refs/heads/trunk --hide refs/pull/*");
    runScript(
        work,
        "seq 3000 | sed 's|.*|create refs/pull/&/head HEAD|' | git update-ref --stdin; git push -q "
            + adminUrl
            + " 'refs/pull/*:refs/pull/*'");
  }

  private void assertPolicyIsEnforced(String url) throws Exception {
    assertThat(runGit(work, "ls-remote " + url)).contains("trunk").doesNotContain("refs/pull/");
    assertThat(runScript(work, "! git push " + url + " :trunk")).contains("the ref is protected");
  }

  private static List<String> describeEntries(String repositoryName, String origin)
      throws IOException {
    return runner
        .runJson("repo reflog " + repositoryName)
        .valueStream()
        .filter(entry -> entry.path("origin").asText().equals(origin))
        .map(entry -> entry.<ObjectNode>deepCopy().remove(List.of("version", "origin")).toString())
        .toList();
  }

  /** Returns the lines of this test's repository, from its name on. */
  private List<String> readRefLines(String command) {
    CommandRunner.Result result = runner.runCommand(command);
    assertThat(result.exitStatus()).as(result.standardError()).isZero();
    return result
        .standardOutput()
        .lines()
        .filter(line -> line.startsWith("REF ") && line.contains(name))
        .map(line -> line.substring(line.indexOf(name)))
        .toList();
  }

  private static String formatUrl(String tokenOptions, String repositoryName) throws IOException {
    String token = runner.runJson("token create " + tokenOptions).get("token").asText();
    return getGatewayUrl().replace("://", "://x:" + token + "@") + "/" + repositoryName + ".git";
  }
}
