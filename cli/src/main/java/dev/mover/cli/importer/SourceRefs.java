package dev.mover.cli.importer;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.mover.git.refs.RefNames;
import dev.mover.git.wire.PacketLines;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectIdRef;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Ref;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevWalk;
import org.jspecify.annotations.Nullable;

/**
 * The refs that a repository has after its import. Names and warnings are binary strings.
 *
 * @param headTarget the ref to which HEAD points; it is absent from {@code values} if HEAD is
 *     unborn
 */
record SourceRefs(SortedMap<String, ObjectId> values, String headTarget) {
  private static final String DETACHED_HEAD_REF = "refs/imported/detached-head";
  private static final List<String> CONVENTIONAL_BRANCHES =
      List.of("refs/heads/main", "refs/heads/master");

  /**
   * Resolves every ref, and passes each one that is omitted or converted to {@code warnings}.
   *
   * @throws IOException if a storage node would refuse a ref that git accepts
   */
  static SourceRefs resolve(StoredRefs stored, Repository repository, Consumer<String> warnings)
      throws IOException {
    NavigableMap<String, ObjectId> values = new TreeMap<>();
    for (String name : stored.getNames()) {
      ObjectId id = stored.findValue(name);
      if (RefNames.INVALID_NAME.equals(RefNames.findProblem(name))) {
        warnings.accept(name + " is not imported: its name is invalid, and git ignores it too");
      } else if (id == null) {
        warnings.accept(name + " is not imported: it is corrupt or a dangling symbolic ref");
      } else if (RepositoryTransfer.isCheckpoint(name, id.name())) {
        warnings.accept(name + " is not imported: it is a stage of an unfinished import");
      } else {
        String leafName = stored.findLeafName(name);
        if (!name.equals(leafName)) {
          warnings.accept(
              "symbolic ref " + name + " is imported as a plain ref with the value of " + leafName);
        }
        values.put(name, id);
      }
    }
    SourceRefs refs = resolveHead(stored, repository, values, warnings);
    try (ObjectReader reader = repository.newObjectReader()) {
      for (Map.Entry<String, ObjectId> ref : values.entrySet()) {
        String problem = findProblem(ref.getKey(), ref.getValue(), values, reader);
        if (problem != null) {
          throw new IOException(PacketLines.decodeText(ref.getKey() + ": " + problem));
        }
      }
    }
    return refs;
  }

  /** Returns the hexadecimal value of each ref, and the target of HEAD. */
  SortedMap<String, String> toValueMap() {
    SortedMap<String, String> valueMap = new TreeMap<>();
    values.forEach((name, id) -> valueMap.put(name, id.name()));
    valueMap.put(Constants.HEAD, headTarget);
    return valueMap;
  }

  /** Returns a hash of every ref and HEAD. */
  String computeFingerprint() {
    Hasher hasher = Hashing.sha256().newHasher();
    new TreeMap<>(toValueMap())
        .forEach((name, value) -> hasher.putUnencodedChars(name + ' ' + value + '\n'));
    return hasher.hash().toString();
  }

  private static @Nullable String findProblem(
      String name, ObjectId id, NavigableMap<String, ObjectId> values, ObjectReader reader)
      throws IOException {
    String nextName = values.ceilingKey(name + '/');
    if (nextName != null && nextName.startsWith(name + '/')) {
      return "its name is a directory of the ref " + nextName + "; delete one of them";
    }
    if (!reader.has(id)) {
      return "it points to the missing object "
          + id.name()
          + "; check objects/info/alternates and run 'git fsck'";
    }
    String problem = RefNames.findProblem(name);
    return problem != null || !RefNames.isBranch(name)
        ? problem
        : RefNames.findTargetProblem(name, reader.open(id).getType());
  }

  private static SourceRefs resolveHead(
      StoredRefs stored,
      Repository repository,
      SortedMap<String, ObjectId> values,
      Consumer<String> warnings)
      throws IOException {
    String target = stored.findLeafName(Constants.HEAD);
    ObjectId id = stored.findValue(Constants.HEAD);
    if (Constants.HEAD.equals(target) && id != null) {
      return attachHead(repository, id, values, warnings);
    }
    if (target == null || RefNames.findProblem(target) != null) {
      throw new IOException("HEAD is corrupt");
    }
    return new SourceRefs(values, target);
  }

  /** Selects a branch for a detached HEAD, and adds a ref for its commit if no ref reaches it. */
  private static SourceRefs attachHead(
      Repository repository,
      ObjectId headId,
      SortedMap<String, ObjectId> values,
      Consumer<String> warnings)
      throws IOException {
    String target =
        values.keySet().stream()
            .filter(name -> name.startsWith(Constants.R_HEADS))
            .max(
                Comparator.comparing((String name) -> CONVENTIONAL_BRANCHES.contains(name))
                    .thenComparing(name -> Objects.equals(headId, values.get(name))))
            .orElse(CONVENTIONAL_BRANCHES.getFirst());
    String warning =
        "HEAD is detached at " + headId.name() + "; the imported HEAD points to " + target;
    try (ObjectReader walkReader = new CanonicalObjectReader(repository.newObjectReader());
        RevWalk walk = new RevWalk(walkReader)) {
      if (!walk.isMergedIntoAny(
          walk.parseCommit(headId),
          values.entrySet().stream()
              .<Ref>map(
                  ref -> new ObjectIdRef.Unpeeled(Ref.Storage.PACKED, ref.getKey(), ref.getValue()))
              .toList())) {
        String name =
            values.containsKey(DETACHED_HEAD_REF)
                ? DETACHED_HEAD_REF + "-" + headId.name()
                : DETACHED_HEAD_REF;
        values.put(name, headId);
        warning += ", and the commit is saved as " + name;
      }
    }
    warnings.accept(warning);
    return new SourceRefs(values, target);
  }
}
