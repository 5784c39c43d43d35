package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Repeats, follows and finalizes the import of a source that keeps receiving pushes. */
final class LiveImportTest extends ImportTestBase {
  @Test
  void repeatSendsOnlyUpdatesRewindsDeletionsAndHead() throws Exception {
    Path work = createRepository("work");
    commitRandomFile(work, "large", 300_000);
    runScript(work, "git branch rewound; git branch swapped; git tag deleted");
    String command = "repo import " + work + " --name live/incremental";
    runner.runJson(command);
    runScript(
        work,
        """
        git branch -f rewound HEAD~; git branch -m swapped swapped/below; git tag -d deleted
        git checkout -b next; git commit --allow-empty -m next; git branch -D trunk
        """);

    assertThat(runner.runJson(command).at("/0/sentBytes").asLong()).isBetween(1L, 2_000L);
    assertReplicaMatches("live/incremental", work);

    runGit(work, "update-ref -d refs/heads/next");
    runner.runJson(command);
    assertReplicaMatches("live/incremental", work);
    assertThat(runner.runJson(command).at("/0/status").asText()).isEqualTo("UNCHANGED");

    Files.writeString(work.resolve(".git/refs/heads/rewound"), "");
    assertThat(runner.runCommand(command).standardError()).contains("is corrupt in the source");
    assertThat(runGit(getReplicaPath("live/incremental"), "branch")).contains("rewound");
  }

  @Test
  void repeatKeepsAPushToMoverAndRefusesAConflict() throws Exception {
    Path work = createRepository("work");
    runScript(work, "git branch deleted; git clone . ../client");
    String command = "repo import " + work + " --name live/conflict";
    runner.runJson(command);
    Path client = directory.resolve("client");
    commitRandomFile(client, "accepted", 10);
    runGit(client, "push " + formatAuthorizedUrl("live/conflict") + " trunk :deleted");
    runGit(work, "tag later");

    assertThat(runner.runJson(command).at("/0/warnings/0").asText())
        .isEqualTo("changed in mover and kept: refs/heads/deleted, refs/heads/trunk");
    commitRandomFile(work, "conflicting", 10);
    runner.assertFailure(command + " --finalize", 1, "refs/heads/trunk changed in both");

    Path replica = getReplicaPath("live/conflict");
    assertThat(runGit(replica, "rev-parse trunk")).isEqualTo(runGit(client, "rev-parse trunk"));
    assertThat(runGit(replica, "for-each-ref")).contains("later").doesNotContain("deleted");
    commitRandomFile(work, "still-writable", 10);
  }

  @Test
  void adoptsADestinationWithoutABaselineOnlyByFastForward() throws Exception {
    Path work = createRepository("work");
    String command = "repo import " + work + " --name live/adopted --state-dir " + directory;
    runner.runJson(command + "/first");
    commitRandomFile(work, "second", 10);

    runner.assertFailure(command + "/second", 1, "--adopt");
    runner.runJson(command + "/second --adopt");
    assertReplicaMatches("live/adopted", work);
    runGit(work, "commit --amend -m rewritten");
    runner.assertFailure(command + "/third --adopt", 1, "does not contain its value");
  }

  @Test
  void finalStepImportsATransactionThatHasPassedTheFence() throws Exception {
    Path source = createServedRepository("reference-transaction");
    CompletableFuture<String> push = startSuspendedPush();
    String command = "repo import " + source + " --name live/in-flight --finalize";
    var finalStep =
        CompletableFuture.supplyAsync(
            () -> runner.runCommand(command + " --public-url https://git.example.invalid"),
            Thread::startVirtualThread);
    waitForFile("source.git/mover-import/block.*");
    assertThat(runPush("HEAD:refs/heads/other")).contains("briefly read-only", "status=1");

    Files.createFile(directory.resolve("resume"));

    assertThat(push.get()).contains("status=0");
    assertThat(finalStep.get().standardOutput()).contains("FINALIZED");
    assertThat(runGit(source, "log trunk")).contains("pushed");
    assertReplicaMatches("live/in-flight", source);
    assertThat(runPush("HEAD:refs/heads/other"))
        .contains("moved to https://git.example.invalid/live/in-flight.git", "status=1");
    assertThat(runner.runJson(command).at("/0/status").asText()).isEqualTo("FINALIZED");
    assertThat(runner.runCommand(command.replace("in-flight", "again")).standardError())
        .contains("has already moved");
  }

