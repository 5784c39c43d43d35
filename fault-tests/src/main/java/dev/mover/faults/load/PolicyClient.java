package dev.mover.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import dev.mover.bench.client.GitCommand;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Operation.Rule;
import dev.mover.faults.history.Outcome;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jgit.api.Git;
import org.eclipse.jgit.api.errors.GitAPIException;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.lib.TreeFormatter;
import org.eclipse.jgit.storage.file.FileRepositoryBuilder;
import org.eclipse.jgit.transport.PushResult;
import org.eclipse.jgit.transport.RemoteRefUpdate;
import org.eclipse.jgit.transport.UsernamePasswordCredentialsProvider;

/**
 * Changes one repository's policy, and probes it as a user with stock git and JGit. One thread
 * calls {@link #writePolicy}, and another {@link #probePolicy}.
 */
final class PolicyClient implements Closeable {
  private static final String SUBJECT = "prober";
  private static final String PROTECTED_REF = "refs/heads/protected";
  private static final String HIDDEN_PREFIX = "refs/pull/";

  /** A protected pattern that no ref matches makes each policy unique. */
  private static final String GENERATION_PREFIX = "refs/generation/";

  private static final int MAX_BLOB_BYTES = 4096;
  private static final int RECENT_ENTRY_COUNT = 30;
  private static final int TIMEOUT_SECONDS = 180;
  private static final Pattern POLICY_REFUSAL =
      Pattern.compile("is protected|is hidden|size limit is|is read-only");

  private final ClientContext context;
  private final ClientContext writerContext;
  private final Resource resource;
  private final String token;
  private final Git local;
  private final Set<Rule> appliedRules = EnumSet.noneOf(Rule.class);
  private long generation;

  PolicyClient(ClientContext context, Resource resource, String token, Path directory)
      throws IOException {
    this.context = context;
    this.writerContext = context.forkContext();
    this.resource = resource;
    this.token = token;
    Repository repository = new FileRepositoryBuilder().setGitDir(directory.toFile()).build();
    repository.create(/* bare= */ true);
    // JGit has no setting for a CA. Stock git verifies the gateway's certificate.
    repository.getConfig().setBoolean("http", null, "sslVerify", false);
    local = new Git(repository);
  }

  static String createToken(ClientContext context, String prefix) throws IOException {
    return context
        .selectGateway()
        .api()
        .post("/tokens", Map.of("scope", "write", "resource", prefix + "/*", "subject", SUBJECT))
        .path("token")
        .asText();
  }

  Resource getResource() {
    return resource;
  }

  void writePolicy() throws IOException {
    Set<Rule> rules =
        Arrays.stream(Rule.values())
            .filter(rule -> writerContext.random().nextInt(rule == Rule.READ_ONLY ? 6 : 2) == 0)
            .collect(Collectors.toSet());
    Operation write = new Operation.PolicyWrite(++generation, rules);
    String marker = GENERATION_PREFIX + generation;
    writerContext.postRequest(
        resource.getHistoryKey(),
        "/repositories/policy",
        Map.of(
            "name",
            resource.name(),
            "clear",
            true,
            "protect",
            rules.contains(Rule.PROTECTED_REF) ? List.of(marker, PROTECTED_REF) : List.of(marker),
            "hide",
            rules.contains(Rule.HIDDEN_REF) ? List.of(HIDDEN_PREFIX + "*") : List.of(),
            "maxBlobBytes",
            rules.contains(Rule.BLOB_LIMIT) ? MAX_BLOB_BYTES : 0,
            "readOnly",
            rules.contains(Rule.READ_ONLY)),
        _ -> write);
  }

  void probePolicy() throws IOException {
    readPolicy();
    Rule rule = context.selectItem(List.of(Rule.values()));
    boolean usesJgit = context.random().nextBoolean();
    if (rule == Rule.HIDDEN_REF && appliedRules.contains(rule) && context.random().nextBoolean()) {
      listHiddenRefs(usesJgit);
    } else {
      pushRootCommit(rule, usesJgit);
    }
    readPolicy();
    ReflogReads.readNewestEntries(context, resource, RECENT_ENTRY_COUNT);
  }

  void readFinalState() throws IOException {
    readPolicy();
    ReflogReads.readNewestEntries(context, resource, Integer.MAX_VALUE);
  }

  @Override
  public void close() {
    local.getRepository().close();
  }

  private void readPolicy() throws IOException {
    Gateway gateway = context.selectGateway();
    long startMicros = context.history().getTimeMicros();
    JsonNode policy = gateway.api().get("/repositories/policy", Map.of("name", resource.name()));
    JsonNode patterns = policy.path("protectedRefs");
    Map<Rule, Boolean> isSet =
        Map.of(
            Rule.PROTECTED_REF, patterns.size() > 1,
            Rule.HIDDEN_REF, !policy.path("hiddenRefs").isEmpty(),
            Rule.BLOB_LIMIT, policy.hasNonNull("maxBlobBytes"),
            Rule.READ_ONLY, policy.path("readOnly").asBoolean());
    Operation read =
        new Operation.PolicyRead(
            patterns.isEmpty()
                ? 0
                : Long.parseLong(patterns.get(0).asText().substring(GENERATION_PREFIX.length())),
            Maps.filterValues(isSet, Boolean::booleanValue).keySet());
    context
        .history()
        .recordCall(startMicros, resource.getHistoryKey(), gateway.id(), read, Outcome.OK, "");
  }

