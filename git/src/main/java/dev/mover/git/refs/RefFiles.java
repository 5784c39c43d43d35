package dev.mover.git.refs;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.mover.protocol.Digest;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.FileTree;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * The refs of a bare repository on disk. Not thread-safe.
 *
 * <p>Every write is conditional on the value that the file currently holds. A value that the store
 * did not write stays as it is, as evidence for verification. Writes are idempotent but not atomic:
 * the caller records them durably first, and repeats them through {@link #recoverUpdates}. {@link
 * RefLocks} coordinates them with stock git.
 */
public final class RefFiles {
  private static final String SYMBOLIC_PREFIX = "ref: ";

  /** Writing and syncing one loose ref costs about as much as rewriting this many packed refs. */
  private static final int PACKED_REFS_PER_LOOSE_REF = 200;

  private static final int MIN_UPDATES_FOR_REWRITE = 4;
  private static final int MIN_LOOSE_REFS_FOR_PACKING = 32;

  private final Path directory;
  private final Path headFile;
  private final PackedRefsFile packedRefs;
  private int looseRefCount;

  public RefFiles(Path directory) {
    this.directory = directory;
    this.headFile = directory.resolve(Constants.HEAD);
    this.packedRefs = new PackedRefsFile(directory);
  }

  /**
   * Writes {@code state} to a directory without refs, and returns the paths to fsync.
   *
   * @param spooledRefs the file of the {@link SpoolingRefPager} that received these refs, if any
   */
  public List<Path> createFiles(RefState state, @Nullable Path spooledRefs) throws IOException {
    LooseRefs.writeContent(headFile, SYMBOLIC_PREFIX + state.headTarget());
    Path refsDirectory = Files.createDirectories(directory.resolve("refs"));
    if (spooledRefs != null) {
      return List.of(headFile, refsDirectory, packedRefs.adoptFile(spooledRefs));
    }
    return state.refs().getRefCount() == 0
        ? List.of(headFile, refsDirectory)
        : List.of(headFile, refsDirectory, packedRefs.createFile(state.refs()));
  }

  /**
   * Reads every ref and HEAD, and returns their digest. Anything that the store never writes, such
   * as a symbolic ref or a detached HEAD, goes to {@code problems} as a binary string.
   */
  public Digest scanRefs(Consumer<Ref> refs, Consumer<String> problems) throws IOException {
    String headTarget = readHeadTarget();
    if (headTarget == null) {
      problems.accept("HEAD is missing, detached or malformed");
    }
    var digest = new AtomicReference<>(RefDigests.hashHead(Strings.nullToEmpty(headTarget)));
    Consumer<Ref> visitor =
        refs.andThen(
            ref ->
                digest.setPlain(
                    digest.getPlain().plus(RefDigests.hashRef(ref.getName(), ref.getId()))));
    // Loose refs are read first, because git packs a ref before it unlinks the loose file.
    LooseRefs.Listing loose = LooseRefs.listRefs(directory);
    looseRefCount = loose.refs().size();
    if (loose.directories().isEmpty()) {
      problems.accept("the refs directory is missing");
    }
    packedRefs.readRefs(
        ref -> {
          if (!loose.refs().containsKey(ref.getName())) {
            visitor.accept(ref);
          }
        },
        problems);
    for (var entry : loose.refs().entrySet()) {
      String content = entry.getValue().content();
      ObjectId id = LooseRefs.parseValue(content);
      if (id == null) {
        problems.accept(entry.getKey() + " contains '" + Ascii.truncate(content, 80, "...") + "'");
      } else {
        visitor.accept(new Ref(entry.getKey(), id));
      }
    }
    return digest.getPlain();
  }

  /** Returns false if {@link #scanRootRefs} would not report {@code entry}. */
  public static boolean mayBeRootRef(FileTree.Entry entry) {
    return entry.path().getNameCount() == 1
        && !entry.isDirectory()
        && (!entry.isRegularFile() || entry.sizeBytes() == Constants.OBJECT_ID_STRING_LENGTH + 1);
  }