  @Test
  void finalizedSourceRefusesAPushThatRunsNoHooks() throws Exception {
    Path source = createServedRepository("unused");
    runner.runJson("repo import " + source + " --name live/no-hooks --finalize");

    for (String refspec : List.of("trunk", "trunk:refs/new/below")) {
      assertThat(
              runPush(refspec + " --receive-pack='git -c core.hooksPath=/dev/null receive-pack'"))
          .contains("status=1");
    }
    assertReplicaMatches("live/no-hooks", source);
    runGit(directory, "clone --no-local source.git fetched");
  }

  @Test
  void repeatedFinalStepProtectsTheRefsAndReportsAWriteThatRanNoHooks() throws Exception {
    Path source = createServedRepository("unused");
    String command = "repo import " + source + " --name live/unprotected --finalize";
    runner.runJson(command);
    runner.runJson(command + " --state-dir " + directory.resolve("empty"));
    // This is the state after a kill between the commit point and the protection.
    runScript(source, "chmod -R a+w refs; git -c core.hooksPath=/dev/null tag late trunk");

    assertThat(
            runner
                .runCommand(command + " --state-dir " + directory.resolve("empty"))
                .standardError())
        .contains("has no current baseline");
    assertThat(runner.runCommand(command).standardError()).contains("a writer bypasses its hooks");

    assertReplicaMatches("live/unprotected", source);
    assertThat(runScript(source, "find refs -type d -perm /222")).isEmpty();
    assertThat(runner.runJson(command).at("/0/status").asText()).isEqualTo("FINALIZED");
  }

  @Test
  void finalStepRefusesAPushThatHasPassedPreReceive() throws Exception {
    Path source = createServedRepository("pre-receive");
    CompletableFuture<String> push = startSuspendedPush();

    runner.runJson("repo import " + source + " --name live/late --finalize");
    Files.createFile(directory.resolve("resume"));

    assertThat(push.get()).contains("has moved to").doesNotContain("status=0");
    assertReplicaMatches("live/late", source);
  }

  @Test
  void expiredBlockAdmitsPushesAndCannotBeCommitted() throws Exception {
    Path source = createServedRepository("unused");
    Path lockFile = Files.createFile(source.resolve("refs/heads/stale.lock"));
    String command = "repo import " + source + " --name live/expired --finalize";
    assertThat(runner.runCommand(command + " --block-timeout 10ms").standardError())
        .contains("stale.lock was held");
    Path expiredBlock = Files.createFile(source.resolve("mover-import/block.killed.1"));
    assertThat(runPush("trunk")).contains("status=0");
    assertThat(expiredBlock).doesNotExist();

    var finalStep =
        CompletableFuture.supplyAsync(() -> runner.runCommand(command), Thread::startVirtualThread);
    waitForFile("source.git/mover-import/block.*");
    runScript(source, "rm mover-import/block.*");
    Files.delete(lockFile);

    assertThat(finalStep.get().standardError()).contains("the write block expired");
    assertThat(runPush("HEAD:refs/heads/other")).contains("status=0");
    runner.runJson(command);
    assertReplicaMatches("live/expired", source);
  }

  @Test
  void sharedHooksKeepWorkingForOtherRepositories() throws Exception {
    createRepository("work");
    runScript(
        directory,
        """
        mkdir shared
        printf '#!/bin/sh\\n. "$(dirname "$0")/policy"\\n' >shared/dispatch
        echo 'echo "ran $(basename "$0")"; ! grep forbidden' >shared/policy
        chmod +x shared/dispatch; ln -s dispatch shared/pre-receive
        for name in source other; do git clone --bare -c core.hooksPath=../shared work $name.git; done
        """);
    addFenceLine("shared/dispatch");

    runner.runJson("repo import " + directory + "/source.git --name live/shared --finalize");

    assertThat(runPush("HEAD:refs/heads/allowed")).contains("has moved to", "status=1");
    String push = "git -C work push ../other.git HEAD:refs/heads/";
    assertThat(runScript(directory, push + "allowed")).contains("ran pre-receive");
    assertThat(runScript(directory, "! " + push + "forbidden")).contains("hook declined");
  }

