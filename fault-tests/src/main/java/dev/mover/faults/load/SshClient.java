package dev.mover.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import dev.mover.bench.client.GitCommand;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Outcome;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stock git over SSH, in both protocol versions. It fetches every ref, pushes one of its own, and
 * replaces its key from time to time. One thread uses it.
 */
final class SshClient {
  private static final String REF = "refs/heads/ssh";
  private static final String TRACKING_PREFIX = "refs/remotes/origin/";
  private static final int STEPS_PER_KEY = 8;

  /** Some pushes exceed a multiplexed call. */
  private static final int MAX_BLOB_BYTES = 128 << 10;

  /** Covers the difference between the history's clock and a file's time. */
  private static final long CLOCK_MARGIN_MICROS = 2_000_000;

  private record Key(String id, String subject, Path file) {}

  private final ClientContext context;
  private final Resource resource;
  private final Map<String, URI> urlsByGatewayId;
  private final Path directory;
  private final GitCommand git;
  private @Nullable Key key;
  private String knownId = Operation.ABSENT_REF;
  private boolean isStale = true;

  SshClient(
      ClientContext context, Resource resource, Map<String, URI> urlsByGatewayId, Path directory)
      throws IOException {
    this.context = context;
    this.resource = resource;
    this.urlsByGatewayId = urlsByGatewayId;
    this.directory = Files.createDirectories(directory);
    git = context.selectGateway().stockGit();
    git.run(directory, "init", "--quiet");
    // The hook runs between the advertisement and the push, each of which may be held.
    Path hook = Files.createDirectories(directory.resolve(".git/hooks")).resolve("pre-push");
    Files.writeString(hook, "#!/bin/sh\n: > push-start\n");
    Files.setPosixFilePermissions(hook, PosixFilePermissions.fromString("rwx------"));
  }

  void runStep() throws IOException {
    if (key == null) {
      key = addKey();
    } else if (context.random().nextInt(STEPS_PER_KEY) == 0) {
      Key removed = key;
      key = null;
      removeKey(removed);
      return;
    }
    if (isStale || context.random().nextBoolean()) {
      fetchRefs(key, context.selectGateway());
    }
    pushCommit(key, context.selectGateway());
  }

  private Key addKey() throws IOException {
    String subject = "user-" + UUID.randomUUID();
    Path file = directory.resolve(".git").resolve(subject);
    ProcessBuilder generator =
        new ProcessBuilder("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", file.toString());
    if (generator.start().onExit().join().exitValue() != 0) {
      throw new IllegalStateException("ssh-keygen cannot write " + file);
    }
    String publicKey = Files.readString(file.resolveSibling(subject + ".pub"));
    JsonNode added =
        context.postRequest(
            "/ssh-keys",
            Map.of(
                "publicKey",
                publicKey,
                "subject",
                subject,
                "scope",
                "write",
                "resource",
                resource.name()));
    return new Key(added.path("id").asText(), subject, file);
  }

  private void removeKey(Key removed) throws IOException {
    Gateway gateway = context.selectGateway();
    new ClientContext(List.of(gateway), context.history(), context.random())
        .postRequest(
            resource.getHistoryKey(),
            "/ssh-keys/remove",
            Map.of("key", removed.id()),
            _ -> new Operation.SshKeyRemoval(removed.id()));
    fetchRefs(removed, gateway);
  }

  private void fetchRefs(Key user, Gateway gateway) throws IOException {
    long startMicros = context.history().getTimeMicros();
    String refspec = "+refs/*:" + TRACKING_PREFIX + "*";
    try {
      runRemoteCommand(user, gateway, "", List.of("fetch", "--prune", "--no-tags"), refspec);
    } catch (IOException e) {
      Outcome outcome = RepositoryClient.classifyFetchFailure(e);
      recordCall(startMicros, gateway, new Operation.Fetch(knownId), outcome, e.toString());
      throw e;
    }
    Map<String, String> refs = new HashMap<>();
    Splitter.on('\n')
        .omitEmptyStrings()
        .withKeyValueSeparator(' ')
        .split(git.run(directory, "for-each-ref", "--format=%(refname) %(objectname)"))
        .forEach((name, id) -> refs.put(name.replace(TRACKING_PREFIX, "refs/"), id));
    recordCall(startMicros, gateway, new Operation.RefRead(refs), Outcome.OK, "");
    knownId = refs.getOrDefault(REF, Operation.ABSENT_REF);
    isStale = false;
  }

