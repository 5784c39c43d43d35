package dev.mover.cli.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.eclipse.jgit.internal.storage.file.FileReftableDatabase;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectIdRef;
import org.eclipse.jgit.lib.Ref;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevWalk;

/**
 * The refs that a repository has after its import.
 *
 * @param headTarget the ref to which HEAD points; it is absent from {@code values} if HEAD is
 *     unborn
 */
record SourceRefs(SortedMap<String, ObjectId> values, String headTarget) {
  private static final String DETACHED_HEAD_REF = "refs/imported/detached-head";
  private static final List<String> CONVENTIONAL_BRANCHES =
      List.of("refs/heads/main", "refs/heads/master");

  /** Reads every ref, and passes each one that is omitted or converted to {@code warnings}. */
  static SourceRefs read(Repository repository, Consumer<String> warnings) throws IOException {
    List<Ref> refs = listRefs(repository);
    SortedMap<String, ObjectId> values = new TreeMap<>();
    // JGit skips a loose ref that it cannot resolve, so the files are listed independently.
    Set<String> unreadableNames = new TreeSet<>();
    if (!usesReftable(repository)) {
      unreadableNames.addAll(
          SourceRepository.listFiles(repository.getCommonDirectory().toPath(), "refs"));
    } else if (!Files.isSameFile(
        repository.getDirectory().toPath(), repository.getCommonDirectory().toPath())) {
      warnings.accept(
          "the HEAD of a linked work tree with reftables is not imported; HEAD is that of the main work tree");
    }
    for (Ref ref : refs) {
      ObjectId id = ref.getObjectId();
      if (id == null || ref.getName().contains("\uFFFD") || isIgnoredByGit(ref.getName())) {
        unreadableNames.add(ref.getName());
        continue;
      }
      if (!repository.getObjectDatabase().has(id)) {
        throw new IOException(
            ref.getName()
                + " points to the missing object "
                + id.name()
                + "; check objects/info/alternates and run 'git fsck'");
      }
      if (ref.isSymbolic()) {
        warnings.accept(
            "symbolic ref "
                + ref.getName()
                + " is imported as a plain ref with the value of "
                + ref.getLeaf().getName());
      }
      values.put(ref.getName(), id);
      if (unreadableNames.remove(ref.getName()) && ref.getStorage() == Ref.Storage.PACKED) {
        warnings.accept(
            ref.getName()
                + " is imported with its older value from packed-refs: its file is corrupt or unreadable");
      }
    }
    unreadableNames.stream()
        .filter(name -> !isIgnoredByGit(name))
        .forEach(
            name ->
                warnings.accept(
                    name
                        + " is not imported: it is corrupt, a dangling symbolic ref, or its name is not UTF-8"));
    Ref head = repository.exactRef(Constants.HEAD);
    if (head == null) {
      throw new IOException("HEAD is corrupt");
    }
    return head.isSymbolic()
        ? new SourceRefs(values, head.getLeaf().getName())
        : attachHead(
            repository, Objects.requireNonNull(head.getObjectId()), refs, values, warnings);
  }

  /**
   * Returns each ref once, with its latest value.
   *
   * <p>Git sorts names as bytes, but JGit merges loose refs, packed refs and reftables as if they
   * were sorted as UTF-16. Where the orders differ, it also lists overwritten and deleted values.
   */
  private static List<Ref> listRefs(Repository repository) throws IOException {
    SortedMap<String, Ref> refs = new TreeMap<>();
    for (Ref ref : repository.getRefDatabase().getRefsByPrefix(Constants.R_REFS)) {
      String name = ref.getName();
      if (!usesReftable(repository) || CharMatcher.ascii().matchesAllOf(name)) {
        refs.merge(name, ref, (first, second) -> first.getStorage().isLoose() ? first : second);
        continue;
      }
      Ref latest = repository.exactRef(name);
      if (latest != null) {
        refs.put(name, latest);
      } else if (ISO_8859_1.newEncoder().canEncode(name)) {
        // JGit has decoded a name that is not UTF-8 as Latin-1. A ref without an id is reported.
        refs.put(name, new ObjectIdRef.Unpeeled(Ref.Storage.NEW, name, null));
      }
    }
    return List.copyOf(refs.values());
  }

  private static boolean usesReftable(Repository repository) {
    return repository.getRefDatabase() instanceof FileReftableDatabase;
  }

  private static boolean isIgnoredByGit(String name) {
    return name.endsWith(Constants.LOCK_SUFFIX) || name.contains("/.");
  }

  /** Selects a branch for a detached HEAD, and adds a ref for its commit if no ref reaches it. */
  private static SourceRefs attachHead(
      Repository repository,
      ObjectId headId,
      List<Ref> refs,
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
    try (RevWalk walk = new RevWalk(repository)) {
      if (!walk.isMergedIntoAny(
          walk.parseCommit(headId),
          refs.stream().filter(ref -> values.containsKey(ref.getName())).toList())) {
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