  @Test
  void sharedHooksKeepTheirParentDirectoryAndTheLinksToThem() throws Exception {
    createRepository("work");
    runScript(
        directory,
        """
        mkdir shared linked
        printf '#!/bin/sh\\n. "$(dirname "$0")/../policy"\\n' >shared/pre-receive
        echo '. "$(dirname "$0")/added-later"' >policy
        chmod +x shared/pre-receive; ln -s pre-receive shared/update; ln -s ../shared/pre-receive linked
        for name in source other; do git clone --bare -c core.hooksPath=../shared work $name.git; done
        git clone --bare -c core.hooksPath=../linked work linking.git
        """);
    addFenceLine("shared/pre-receive");

    runner.runJson("repo import " + directory + "/source.git --name live/linked --finalize");

    runScript(
        directory,
        "echo 'echo \"ran $(basename $0)\"' | tee shared/added-later linked/added-later");
    assertThat(runGit(directory, "-C work push ../other.git HEAD:refs/heads/new"))
        .contains("ran pre-receive", "ran update");
    assertThat(runGit(directory, "-C work push ../linking.git HEAD:refs/heads/new"))
        .contains("ran pre-receive");
  }

  @Test
  void sharedHooksStillFindTheirChains() throws Exception {
    createRepository("work");
    runScript(
        directory,
        """
        mkdir -p shared/pre-receive.d shared/reference-transaction.d
        for name in pre-receive reference-transaction; do
          printf '#!/bin/bash -eu\\nfor hook in $(find "$0.d" -type f); do $hook; done\\n' >shared/$name
          printf '#!/bin/sh\\necho ran %s >&2; ! grep forbidden\\n' $name >shared/$name.d/policy
        done
        for name in source other second; do git clone --bare work $name.git; git -C $name.git config core.hooksPath ../shared; done
        chmod -R +x shared; mv shared/pre-receive dispatch; ln -s ../dispatch shared/pre-receive
        """);
    String command = "repo import %s/%s.git --name live/chained-%2$s --finalize";
    runner.assertFailure(command.formatted(directory, "source"), 1, "reference-transaction does");
    addFenceLine("shared/reference-transaction");
    runner.assertFailure(command.formatted(directory, "source"), 1, "pre-receive does not run");
    addFenceLine("dispatch");
    String listHooks = "ls -ilR --full-time shared/[pr]*";
    String existingHooks = runScript(directory, listHooks);

    runner.runJson(command.formatted(directory, "source"));
    runner.runJson(command.formatted(directory, "second"));

    assertThat(runScript(directory, listHooks)).isEqualTo(existingHooks);
    assertThat(runPush("HEAD:refs/heads/allowed")).contains("has moved to", "status=1");
    String push = "git -C work push ../other.git HEAD:refs/heads/";
    assertThat(runScript(directory, push + "allowed"))
        .containsOnlyOnce("ran pre-receive")
        .contains("ran reference-transaction");
    assertThat(runScript(directory, "! " + push + "forbidden")).contains("hook declined");
  }

  @Test
  void documentedCommandRestoresTheModesOfASharedSource() throws Exception {
    runScript(
        createRepository("work"),
        "git init --bare --shared=group ../source.git; git push ../source.git trunk");
    Path source = directory.resolve("source.git");
    String listModes =
        "find . refs -maxdepth 2 -type d ! -path './mover-import*' ! -path './hooks*' -printf '%m %p\\n' | sort";
    String expectedModes = runScript(source, listModes);
    runner.runJson("repo import " + source + " --name live/undone --finalize");

    runScript(
        source,
        "set +e; %s; true"
            .formatted(
                Files.readAllLines(Path.of("../docs/migration.md")).stream()
                    .filter(line -> line.startsWith("rm mover-import/moved"))
                    .findFirst()
                    .orElseThrow()));

    assertThat(runScript(source, listModes)).isEqualTo(expectedModes);
    assertThat(runPush("HEAD:refs/heads/other")).contains("status=0");
  }