  private void listHiddenRefs(boolean usesJgit) throws IOException {
    Gateway gateway = context.selectGateway();
    String url = gateway.stockGit().getRepositoryUrl(resource.name());
    long startMicros = context.history().getTimeMicros();
    String listing;
    try {
      listing =
          usesJgit
              ? local
                  .lsRemote()
                  .setRemote(url)
                  .setCredentialsProvider(createCredentials())
                  .setTimeout(TIMEOUT_SECONDS)
                  .call()
                  .toString()
              : runStockGit(url, "ls-remote", url);
    } catch (GitAPIException e) {
      throw new IOException(e);
    }
    Operation probe =
        new Operation.PolicyProbe(Set.of(Rule.HIDDEN_REF), getProgram(usesJgit), SUBJECT, "", "");
    Outcome outcome = listing.contains(HIDDEN_PREFIX) ? Outcome.OK : Outcome.REFUSED;
    context
        .history()
        .recordCall(startMicros, resource.getHistoryKey(), gateway.id(), probe, outcome, "");
  }

  /** Sends a push that {@code rule} would refuse. A root commit rewinds any existing ref. */
  private void pushRootCommit(Rule rule, boolean usesJgit) throws IOException {
    String commitId =
        createRootCommit(rule == Rule.BLOB_LIMIT ? MAX_BLOB_BYTES + 1 : MAX_BLOB_BYTES);
    String ref =
        switch (rule) {
          case PROTECTED_REF -> PROTECTED_REF;
          case HIDDEN_REF -> HIDDEN_PREFIX + commitId;
          case BLOB_LIMIT, READ_ONLY -> "refs/heads/topic";
        };
    Gateway gateway = context.selectGateway();
    long startMicros = context.history().getTimeMicros();
    String failure =
        sendPush(
            gateway.stockGit().getRepositoryUrl(resource.name()),
            "+" + commitId + ":" + ref,
            usesJgit);
    Outcome outcome =
        failure.isEmpty()
            ? Outcome.OK
            : POLICY_REFUSAL.matcher(failure).find() ? Outcome.REFUSED : Outcome.UNKNOWN;
    // Until the protected ref is known to exist, an accepted push may have created it.
    boolean mayCreate =
        rule == Rule.PROTECTED_REF && outcome == Outcome.OK && !appliedRules.contains(rule);
    Set<Rule> refusingRules = EnumSet.of(Rule.READ_ONLY, mayCreate ? Rule.READ_ONLY : rule);
    Operation probe =
        new Operation.PolicyProbe(refusingRules, getProgram(usesJgit), SUBJECT, ref, commitId);
    context
        .history()
        .recordCall(startMicros, resource.getHistoryKey(), gateway.id(), probe, outcome, failure);
    if (outcome == Outcome.OK) {
      appliedRules.add(rule);
    }
  }

  /** Returns the error message, or an empty string after a success. */
  private String sendPush(String url, String refSpec, boolean usesJgit) {
    try {
      if (!usesJgit) {
        var _ = runStockGit(url, "push", url, refSpec);
        return "";
      }
      PushResult result =
          local
              .push()
              .setRemote(url)
              .add(refSpec)
              .setCredentialsProvider(createCredentials())
              .setTimeout(TIMEOUT_SECONDS)
              .call()
              .iterator()
              .next();
      RemoteRefUpdate update = result.getRemoteUpdates().iterator().next();
      return update.getStatus() == RemoteRefUpdate.Status.OK
          ? ""
          : update.getStatus() + ": " + update.getMessage();
    } catch (IOException | GitAPIException e) {
      return e.toString();
    }
  }

  private String runStockGit(String url, String... arguments) throws IOException {
    return new GitCommand(URI.create(url), token, context.getTrust())
        .run(local.getRepository().getDirectory().toPath(), arguments);
  }

  private UsernamePasswordCredentialsProvider createCredentials() {
    return new UsernamePasswordCredentialsProvider(SUBJECT, token);
  }

  private String createRootCommit(int blobBytes) throws IOException {
    byte[] content = new byte[blobBytes];
    context.random().nextBytes(content);
    try (ObjectInserter inserter = local.getRepository().newObjectInserter()) {
      TreeFormatter tree = new TreeFormatter();
      tree.append("file", FileMode.REGULAR_FILE, inserter.insert(Constants.OBJ_BLOB, content));
      CommitBuilder commit = new CommitBuilder();
      commit.setTreeId(inserter.insert(tree));
      commit.setAuthor(new PersonIdent(SUBJECT, "prober@example.invalid"));
      commit.setCommitter(commit.getAuthor());
      return inserter.insert(commit).name();
    }
  }

  private static String getProgram(boolean usesJgit) {
    return usesJgit ? "JGit" : "git";
  }
}