  /** Reports refs beside HEAD, such as ORIG_HEAD, which git does not list. */
  public void scanRootRefs(Consumer<String> problems) throws IOException {
    try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
      for (Path child : children) {
        if (child.toFile().length() == Constants.OBJECT_ID_STRING_LENGTH + 1
            && Files.isRegularFile(child)
            && LooseRefs.parseValue(LooseRefs.readContent(child)) != null) {
          problems.accept(child.getFileName() + " is an unexpected ref outside refs/");
        }
      }
    }
  }

  /** Returns the names of the loose refs, the most recently written first. */
  public List<String> listLooseRefsByAge() throws IOException {
    Map<String, FileTime> times = new TreeMap<>();
    for (var entry : LooseRefs.listRefs(directory).refs().entrySet()) {
      times.put(
          entry.getKey(),
          Files.getLastModifiedTime(entry.getValue().path(), LinkOption.NOFOLLOW_LINKS));
    }
    return times.entrySet().stream()
        .sorted(Map.Entry.<String, FileTime>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the value in packed-refs, which a loose ref may hide, or the zero id. */
  public ObjectId findPackedValue(String name) throws IOException {
    return packedRefs.findValue(name);
  }

  public RefPager openPager() throws IOException {
    return PackedRefsPager.open(directory);
  }

  public @Nullable String readHeadTarget() throws IOException {
    String content = LooseRefs.readContent(headFile);
    return content != null && content.startsWith(SYMBOLIC_PREFIX)
        ? content.substring(SYMBOLIC_PREFIX.length())
        : null;
  }

  /** Atomically and durably changes HEAD, unless it has an unexpected value. */
  public void writeHead(String oldTarget, String newTarget) throws IOException {
    String storedTarget = readHeadTarget();
    if (oldTarget.equals(storedTarget)
        || newTarget.equals(storedTarget)
        || !DurableFiles.exists(headFile)) {
      Path temporaryFile = directory.resolve("HEAD.tmp");
      LooseRefs.writeContent(temporaryFile, SYMBOLIC_PREFIX + newTarget);
      DurableFiles.syncAndRename(temporaryFile, headFile);
    }
  }

  /**
   * Durably writes {@code updates} to a repository that has about {@code refCount} refs. Once git
   * has packed the refs, no loose ref is written: that process may be suspended, and will unlink a
   * loose ref that has the value that it packed, whatever packed-refs holds by then.
   */
  public void writeUpdates(List<RefUpdate> updates, int refCount) throws IOException {
    if (updates.size() >= MIN_UPDATES_FOR_REWRITE + refCount / PACKED_REFS_PER_LOOSE_REF
        || packedRefs.wasWrittenByGit()
        || !tryWriteLooseRefs(updates)) {
      rewritePackedRefs(updates, false);
    }
  }

  /** Completes an interrupted {@link #writeUpdates}, which may have left torn loose refs. */
  public void recoverUpdates(List<RefUpdate> updates) throws IOException {
    for (RefUpdate update : updates) {
      if (LooseRefs.isPortableName(update.name())) {
        RefLocks.removeAbandonedLock(directory.resolve(update.name()));
      }
    }
    if (!updates.isEmpty()) {
      rewritePackedRefs(updates, true);
    }
  }

  /** Removes what an earlier write left that would make {@code git pack-refs} fail. */
  public void removeLockLeftovers() throws IOException {
    try (RefLocks locks = new RefLocks(directory)) {
      locks.removePackedRefsLeftovers();
    }
  }

  /** Moves the loose refs into packed-refs if there are many. No value changes. */
  public void packLooseRefs(int refCount) throws IOException {
    if (looseRefCount >= MIN_LOOSE_REFS_FOR_PACKING + refCount / PACKED_REFS_PER_LOOSE_REF) {
      rewritePackedRefs(List.of(), false);
    }
  }

  /**
   * Returns false if an update requires a rewrite of packed-refs. What was written until then is
   * synced too, because the rewrite does not know of a deleted file. The locks are held during the
   * sync, so that git removes none of its paths.
   */
  private boolean tryWriteLooseRefs(List<RefUpdate> updates) throws IOException {
    try (RefLocks locks = new RefLocks(directory)) {
      Set<Path> modifiedPaths = new HashSet<>();
      boolean written = true;
      for (RefUpdate update : updates) {
        written = written && tryWriteLooseRef(update, locks, modifiedPaths);
      }
      DurableFiles.sync(modifiedPaths);
      return written;
    }
  }

  private boolean tryWriteLooseRef(RefUpdate update, RefLocks locks, Set<Path> modifiedPaths)
      throws IOException {
    if (!LooseRefs.isPortableName(update.name())) {
      return false;
    }
    Path file = directory.resolve(update.name());
    List<Path> modifiedDirectories = new ArrayList<>();
    boolean hasDirectory =
        update.isDeletion()
            ? Files.isRegularFile(file)
            : tryCreateDirectory(DurableFiles.getParent(file), modifiedDirectories);
    if (!hasDirectory || !locks.tryLockRef(file)) {
      return false;
    }
    modifiedPaths.addAll(modifiedDirectories);
    if (!Files.isRegularFile(file)) {
      if (update.isDeletion()
          || Files.exists(file)
          || !update.expectsValue(packedRefs.findValue(update.name()))) {
        return false;
      }
      LooseRefs.writeContent(file, update.newId().name());
      Collections.addAll(modifiedPaths, file, DurableFiles.getParent(file));
      looseRefCount++;
      return true;
    }
    ObjectId storedId = LooseRefs.parseValue(LooseRefs.readContent(file));
    if (storedId == null || !update.expectsValue(storedId)) {
      return true;
    }
    if (!update.isDeletion()) {
      LooseRefs.writeContent(file, update.newId().name());
      modifiedPaths.add(file);
      return true;
    }
    // Git may have read the file already, and be about to pack it.
    locks.lockPackedRefs();
    if (!packedRefs.findValue(update.name()).equals(ObjectId.zeroId())) {
      return false;
    }
    // looseRefCount stays, so that packing eventually removes the empty directories.
    Files.delete(file);
    modifiedPaths.add(DurableFiles.getParent(file));
    return true;
  }

  /** Returns false if a ref has the name of an ancestor, or git removes one meanwhile. */
  private boolean tryCreateDirectory(Path path, List<Path> modifiedDirectories) throws IOException {
    if (Files.exists(path)) {
      return Files.isDirectory(path);
    }
    Path parent = DurableFiles.getParent(path);
    try {
      if (path.equals(directory) || !tryCreateDirectory(parent, modifiedDirectories)) {
        return false;
      }
      Files.createDirectory(path);
    } catch (NoSuchFileException | FileAlreadyExistsException e) {
      return false;
    }
    modifiedDirectories.add(parent);
    return true;
  }

  private void rewritePackedRefs(List<RefUpdate> updates, boolean recovering) throws IOException {
    try (RefLocks locks = new RefLocks(directory)) {
      locks.lockPackedRefs();
      rewriteLockedPackedRefs(updates, recovering);
    }
  }

  /** Packs all loose refs, with {@code updates} applied, and then unlinks their files. */
  private void rewriteLockedPackedRefs(List<RefUpdate> updates, boolean recovering)
      throws IOException {
    SortedMap<String, UnaryOperator<ObjectId>> edits = new TreeMap<>();
    LooseRefs.Listing loose = LooseRefs.listRefs(directory);
    List<LooseRefs.LooseRef> obsoleteFiles = new ArrayList<>();
    for (RefUpdate update : updates) {
      LooseRefs.LooseRef file = loose.refs().get(update.name());
      if (recovering && file != null && isTorn(file.content())) {
        obsoleteFiles.add(file);
        edits.put(update.name(), _ -> update.newId());
      } else {
        edits.put(update.name(), stored -> update.expectsValue(stored) ? update.newId() : stored);
      }
    }
    for (var entry : loose.refs().entrySet()) {
      ObjectId looseId = LooseRefs.parseValue(entry.getValue().content());
      if (looseId != null) {
        ObjectId id = edits.getOrDefault(entry.getKey(), UnaryOperator.identity()).apply(looseId);
        edits.put(entry.getKey(), _ -> id);
        obsoleteFiles.add(entry.getValue());
      }
    }
    packedRefs.rewriteFile(edits);
    Failpoints.reach("git.refs.packed");
    for (LooseRefs.LooseRef file : obsoleteFiles) {
      if (file.content().equals(LooseRefs.readContent(file.path()))) {
        Files.deleteIfExists(file.path());
      }
    }
    if (recovering || !obsoleteFiles.isEmpty() || loose.directories().size() > 1) {
      syncDirectories(deleteEmptyDirectories(loose.directories()));
    }
    looseRefCount = 0;
  }

  /** A {@code git pack-refs} that is unlinking loose refs removes directories that become empty. */
  private static void syncDirectories(List<Path> directories) throws IOException {
    try {
      DurableFiles.sync(directories);
    } catch (NoSuchFileException e) {
      if (!Files.isDirectory(directories.getLast())) {
        throw e;
      }
      syncDirectories(directories.stream().filter(Files::isDirectory).toList());
    }
  }

  private static boolean isTorn(String content) {
    return LooseRefs.parseValue(content) == null && !content.startsWith(SYMBOLIC_PREFIX);
  }

  /** Returns the remaining directories, which always include the last one, refs/. */
  private static List<Path> deleteEmptyDirectories(List<Path> directories) {
    List<Path> remaining = new ArrayList<>();
    for (Path candidate : directories) {
      if (candidate.equals(directories.getLast()) || !candidate.toFile().delete()) {
        remaining.add(candidate);
      }
    }
    return remaining;
  }
}