  @Test
  void finalizedSourceRestoresImportsThatMoverHasLost() throws Exception {
    Path work = createRepository("work");
    runScript(work, "git clone --bare . ../older.git; git commit --allow-empty -m last");
    String command = "repo import " + work + " --name live/lost";
    runner.runJson(command + " --finalize");
    // A recovery from an old copy leaves earlier refs and another import record.
    runGit(directory, "-C older.git push --force " + formatAuthorizedUrl("live/lost") + " trunk");
    runGit(directory, "-C older.git tag other");
    runner.runJson("repo import " + directory + "/older.git --name live/lost --adopt");
    runGit(work, "push " + formatAuthorizedUrl("live/lost") + " :other");

    runner.assertFailure(command + " --finalize", 1, "--adopt");
    runner.assertFailure(command + " --adopt", 1, "the changes are now imported");

    assertReplicaMatches("live/lost", work);
    runner.runJson(command + " --finalize");
  }

  @Test
  void finalizedSourceRefusesAChangeOfHeadThatRunsNoHooks() throws Exception {
    Path source = createServedRepository("unused");
    runGit(source, "branch packed trunk; git pack-refs --all");
    String command = "repo import " + source + " --name live/head --finalize";
    runner.runJson(command);
    runner.runJson(command);

    // The rename is the last step of the deletion of a packed ref.
    runScript(
        source,
        """
        [ $(id -u) != 0 ] || prefix='setpriv --bounding-set -dac_override --inh-caps -dac_override'
        $prefix touch mover-import/writable
        $prefix git -c core.hooksPath=/dev/null symbolic-ref HEAD refs/heads/late || true
        grep -v heads/packed packed-refs >../next; $prefix mv -f ../next packed-refs || true
        """);

    assertReplicaMatches("live/head", source);
  }

