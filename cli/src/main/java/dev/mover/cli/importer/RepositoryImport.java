package dev.mover.cli.importer;

import dev.mover.cli.api.ApiClient;
import dev.mover.cli.importer.ImportResult.Status;
import dev.mover.git.proto.ImportHeader;
import dev.mover.git.refs.RefNames;
import dev.mover.git.wire.ImportRequest;
import dev.mover.git.wire.PacketLines;
import dev.mover.protocol.plan.ImportPlanner;
import dev.mover.protocol.plan.ImportPlanner.Baseline;
import dev.mover.protocol.plan.ImportPlanner.Decision;
import dev.mover.protocol.plan.ImportPlanner.Update;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * One run of the import of one repository: an update of the destination and, optionally, the final
 * step. The source accepts writes until {@link SourceFence#commitBlock}, the only commit point, so
 * an interruption anywhere leaves nothing to undo.
 */
final class RepositoryImport {
  private static final int MAX_LISTED_NAMES = 5;

  private final String name;
  private final Path gitDirectory;
  private final RepositoryNames names;
  private final ImportOptions options;
  private final LongConsumer progress;
  private final Consumer<String> warnings;
  private RemoteRepository remote;

  /** {@code progress} receives the size of each block sent. */
  RepositoryImport(
      ImportSource source,
      ApiClient client,
      RepositoryNames names,
      ImportOptions options,
      LongConsumer progress,
      Consumer<String> warnings) {
    this.name = source.name();
    this.gitDirectory = source.gitDirectory();
    this.remote = new RemoteRepository(client, name);
    this.names = names;
    this.options = options;
    this.progress = progress;
    this.warnings = warnings;
  }

  /** The result of a successful run. */
  record Outcome(Status status, String resourceId) {}

  /**
   * What the final step has recorded in the source.
   *
   * @param hasSameName the destination then had {@link #name}
   * @param refsFingerprint of the verified refs
   */
  private record Finalization(
      SourceFence.Destination destination, boolean hasSameName, @Nullable String refsFingerprint) {}

  Outcome runImport() throws IOException {
    Path commonDirectory = SourceRepository.findCommonDirectory(gitDirectory);
    ImportOptions.FinalStep finalStep = options.finalStep();
    boolean isSecondary = isSecondaryWorkTree(commonDirectory);
    Finalization finalization = findFinalization(commonDirectory, isSecondary);
    SourceFence.Destination deleted = findDeletedDestination(finalization);
    if (deleted != null) {
      DurableFiles.replace(getDeletionMarker(deleted), new byte[0]);
      if (finalStep != null) {
        try (SourceFence fence = new SourceFence(commonDirectory)) {
          fence.completeRefusal();
        }
      }
      warnings.accept("it was deleted in mover after the final step");
      return new Outcome(Status.FINALIZED, deleted.resourceId());
    }
    String movedId = findMovedId(finalization);
    String resourceId = movedId != null ? movedId : remote.createIfAbsent(options.namespace());
    try (ImportWriter writer = openWriter(resourceId)) {
      writer.recoverBaseline();
      if (options.adopt() || !writer.requiresSourceId()) {
        SourceIdentity.assignId(commonDirectory);
      }
      if (finalization != null) {
        Files.deleteIfExists(getDeletionMarker(finalization.destination()));
      }
      if (isSecondary) {
        updateSecondaryWorkTree(commonDirectory, writer, resourceId);
        return new Outcome(Status.FINALIZED, resourceId);
      }
      SourceFence.Destination move = SourceFence.findDestination(commonDirectory);
      if (move == null || !move.resourceId().equals(resourceId)) {
        requireNotMoved(commonDirectory);
        boolean isChanged = updateDestination(writer);
        if (finalStep == null) {
          return new Outcome(isChanged ? Status.IMPORTED : Status.UNCHANGED, resourceId);
        }
        commitMove(commonDirectory, finalStep, writer, resourceId);
      } else if (!RefProtection.isProtected(commonDirectory)) {
        requireAllFinalizedValues(writer);
      }
      if (finalStep != null) {
        try (SourceFence fence = new SourceFence(commonDirectory)) {
          fence.completeRefusal();
        }
      }
      checkFinalizedSource(commonDirectory, writer);
      return new Outcome(Status.FINALIZED, resourceId);
    }
  }

  /** Returns whether this is a linked work tree of a source that was finalized as another name. */
  private boolean isSecondaryWorkTree(Path commonDirectory) throws IOException {
    SourceFence.Destination move = SourceFence.findDestination(commonDirectory);
    return move != null
        && SourceRepository.isLinkedWorkTree(gitDirectory)
        && !SourceFence.wasFinalizedAs(commonDirectory, name)
        && !remote.hasId(move.resourceId());
  }

  private void updateSecondaryWorkTree(Path commonDirectory, ImportWriter writer, String resourceId)
      throws IOException {
    if (!RefProtection.isProtected(commonDirectory)) {
      requireAllFinalizedValues(writer);
    }
    String refsFingerprint;
    try (SourceRepository source = SourceRepository.open(gitDirectory)) {
      refsFingerprint = source.refs().computeFingerprint();
    }
    var _ = updateDestination(writer);
    ImportOptions.FinalStep finalStep = options.finalStep();
    if (finalStep != null) {
      try (SourceFence _ = new SourceFence(commonDirectory)) {
        new FinalizedWorkTree(formatPublicUrl(finalStep), resourceId, refsFingerprint)
            .writeTo(SourceFence.getWorkTreeFile(commonDirectory, gitDirectory, name));
      }
    }
  }

  private String formatPublicUrl(ImportOptions.FinalStep finalStep) {
    return finalStep.publicUrl() + "/" + name + ".git";
  }

  /** Returns null unless a final step has recorded a destination for this source. */
  private @Nullable Finalization findFinalization(Path commonDirectory, boolean isSecondary)
      throws IOException {
    if (isSecondary) {
      FinalizedWorkTree workTree =
          FinalizedWorkTree.readFrom(
              SourceFence.getWorkTreeFile(commonDirectory, gitDirectory, name));
      return workTree == null
          ? null
          : new Finalization(
              new SourceFence.Destination(workTree.url(), workTree.resourceId()),
              /* hasSameName= */ true,
              workTree.refsFingerprint());
    }
    SourceFence.Destination move = SourceFence.findDestination(commonDirectory);
    return move == null
        ? null
        : new Finalization(
            move,
            SourceFence.wasFinalizedAs(commonDirectory, name),
            SourceFence.findVerifiedFingerprint(commonDirectory));
  }

  /**
   * Returns null unless the source is finalized and its destination is deleted. Throws if the
   * source has changed since its last import. The marker of an earlier run shows a deletion that a
   * rebuilt directory no longer records.
   */
  private SourceFence.@Nullable Destination findDeletedDestination(
      @Nullable Finalization finalization) throws IOException {
    if (finalization == null || !finalization.hasSameName()) {
      return null;
    }
    SourceFence.Destination move = finalization.destination();
    String id = move.resourceId();
    RemoteRepository destination = remote.hasId(id) ? remote : names.findRepository(id);
    if (destination == null
        && !DurableFiles.exists(getDeletionMarker(move))
        && !names.isDeletionRecorded(id)) {
      throw new IOException(
          "the source has already moved to %s (id %s), which this cluster neither has nor records as deleted; if it was deleted, leave the source out or delete it, and otherwise make it writable as docs/migration.md describes"
              .formatted(move.url(), id));
    }
    if (destination != null && !destination.isDeleted(id)) {
      return null;
    }
    BaselineFile.Content stored = BaselineFile.readContent(options.stateDirectory(), id);
    try (SourceRepository source = SourceRepository.open(gitDirectory)) {
      if (!source.refs().computeFingerprint().equals(finalization.refsFingerprint())
          && (stored == null || !stored.baseline().common().equals(source.refs().toValueMap()))) {
        throw new IOException(
            "the source changed after its verification, but its repository is deleted in mover; run 'repo restore' and repeat the command, or leave the source out");
      }
    }
    return move;
  }

  private Path getDeletionMarker(SourceFence.Destination move) {
    return options.stateDirectory().resolve(move.resourceId() + ".deleted");
  }

  /**
   * Returns null unless the source is finalized. Throws unless {@link #name} is its destination's
   * current name, or the name that it had in the final step.
   */
  private @Nullable String findMovedId(@Nullable Finalization finalization) throws IOException {
    if (finalization == null) {
      return null;
    }
    SourceFence.Destination move = finalization.destination();
    if (!remote.hasId(move.resourceId())) {
      RemoteRepository renamed =
          finalization.hasSameName() ? names.findRepository(move.resourceId()) : null;
      if (renamed == null) {
        throw createMovedError(move);
      }
      remote = renamed;
      warnings.accept("it was renamed to " + remote.getName() + " after the final step");
    }
    if (!move.resourceId().equals(remote.findId())) {
      throw createMovedError(move);
    }
    return move.resourceId();
  }

  /** An operator makes the refs of a finalized source writable in order to delete it. */
  private void requireAllFinalizedValues(ImportWriter writer) throws IOException {
    Baseline baseline = writer.getBaseline();
    if (baseline == null) {
      return;
    }
    try (SourceRepository source = SourceRepository.open(gitDirectory)) {
      for (Map.Entry<String, String> ref : baseline.common().entrySet()) {
        if (source.hasDroppedValue(ref.getKey(), ref.getValue())) {
          throw new IOException(
              "the finalized source has lost %s and its refs are writable, as during its deletion, so nothing was changed; if a client made that change, run 'chmod -R a-w refs' there and repeat the command"
                  .formatted(PacketLines.decodeText(ref.getKey())));
        }
      }
    }
  }

  private void commitMove(
      Path commonDirectory,
      ImportOptions.FinalStep finalStep,
      ImportWriter writer,
      String resourceId)
      throws IOException {
    try (SourceFence fence = new SourceFence(commonDirectory)) {
      requireNotMoved(commonDirectory);
      Path blockFile =
          fence.blockWrites(
              new SourceFence.Destination(formatPublicUrl(finalStep), resourceId),
              finalStep.blockTimeout());
      var _ = updateDestination(writer);
      fence.commitBlock(
          blockFile, verifyDestination(writer, resourceId), writer.getLastWriteId(), name);
    }
  }

  /**
   * Throws what an update of an existing destination would, and returns whether it has one to do.
   */
  boolean checkPendingUpdates(SourceRepository source) throws IOException {
    Path commonDirectory = SourceRepository.findCommonDirectory(gitDirectory);
    Finalization finalization =
        findFinalization(commonDirectory, isSecondaryWorkTree(commonDirectory));
    if (findDeletedDestination(finalization) != null) {
      return false;
    }
    String movedId = findMovedId(finalization);
    String resourceId = movedId != null ? movedId : remote.findId();
    if (resourceId == null) {
      return true;
    }
    try (ImportWriter writer = openWriter(resourceId)) {
      writer.loadBaseline();
      writer.bindSource(source, options.adopt());
      return !compareRefs(source, remote.listRefs(), writer).updates().isEmpty();
    }
  }

  private ImportWriter openWriter(String resourceId) throws IOException {
    return new ImportWriter(
        remote, resourceId, new BaselineFile(options.stateDirectory(), resourceId, gitDirectory));
  }

  private static void requireNotMoved(Path commonDirectory) throws IOException {
    SourceFence.Destination move = SourceFence.findDestination(commonDirectory);
    if (move != null) {
      throw createMovedError(move);
    }
  }

  private static IOException createMovedError(SourceFence.Destination move) {
    return new IOException(
        "the source has already moved to another repository: %s (id %s); to import it again, make it writable as docs/migration.md describes, which deletes its file mover-import/moved"
            .formatted(move.url(), move.resourceId()));
  }

  /** Returns whether the destination changed. */
  private boolean updateDestination(ImportWriter writer) throws IOException {
    try (SourceRepository source = SourceRepository.open(gitDirectory)) {
      writer.bindSource(source, options.adopt());
      RemoteRepository.Advertisement existing = remote.listRefs();
      boolean isNew = writer.getBaseline() == null && existing.refs().values().isEmpty();
      // This throws on a conflict, before anything is written.
      Decision decision = compareRefs(source, existing, writer);
      Baseline baseline = writer.getBaseline();
      if (baseline == null
          ? options.adopt()
          : !baseline.common().equals(decision.baseline().common())) {
        // A push since the last load may have made the refs equal, and only this run can resolve
        // it.
        writer.reloadClientChanges();
      }
      if (writer.resolveClientChanges(
          source.refs().toValueMap(), existing.refs().toValueMap(), options.adopt())) {
        decision = compareRefs(source, existing, writer);
      }
      List<Update> updates = decision.updates();
      // The objects precede the refs that point to them, and a restored policy that is read-only.
      SourceLfsObjects lfsObjects = SourceLfsObjects.list(source.repository());
      boolean hasNewLfsObjects = lfsObjects.uploadMissing(remote, writer.openLfsServer(), progress);
      if (updates.isEmpty() && !isNew) {
        // Equal refs do not show that an import wrote them, or may replace them later.
        if (writer.getBaseline() != null || options.adopt()) {
          writer.saveBaseline(decision.baseline());
        }
        return hasNewLfsObjects;
      }
      if (!existing.refs().values().isEmpty()) {
        // A follower inspects its source only once.
        lfsObjects
            .collectWarnings(listNewIds(source, updates), existing.refs().values().values())
            .forEach(warnings);
      }
      for (Update update : updates) {
        if (source.hasDroppedValue(update.name(), update.oldValue())) {
          source.requireNotBeingDeleted();
          break;
        }
      }
      // Setting an equal HEAD too stops pushes from choosing it, and permits deleting its branch.
      ImportHeader header =
          decision.keptNames().contains(Constants.HEAD)
              ? ImportHeader.getDefaultInstance()
              : ImportRequest.createHeader(
                  existing.refs().headTarget(), source.refs().headTarget());
      writer.restoreMetadata(
          source.repository().getDirectory().toPath(), existing.refs().values().isEmpty());
      RepositoryTransfer transfer = new RepositoryTransfer(source, options.stageBytes(), warnings);
      writer.writeUpdates(
          decision.baseline(),
          updates,
          header,
          (stageTarget, finalTarget) ->
              transfer.sendUpdates(updates, existing, stageTarget, finalTarget, progress));
      return true;
    }
  }

  private static List<ObjectId> listNewIds(SourceRepository source, List<Update> updates) {
    return updates.stream()
        .flatMap(update -> Stream.ofNullable(source.refs().values().get(update.name())))
        .toList();
  }

  /** Reads both sides again, and returns the source's refs if the destination lacks none. */
  private SourceRefs verifyDestination(ImportWriter writer, String resourceId) throws IOException {
    RemoteRepository.Advertisement existing = remote.listRefs();
    if (!resourceId.equals(remote.findId())) {
      throw new IOException("repository " + name + " was renamed during the final step");
    }
    try (SourceRepository source = SourceRepository.open(gitDirectory)) {
      writer.bindSource(source, /* adopt= */ false);
      List<Update> updates = compareRefs(source, existing, writer).updates();
      if (!updates.isEmpty()) {
        throw new IOException(
            "verification failed for %s: the write block expired or a writer bypassed it; the source accepts pushes again, so repeat the command"
                .formatted(formatNames(updates.stream().map(Update::name).toList())));
      }
      return source.refs();
    }
  }

  /** Imports and reports what a writer that runs no hooks has added since the verification. */
  private void checkFinalizedSource(Path commonDirectory, ImportWriter writer) throws IOException {
    try (SourceRepository source = SourceRepository.open(gitDirectory)) {
      writer.bindSource(source, options.adopt());
      Baseline baseline = writer.getBaseline();
      if (baseline == null && isVerificationCurrent(commonDirectory, source, writer)) {
        return;
      }
      if (baseline == null
          && !options.adopt()
          && source.refs().toValueMap().equals(remote.listRefs().refs().toValueMap())) {
        return;
      }
      if (baseline != null && source.refs().toValueMap().equals(baseline.common())) {
        writer.saveBaseline(baseline);
        return;
      }
    }
    if (writer.getBaseline() == null && !options.adopt()) {
      throw new IOException(
          "the source changed after its verification, or mover has lost imported writes, and %s has no current baseline for importing them; pass the --state-dir of the final step, or --adopt"
              .formatted(options.stateDirectory()));
    }
    if (updateDestination(writer)) {
      throw new IOException(
          "the source changed after its verification, so a writer bypasses its hooks, or mover has lost imported writes; the changes are now imported. Repeat the command, and stop any such writer if this recurs");
    }
  }

  /** Returns whether the source has the verified refs, and the destination the verified import. */
  private boolean isVerificationCurrent(
      Path commonDirectory, SourceRepository source, ImportWriter writer) throws IOException {
    String writeId = SourceFence.findVerifiedWriteId(commonDirectory);
    return SourceFence.wereVerified(commonDirectory, source.refs())
        && (writeId != null
            ? writeId.equals(writer.getLastWriteId())
            : !writer.hasStoredBaseline() && !options.adopt());
  }

  private Decision compareRefs(
      SourceRepository source, RemoteRepository.Advertisement existing, ImportWriter writer)
      throws IOException {
    Baseline baseline = writer.getBaseline();
    Decision decision =
        ImportPlanner.compareRefs(
            source.refs().toValueMap(),
            existing.refs().toValueMap(),
            baseline != null
                ? baseline
                : writer.createBaseline(findCommonValues(source, existing.refs())),
            writer::isChangedByClient);
    if (baseline == null && options.adopt() && writer.getLastWriteId().isEmpty()) {
      checkAdoptedHistory(source, decision, writer);
    }
    if (!decision.conflictingNames().isEmpty()
        && baseline != null
        && !options.adopt()
        && writer.isSourceOwnExport()) {
      decision = resolveExportConflicts(source, decision, baseline, writer);
    }
    if (!decision.conflictingNames().isEmpty()) {
      throw new IOException(
          "repository %s already exists with different refs, and was not changed: %s changed in both the source and mover; give each the same value on both sides and repeat the command"
              .formatted(name, formatNames(decision.conflictingNames())));
    }
    for (Update update : decision.updates()) {
      if (source.corruptRefNames().contains(update.name())
          && !update.oldValue().equals(ImportPlanner.ABSENT)) {
        throw new IOException(
            "%s is corrupt in the source, so nothing was changed; repair or delete it (its imported value is %s)"
                .formatted(PacketLines.decodeText(update.name()), update.oldValue()));
      }
    }
    source.requireNotOlderExport(writer.getStoredIdentity(), decision.updates());
    if (!decision.keptNames().isEmpty()) {
      warnings.accept("changed in mover and kept: " + formatNames(decision.keptNames()));
    }
    return decision;
  }

  /** Before the first import, only the reflog tells a ref that is behind from a rewound one. */
  private void checkAdoptedHistory(SourceRepository source, Decision decision, ImportWriter writer)
      throws IOException {
    Set<String> names = decision.updates().stream().map(Update::name).collect(Collectors.toSet());
    Set<String> rewoundNames = writer.openHistory().selectRewoundRefs(names, source);
    if (!rewoundNames.isEmpty()) {
      throw new IOException(
          "cannot adopt repository %s, which was not changed: a client has deleted or rewound %s in mover; give each the same value on both sides and repeat the command"
              .formatted(name, formatNames(rewoundNames.stream().sorted().toList())));
    }
  }

  /**
   * Keeps the refs for which {@code export} has an earlier value of the destination, which has
   * therefore changed alone. The reflog shows that. So does the history of the exported copy, also
   * for HEAD, unless the destination lacks the object and so has lost writes.
   */
  private Decision resolveExportConflicts(
      SourceRepository export, Decision decision, Baseline baseline, ImportWriter writer)
      throws IOException {
    Set<String> supersededNames =
        writer
            .openHistory()
            .selectSupersededRefs(
                Set.copyOf(decision.conflictingNames()),
                export.refs().toValueMap(),
                baseline.common());
    boolean hasSameHistory = remote.hasExportedHistory(export.exportHistory());
    List<String> keptNames = new ArrayList<>(decision.keptNames());
    List<String> conflictingNames = new ArrayList<>();
    for (String refName : decision.conflictingNames()) {
      ObjectId id = export.refs().values().get(refName);
      if (supersededNames.contains(refName)
          || (hasSameHistory && (id == null || remote.hasAnyCommit(Set.of(id))))) {
        keptNames.add(refName);
      } else {
        conflictingNames.add(refName);
      }
    }
    return new Decision(decision.updates(), keptNames, conflictingNames, decision.baseline());
  }

  /** Accepts a destination that is empty, identical or, with --adopt, only behind the source. */
  private Map<String, String> findCommonValues(SourceRepository source, SourceRefs existing)
      throws IOException {
    Map<String, String> values = existing.toValueMap();
    if (existing.values().isEmpty() && !options.adopt()) {
      // Any other target is the result of a set-head.
      return Map.of(Constants.HEAD, RefNames.DEFAULT_BRANCH);
    }
    if (!values.equals(source.refs().toValueMap())) {
      for (Map.Entry<String, ObjectId> ref : existing.values().entrySet()) {
        if (!options.adopt()) {
          throw new IOException(
              "repository %s already exists with different refs or a different HEAD, and was not changed; choose another name with --name or, if it is an earlier import of this source, pass the --state-dir of the latest import, or --adopt"
                  .formatted(name));
        }
        if (!source.containsValue(ref.getKey(), ref.getValue())) {
          throw new IOException(
              "cannot adopt repository %s: the source's %s does not contain its value %s"
                  .formatted(name, PacketLines.decodeText(ref.getKey()), ref.getValue().name()));
        }
      }
    }
    return values;
  }

  private static String formatNames(List<String> names) {
    int listedCount = Math.min(names.size(), MAX_LISTED_NAMES);
    return PacketLines.decodeText(String.join(", ", names.subList(0, listedCount)))
        + (listedCount < names.size() ? " and " + (names.size() - listedCount) + " more" : "");
  }
}
