package dev.mover.cli.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.api.RequestFields;
import dev.mover.git.wire.PacketLines;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevSort;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.transport.ReceiveCommand;
import org.jspecify.annotations.Nullable;

/**
 * Transfers one repository. Each step can be repeated after an interruption:
 *
 * <ol>
 *   <li>Create the repository and set HEAD. An interruption leaves it empty.
 *   <li>For a large source, push the history in stages, oldest first, each to a checkpoint ref. An
 *       interruption leaves only checkpoint refs, whose objects are not sent again.
 *   <li>Create every ref and delete the checkpoints in one atomic push.
 * </ol>
 *
 * Every command creates a ref or deletes a checkpoint, so no existing value is ever overwritten.
 */
final class RepositoryTransfer {
  static final String CHECKPOINT_PREFIX = "refs/import-checkpoints/";

  private final String name;
  private final SourceRepository source;
  private final long stageBytes;

  RepositoryTransfer(String name, SourceRepository source, long stageBytes) {
    this.name = name;
    this.source = source;
    this.stageBytes = stageBytes;
  }

  /** Returns IMPORTED, or UNCHANGED if the repository already has the source's refs and HEAD. */
  ImportResult.Status transfer(ApiClient client, @Nullable String namespace, LongConsumer progress)
      throws IOException {
    createIfAbsent(client, namespace);
    RemoteRepository remote = new RemoteRepository(client, name);
    RemoteRepository.Advertisement existing = remote.listRefs();
    if (matchesSource(existing)) {
      return ImportResult.Status.UNCHANGED;
    }
    Set<ObjectId> checkpoints = requireOnlyCheckpoints(existing.refs());
    client.post(
        "/repositories/set-head",
        Map.of("name", name, "branch", PacketLines.decodeText(source.refs().headTarget())));
    pushRefs(new PushSender(source.repository(), remote, progress), checkpoints);
    return ImportResult.Status.IMPORTED;
  }

  /**
   * Throws what {@link #transfer} would, but sends the pushes to a {@link ScratchRepository}.
   *
   * @param client the cluster, which is only read, or null if none is selected
   */
  void runDryRun(@Nullable ApiClient client) throws IOException {
    if (client != null && checkExistingName(client)) {
      RemoteRepository.Advertisement existing = new RemoteRepository(client, name).listRefs();
      if (matchesSource(existing)) {
        return;
      }
      requireOnlyCheckpoints(existing.refs());
    }
    try (ScratchRepository scratch = new ScratchRepository()) {
      pushRefs(new PushSender(source.repository(), scratch, _ -> {}), new HashSet<>());
    }
  }

  private boolean matchesSource(RemoteRepository.Advertisement existing) {
    return !existing.refs().isEmpty()
        && existing.refs().equals(source.refs().values())
        && existing
            .headTarget()
            .filter(existing.refs()::containsKey)
            .equals(Optional.of(source.refs().headTarget()).filter(existing.refs()::containsKey));
  }

  private void pushRefs(PushSender sender, Set<ObjectId> checkpoints) throws IOException {
    for (ObjectId commit :
        selectCheckpoints(Math.ceilDiv(source.computeObjectBytes(), stageBytes))) {
      if (!checkpoints.contains(commit)) {
        sender.push(
            List.of(
                new ReceiveCommand(ObjectId.zeroId(), commit, CHECKPOINT_PREFIX + commit.name())),
            checkpoints);
        checkpoints.add(commit);
      }
    }
    List<ReceiveCommand> commands = new ArrayList<>();
    source
        .refs()
        .values()
        .forEach((refName, id) -> commands.add(new ReceiveCommand(ObjectId.zeroId(), id, refName)));
    checkpoints.forEach(
        commit ->
            commands.add(
                new ReceiveCommand(commit, ObjectId.zeroId(), CHECKPOINT_PREFIX + commit.name())));
    if (!commands.isEmpty()) {
      sender.push(commands, checkpoints);
    }
  }

  private void createIfAbsent(ApiClient client, @Nullable String namespace) throws IOException {
    try {
      client.post(
          "/repositories",
          new RequestFields().add("name", name).add("namespace", namespace).toMap());
    } catch (ApiException refusal) {
      try {
        if (checkExistingName(client)) {
          return;
        }
      } catch (ApiException lookupFailure) {
        refusal.addSuppressed(lookupFailure);
      }
      throw refusal;
    }
  }

  /** Returns whether the repository exists, and throws if something else has its name. */
  private boolean checkExistingName(ApiClient client) throws IOException {
    JsonNode existing = findResource(client, "/repositories/show");
    if (existing == null) {
      if (findResource(client, "/volumes/show") != null) {
        throw new IOException("a volume named " + name + " already exists");
      }
      return false;
    }
    String existingName = existing.path("name").asText();
    if (existing.path("closed").asBoolean()) {
      throw new IOException(
          "a deleted repository named " + existingName + " already exists and is not yet purged");
    }
    if (!existingName.equals(name)) {
      throw new IOException(
          "repository " + existingName + " already exists; names are compared case-insensitively");
    }
    return true;
  }

  private @Nullable JsonNode findResource(ApiClient client, String path) throws IOException {
    try {
      return client.get(path, Map.of("name", name, "replicas", false));
    } catch (ApiException e) {
      if (e.getStatus() != HttpURLConnection.HTTP_NOT_FOUND) {
        throw e;
      }
      return null;
    }
  }

  @CanIgnoreReturnValue
  private Set<ObjectId> requireOnlyCheckpoints(Map<String, ObjectId> remoteRefs)
      throws IOException {
    for (Map.Entry<String, ObjectId> ref : remoteRefs.entrySet()) {
      if (!ref.getKey().equals(CHECKPOINT_PREFIX + ref.getValue().name())
          || !source.repository().getObjectDatabase().has(ref.getValue())) {
        throw new IOException(
            "repository "
                + name
                + " already exists with different refs or a different HEAD, and was not changed; choose another name with --name");
      }
    }
    return new HashSet<>(remoteRefs.values());
  }

  /**
   * Returns the commits that divide the history into {@code stageCount} equally long parts, oldest
   * first.
   */
  private List<ObjectId> selectCheckpoints(long stageCount) throws IOException {
    if (stageCount <= 1) {
      return List.of();
    }
    List<ObjectId> commits = new ArrayList<>();
    try (RevWalk walk = new RevWalk(source.repository())) {
      walk.setRetainBody(false);
      walk.sort(RevSort.TOPO);
      walk.sort(RevSort.REVERSE, true);
      for (ObjectId id : source.refs().values().values()) {
        if (walk.peel(walk.parseAny(id)) instanceof RevCommit commit) {
          walk.markStart(commit);
        }
      }
      for (RevCommit commit = walk.next(); commit != null; commit = walk.next()) {
        commits.add(commit.copy());
      }
    }
    int stageLength = (int) Math.max(1, commits.size() / stageCount);
    return IntStream.iterate(
            stageLength - 1, index -> index < commits.size() - 1, index -> index + stageLength)
        .mapToObj(commits::get)
        .toList();
  }
}