  @Test
  void writeByRootThatRunsNoHooksIsImportedAndReported() throws Exception {
    assumeTrue(runScript(directory, "id -u").strip().equals("0"), "the test needs root");
    Path source = createServedRepository("unused");
    runner.runJson("repo import " + source + " --name live/root --finalize");

    runScript(source, "git -c core.hooksPath=/dev/null tag late trunk");

    CommandRunner.Result result = runner.runCommand("repo import " + source + " --name live/root");
    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.standardError()).contains("a writer bypasses its hooks");
    assertReplicaMatches("live/root", source);
  }

  @Test
  void finalizesASourceTogetherWithItsLinkedWorkTree() throws Exception {
    Path primary = createRepository("root/primary");
    runGit(primary, "worktree add ../linked");
    String command = "repo import " + directory + "/root --name trees --finalize --concurrency 1";

    runner.runJson(command);

    assertThat(runner.runJson(command).findValuesAsText("status"))
        .containsExactly("FINALIZED", "FINALIZED");
    assertReplicaMatches("trees/primary", primary);
    assertReplicaMatches("trees/linked", directory.resolve("root/linked"));
    assertThat(primary.resolve(".git/mover-import/moved")).content().contains("trees/primary.git");
  }

  @Test
  void repeatKeepsARefThatWasChangedInMoverAndChangedBack() throws Exception {
    Path work = createRepository("work");
    runGit(work, "tag first");
    String command = "repo import " + work + " --name live/reverted";
    runner.runJson(command);
    String url = formatAuthorizedUrl("live/reverted");
    commitRandomFile(work, "second", 10);
    runScript(work, "git push %s trunk; git push --force %s first:trunk".formatted(url, url));

    runner.assertFailure(command, 1, "refs/heads/trunk changed in both");

    assertThat(runGit(work, "ls-remote " + url + " trunk"))
        .startsWith(runGit(work, "rev-parse first").strip());
    runGit(work, "push " + url + " trunk");
    runner.runJson(command);
    commitRandomFile(work, "third", 10);
    runner.runJson(command);
    assertReplicaMatches("live/reverted", work);
  }

  @Test
  void followImportsChangesAndNewRepositoriesUntilAllAreFinalized() throws Exception {
    Path first = createRepository("followed/first");
    String command =
        "repo import "
            + directory.resolve("followed")
            + " --name followed --state-dir "
            + directory.resolve("state");
    var follower =
        CompletableFuture.supplyAsync(
            () -> runner.runCommand(command + " --follow --interval 20ms"),
            Thread::startVirtualThread);
    waitForFile("state/*.json");
    commitRandomFile(first, "later", 10);
    Path second = Files.move(createRepository("second"), directory.resolve("followed/second"));

    for (Path source : List.of(first, second)) {
      waitUntil(
          "git ls-remote %s | grep $(git -C %s rev-parse HEAD)"
              .formatted(formatAuthorizedUrl("followed/" + source.getFileName()), source));
    }
    runner.runJson(command + " --finalize");

    assertThat(follower.get().exitStatus()).isZero();
  }

  @Test
  void followMirrorsTheReversalOfAChangeThatItsFirstRoundImported() throws Exception {
    createRepository("root/first");
    Path second = createRepository("root/second");
    String command =
        "repo import %s/root --name reverted --state-dir %s/state".formatted(directory, directory);
    String listRefs = "git ls-remote " + formatAuthorizedUrl("reverted/second");
    try (ImportProxy proxy =
        new ImportProxy(
            getGatewayUrl(),
            // The first write follows the start of the round, and the second the read of the tag.
            delivery -> {
              runGit(second, "tag temporary");
              return delivery.call();
            },
            delivery -> {
              runScript(second, "git tag -d temporary; touch ../../reverted");
              return delivery.call();
            })) {
      var follower =
          CompletableFuture.supplyAsync(
              () ->
                  runner.runCommand(
                      command
                          + " --follow --interval 20ms --concurrency 1 --url "
                          + proxy.getUrl()),
              Thread::startVirtualThread);
      waitForFile("reverted");

      waitUntil("refs=$(%s) && [[ $refs = *trunk* && $refs != *temporary* ]]".formatted(listRefs));

      runner.runJson(command + " --finalize");
      assertThat(follower.get().exitStatus()).isZero();
    }
  }

  /** Creates source.git, whose hook waits for the file "resume", and a client one commit ahead. */
  private Path createServedRepository(String hookName) throws Exception {
    Path work = createRepository("work");
    runGit(directory, "clone --bare work source.git");
    commitRandomFile(work, "pushed", 10);
    Path source = directory.resolve("source.git");
    Files.writeString(
        Files.createDirectories(source.resolve("hooks")).resolve(hookName),
        """
        #!/bin/sh
        [ "${1:-prepared}" = prepared ] || exit 0
        touch ../suspended
        timeout 120 sh -c 'until [ -e ../resume ]; do sleep 0.02; done'
        """);
    runScript(source, "chmod +x hooks/" + hookName);
    addFenceLine("source.git/hooks/" + hookName);
    return source;
  }

  /** Edits {@code hookPath} as the documentation tells the operator. */
  private void addFenceLine(String hookPath) throws Exception {
    String line =
        Files.readAllLines(Path.of("../docs/migration.md")).stream()
            .filter(text -> text.contains("mover-import/fence;"))
            .findFirst()
            .orElseThrow();
    Path hook = directory.resolve(hookPath);
    List<String> lines = new ArrayList<>(Files.readAllLines(hook));
    lines.add(1, line);
    Files.write(hook, lines);
  }

  private CompletableFuture<String> startSuspendedPush() throws Exception {
    CompletableFuture<String> push = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            push.complete(runPush("trunk"));
          } catch (Exception e) {
            push.completeExceptionally(e);
          }
        });
    waitForFile("suspended");
    return push;
  }

  private String runPush(String refspec) throws Exception {
    return runScript(
        directory, "set +e; git -C work push ../source.git " + refspec + "; echo status=$?");
  }

  private void waitForFile(String pattern) throws Exception {
    waitUntil("ls " + pattern);
  }

  private void waitUntil(String condition) throws Exception {
    runScript(
        directory,
        "until { " + condition + "; } &>/dev/null; do ((SECONDS < 60)); sleep 0.02; done");
  }
}
