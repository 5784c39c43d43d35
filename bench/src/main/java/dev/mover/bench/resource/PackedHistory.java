package dev.mover.bench.resource;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import dev.mover.bench.client.CommitPack;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.client.SmartHttpClient.RefCommand;
import dev.mover.runtime.file.JsonFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.ObjectId;

/**
 * A history that is imported as one pack, and that is too expensive to produce twice: the import
 * saves its refs in a manifest file for later processes. A second push adds a commit to the head
 * and points main at it, so that the objects of the newest commit are known.
 */
final class PackedHistory implements WorkloadHistory {
  private static final String MAIN_BRANCH = "refs/heads/main";

  /** The values are object ids. */
  record Manifest(Map<String, String> refs, String headCommit, String headTree) {}

  record Content(Manifest manifest, SmartHttpClient.PackSource pack) {}

  interface ContentSource {
    Content createContent() throws IOException;
  }

  private record State(Manifest manifest, CommitPack tip) {}

  private final ContentSource source;
  private final Path manifestFile;
  private final Supplier<State> state = Suppliers.memoize(this::readState);

  PackedHistory(ContentSource source, Path manifestFile) {
    this.source = source;
    this.manifestFile = manifestFile;
  }

  @Override
  public void pushHistory(Pusher pusher) throws IOException {
    Content content = source.createContent();
    Map<String, String> refs = content.manifest().refs();
    pusher.sendPush(createCommands(refs), content.pack());
    Files.createDirectories(manifestFile.toAbsolutePath().getParent());
    JsonFiles.write(manifestFile, content.manifest());
    CommitPack tip = state.get().tip();
    ObjectId oldMain =
        ObjectId.fromString(refs.getOrDefault(MAIN_BRANCH, ObjectId.zeroId().name()));
    pusher.sendPush(
        List.of(new RefCommand(MAIN_BRANCH, oldMain, tip.commitId())),
        new SmartHttpClient.BufferedPack(tip.pack()));
  }

  /** Returns only the last two commits. */
  @Override
  public List<ObjectId> getCommits() {
    return List.of(
        ObjectId.fromString(state.get().manifest().headCommit()), state.get().tip().commitId());
  }

  @Override
  public ObjectId getRootTree() {
    return ObjectId.fromString(state.get().manifest().headTree());
  }

  @Override
  public List<ObjectId> getInheritedTrees() {
    return List.of(getRootTree());
  }

  @Override
  public List<RefCommand> createRefCommands() {
    Map<String, String> refs = new LinkedHashMap<>(state.get().manifest().refs());
    refs.put(MAIN_BRANCH, state.get().tip().commitId().name());
    return createCommands(refs);
  }

  private static List<RefCommand> createCommands(Map<String, String> refs) {
    return refs.entrySet().stream()
        .map(
            ref ->
                new RefCommand(
                    ref.getKey(), ObjectId.zeroId(), ObjectId.fromString(ref.getValue())))
        .toList();
  }

  private State readState() {
    try {
      Manifest manifest = JsonFiles.read(manifestFile, Manifest.class);
      return new State(
          manifest,
          CommitPack.create(
              ObjectId.fromString(manifest.headCommit()),
              ObjectId.fromString(manifest.headTree()),
              manifest.headCommit().getBytes(UTF_8),
              "Start the benchmark"));
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot read " + manifestFile + "; --manifests must be that of the import", e);
    }
  }
}
