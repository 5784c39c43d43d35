package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.git.wire.ImportRequest;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** An import overwrites no accepted write, wherever its own write is delayed or interrupted. */
final class ImportRaceTest extends ImportTestBase {
  private String name = "";
  private String url = "";
  private String command = "";
  private Path work = Path.of("");

  /** The source and mover have trunk at the tag "first", and the branches "left" and "right". */
  @BeforeEach
  void importSource(TestInfo test) throws Exception {
    name = test.getTestMethod().orElseThrow().getName() + directory.getFileName();
    work = createRepository("work");
    runScript(work, "git tag first; git branch left; git branch right");
    command = "repo import %s --name %s".formatted(work, name);
    runner.runJson(command + " --namespace ns-1");
    url = formatAuthorizedUrl(name);
  }

  @Test
  void keepsARevertOfAnUnacknowledgedWriteAcrossAMove() throws Exception {
    commitRandomFile(work, "second", 10);
    importWithoutResponse(() -> null);
    runner.runJson("move start " + name + " --to ns-2 --wait");
    runGit(work, "push --force " + url + " first:refs/heads/trunk");

    assertThat(runner.runJson(command).at("/0/warnings/0").asText())
        .isEqualTo("changed in mover and kept: refs/heads/trunk");
    assertTrunkEquals("first");
  }

  @Test
  void keepsARevertOfAnUnacknowledgedChangeOfHead() throws Exception {
    runGit(work, "checkout left");
    importWithoutResponse(() -> null);
    runner.runJson("repo set-head " + name + " trunk");

    runner.runJson(command);

    assertHeadEquals("trunk");
  }

  @Test
  void keepsASetHeadThatPrecedesItsWrite() throws Exception {
    runGit(work, "checkout left");

    CommandRunner.Result result =
        importThroughProxy(
            delivery -> {
              runner.runJson("repo set-head " + name + " right");
              return delivery.call();
            });

    assertHeadEquals("right");
    assertThat(result.standardError()).contains("HEAD was changed concurrently");
    runner.assertFailure(command, 1, "HEAD changed in both");
  }

  @Test
  void keepsARevertThatPrecedesItsWrite() throws Exception {
    commitRandomFile(work, "second", 10);

    CommandRunner.Result result =
        importThroughProxy(
            delivery -> {
              runScript(work, "git push %s trunk; git push %s +first:trunk".formatted(url, url));
              return delivery.call();
            });

    assertTrunkEquals("first");
    assertThat(result.standardError()).contains("a client has changed one of the refs");
    runner.assertFailure(command, 1, "refs/heads/trunk changed in both");
  }

  @Test
  void keepsARevertedSetHeadAcrossAMoveAndAnotherImport() throws Exception {
    runner.runJson("repo set-head " + name + " right");
    runner.runJson("repo set-head " + name + " trunk");
    runner.runJson("move start " + name + " --to ns-2 --wait");
    runGit(work, "tag other");
    runner.runJson(command);
    runGit(work, "checkout left");

    runner.assertFailure(command, 1, "HEAD changed in both");

    assertHeadEquals("trunk");
  }

  @Test
  void adoptionUndoesNoDeletionOrRewind() throws Exception {
    commitRandomFile(work, "second", 10);
    runner.runJson(command);
    runGit(work, "push " + url + " :left +first:trunk");

    runner.assertFailure(
        command + " --adopt --state-dir " + directory.resolve("other-state"),
        1,
        "refs/heads/left, refs/heads/trunk changed in both");

    assertTrunkEquals("first");
    assertThat(runGit(work, "ls-remote " + url)).doesNotContain("left");
  }

  @Test
  void adoptionUndoesNoDeletionThatPrecedesTheFirstImport() throws Exception {
    runner.runJson("repo create " + name + "-pushed");
    String pushedUrl = formatAuthorizedUrl(name + "-pushed");
    runScript(work, "git push %s trunk left; git push %s :left".formatted(pushedUrl, pushedUrl));

    runner.assertFailure(command + "-pushed --adopt", 1, "deleted or rewound refs/heads/left");

    assertThat(runGit(work, "ls-remote " + pushedUrl)).doesNotContain("left");
  }

  @Test
  void adoptionAcceptsRefsThatClientsHaveOnlyAdvanced() throws Exception {
    runner.runJson("repo create " + name + "-pushed");
    String push = "git push " + formatAuthorizedUrl(name + "-pushed");
    runScript(work, "%s trunk; git commit --allow-empty -m a; %s trunk".formatted(push, push));
    commitRandomFile(work, "second", 10);

    runner.runJson(command + "-pushed --adopt");

    assertReplicaMatches(name + "-pushed", work);
  }

  @Test
  void mirrorsARefThatAPushMadeEqualBetweenItsReads() throws Exception {
    commitRandomFile(work, "second", 10);
    try (ImportProxy proxy = new ImportProxy(getGatewayUrl())) {
      proxy.runBeforeResponses(
          "/" + name + ".git" + ImportRequest.PATH_SUFFIX,
          () -> runGit(work, "push " + url + " trunk"));
      runner.runJson(command + " --url " + proxy.getUrl());
    }
    commitRandomFile(work, "third", 10);

    runner.runJson(command);

    assertTrunkEquals("trunk");
  }

  @Test
  void tellsChangedRefsFromOthersAfterManyPushes() throws Exception {
    runScript(work, "seq 2000 | sed 's|.*|create refs/tags/t& HEAD|' | git update-ref --stdin");
    runGit(work, "push --tags " + url);
    runScript(
        work,
        "git push %s :left; git push %s left; git tag -d $(git tag -l 't*')".formatted(url, url));
    commitRandomFile(work, "second", 10);
    runner.runJson(command);
    assertTrunkEquals("trunk");
    runGit(work, "branch -f left trunk");
    runner.assertFailure(command, 1, "refs/heads/left changed in both");

    runScript(work, "git push %s left; git fetch --tags %s".formatted(url, url));
    runner.runJson(command);
    runGit(work, "branch -f left first");
    runner.runJson(command);

    assertReplicaMatches(name, work);
  }