  private void pushCommit(Key user, Gateway gateway) throws IOException {
    String commitId = createCommit();
    Operation write = new Operation.RefWrite(REF, knownId, commitId, false, Map.of());
    Path marker = directory.resolve("push-start");
    Files.deleteIfExists(marker);
    long startMicros = context.history().getTimeMicros();
    isStale = true;
    IOException failure = null;
    try {
      List<String> command = List.of("push", "--force-with-lease=" + REF + ":" + knownId);
      runRemoteCommand(user, gateway, commitId, command, commitId + ":" + REF);
    } catch (IOException e) {
      if (!Files.exists(marker)) {
        throw e;
      }
      failure = e;
    }
    long hookMicros = Files.getLastModifiedTime(marker).to(TimeUnit.MICROSECONDS);
    recordCall(
        Math.clamp(
            hookMicros - CLOCK_MARGIN_MICROS, startMicros, context.history().getTimeMicros()),
        gateway,
        write,
        failure == null ? Outcome.OK : classifyPushFailure(failure.toString()),
        Objects.toString(failure, ""));
    if (failure != null) {
      throw failure;
    }
    knownId = commitId;
    isStale = false;
  }

  private static Outcome classifyPushFailure(String output) {
    return output.contains("rejected]")
        ? RepositoryClient.classifyRejection(output)
        : Outcome.UNKNOWN;
  }

  private String createCommit() throws IOException {
    byte[] content = new byte[1 + context.random().nextInt(MAX_BLOB_BYTES)];
    context.random().nextBytes(content);
    Files.write(directory.resolve("data"), content);
    git.run(directory, "add", "data");
    String treeId = git.run(directory, "write-tree");
    String message = UUID.randomUUID().toString();
    return knownId.equals(Operation.ABSENT_REF)
        ? git.run(directory, "commit-tree", treeId, "-m", message)
        : git.run(directory, "commit-tree", treeId, "-m", message, "-p", knownId);
  }

  private void runRemoteCommand(
      Key user, Gateway gateway, String pushedId, List<String> command, String refspec)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-c",
                "protocol.version=" + context.selectItem(List.of(0, 2)),
                "-c",
                "core.sshCommand=ssh -F none -o BatchMode=yes -o IdentitiesOnly=yes -o ConnectTimeout=180 -o StrictHostKeyChecking=accept-new -o HostKeyAlias=mover -o UserKnownHostsFile=.git/known_hosts -i .git/"
                    + user.file().getFileName()));
    arguments.addAll(command);
    arguments.add(urlsByGatewayId.get(gateway.id()) + "/" + resource.name() + ".git");
    arguments.add(refspec);
    Operation use = new Operation.SshKeyUse(user.id(), user.subject(), pushedId);
    long startMicros = context.history().getTimeMicros();
    try {
      git.run(directory, arguments.toArray(String[]::new));
    } catch (IOException e) {
      boolean isRefused =
          e.toString().contains("Permission denied")
              || e.toString().contains("is revoked")
              || e.toString().contains("Host key verification failed");
      recordCall(
          startMicros, gateway, use, isRefused ? Outcome.REFUSED : Outcome.UNKNOWN, e.toString());
      throw e;
    }
    recordCall(startMicros, gateway, use, Outcome.OK, "");
  }

  private void recordCall(
      long startMicros, Gateway gateway, Operation operation, Outcome outcome, String detail) {
    context
        .history()
        .recordCall(
            startMicros, resource.getHistoryKey(), gateway.id(), operation, outcome, detail);
  }
}