  @Test
  void delayedStageCannotApplyAfterARepeat() throws Exception {
    commitRandomFile(work, "second", 10_000);
    commitRandomFile(work, "third", 10_000);
    command += "-staged --stage-size 1KiB";
    AtomicReference<Callable<HttpResponse<byte[]>>> delayedStage = new AtomicReference<>();
    // The first write starts the stages.
    try (ImportProxy proxy =
        new ImportProxy(
            getGatewayUrl(),
            Callable::call,
            delivery -> {
              delayedStage.set(delivery);
              throw new IOException("the request is delayed");
            })) {
      assertThat(runner.runCommand(command + " --url " + proxy.getUrl()).exitStatus()).isOne();
    }
    runner.runJson(command);

    delayedStage.get().call();

    assertReplicaMatches(name + "-staged", work);
  }

  @Test
  void leavesAGatewayThatCannotReachTheRepository() throws Exception {
    commitRandomFile(work, "second", 10);
    try (ImportProxy proxy = new ImportProxy(getGatewayUrl())) {
      proxy.refuseRequests("/" + name + ".git/mover-import");

      runner.runJson(command + " --url " + proxy.getUrl() + "," + getGatewayUrl());
    }

    assertTrunkEquals("trunk");
  }

  @Test
  void keepsASetHeadThatPrecedesTheFirstImport() throws Exception {
    runner.runJson("repo create " + name + "-empty");
    runner.runJson("repo set-head " + name + "-empty right");

    runner.assertFailure(command + "-empty", 1, "HEAD changed in both");
  }

  @Test
  void delayedWriteCannotApplyAfterARepeat() throws Exception {
    commitRandomFile(work, "second", 10);
    Callable<HttpResponse<byte[]>> delayedWrite = importWithoutDelivery();
    runGit(work, "reset --hard first");
    runner.runJson(command + " --finalize");

    HttpResponse<byte[]> response = delayedWrite.call();

    assertTrunkEquals("first");
    assertThat(response.statusCode()).isEqualTo(409);
  }

  @Test
  void repeatsAWriteThatNeverArrivedDespiteOtherPushes() throws Exception {
    commitRandomFile(work, "second", 10);
    Callable<HttpResponse<byte[]>> delayedWrite = importWithoutDelivery();
    runGit(work, "push " + url + " first:refs/heads/other");

    runner.runJson(command);
    assertTrunkEquals("trunk");
    runGit(work, "push --force " + url + " first:refs/heads/trunk");
    delayedWrite.call();

    assertTrunkEquals("first");
  }

  @Test
  void reportsAConflictAfterAnUnacknowledgedRejection() throws Exception {
    runScript(work, "git clone . ../client; git commit --allow-empty -m second");
    Path client = directory.resolve("client");
    commitRandomFile(client, "accepted", 10);

    importWithoutResponse(() -> runGit(client, "push " + url + " trunk"));

    runner.assertFailure(command + " --finalize", 1, "refs/heads/trunk changed in both");
  }

  @Test
  void distrustsItsBaselineAfterAWriteByAnotherImporter() throws Exception {
    commitRandomFile(work, "second", 10);
    runner.runJson(command + " --adopt --state-dir " + directory.resolve("other-state"));
    runGit(work, "push --force " + url + " first:refs/heads/trunk");

    runner.assertFailure(command, 1, "already exists with different refs");
    assertTrunkEquals("first");
  }

  @Test
  void finalStepIncludesARepositoryThatIsCreatedDuringIt() throws Exception {
    createRepository("root/early");
    command = "repo import %s/root --name %s-batch --finalize".formatted(directory, name);

    CommandRunner.Result result =
        importThroughProxy(
            delivery -> {
              createRepository("root/late");
              return delivery.call();
            });

    assertThat(result.exitStatus()).isZero();
    assertThat(directory.resolve("root/late/.git/mover-import/moved")).exists();
    assertReplicaMatches(name + "-batch/late", directory.resolve("root/late"));
  }

  private void importWithoutResponse(Callable<?> precedingAction) throws Exception {
    CommandRunner.Result result =
        importThroughProxy(
            delivery -> {
              precedingAction.call();
              delivery.call();
              throw new IOException("the response is dropped");
            });
    assertThat(result.exitStatus()).isOne();
  }

  private Callable<HttpResponse<byte[]>> importWithoutDelivery() throws Exception {
    AtomicReference<Callable<HttpResponse<byte[]>>> delayedWrite = new AtomicReference<>();
    CommandRunner.Result result =
        importThroughProxy(
            delivery -> {
              delayedWrite.set(delivery);
              throw new IOException("the request is delayed");
            });
    assertThat(result.exitStatus()).isOne();
    return delayedWrite.get();
  }

  private CommandRunner.Result importThroughProxy(ImportProxy.Interceptor interceptor)
      throws Exception {
    try (ImportProxy proxy = new ImportProxy(getGatewayUrl(), interceptor)) {
      return runner.runCommand(command + " --url " + proxy.getUrl());
    }
  }

  private void assertTrunkEquals(String revision) throws Exception {
    assertThat(runGit(work, "ls-remote " + url + " refs/heads/trunk"))
        .startsWith(runGit(work, "rev-parse " + revision).strip());
  }

  private void assertHeadEquals(String branch) throws Exception {
    assertThat(runGit(work, "ls-remote --symref " + url + " HEAD"))
        .startsWith("ref: refs/heads/" + branch + "\t");
  }
}
