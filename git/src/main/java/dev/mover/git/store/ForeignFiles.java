package dev.mover.git.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.wire.PacketLines;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.FileTree;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/**
 * The files of a replica, outside refs/, that neither the store nor git's maintenance explains. The
 * digest does not cover them, so no move carries them. Each is a path relative to the replica.
 */
record ForeignFiles(Path directory, List<String> names) {
  private static final int MAX_REF_FILE_BYTES = 16 << 20;

  /** What the store writes, and what git derives from it or writes only temporarily. */
  private static final Pattern EXPLAINED_FILE =
      Pattern.compile(
          String.join(
              "|",
              "HEAD(\\.tmp)?|mover-state(\\.tmp)?|packed-refs(\\.(tmp|new))?",
              "objects/pack/pack-[0-9a-f]{32}\\.pack",
              "objects/pack/[^/]*\\.(idx|keep|rev|bitmap|mtimes)",
              "objects/pack/multi-pack-index.*|objects/info/(packs|commit-graph.*)",
              "info/refs.*|gc\\.(pid|log)|objects/(.*/)?(tmp_|\\.tmp-).*",
              "([A-Z_]+|config|packed-refs|shallow|gc\\.(pid|log)|objects/.*)\\.lock"));

  private static final Pattern LOOSE_OBJECT =
      Pattern.compile("objects/([0-9a-f]{2})/([0-9a-f]{38})");
  private static final Pattern PACK = Pattern.compile("objects/pack/[^/]*\\.pack");
  private static final Pattern GIT_PACK = Pattern.compile("objects/pack/pack-[0-9a-f]{40}\\.pack");

  /** ORIG_HEAD, FETCH_HEAD and the like, and the refs of linked work trees. */
  private static final Pattern REF_FILE =
      Pattern.compile("[^/]+|worktrees/[^/]+/([A-Z_]+|refs/.+)");

  private static final Pattern REF_LINE = Pattern.compile("([0-9a-f]{40})(\\s.*)?", Pattern.DOTALL);

  /** Git's bookkeeping, whose objects are saved as dangling ones. */
  private static final Pattern GIT_STATE_FILE =
      Pattern.compile("[A-Z_]+|config|description|shallow|(worktrees|hooks|logs|info)/.*");

  static ForeignFiles list(Path directory) throws IOException {
    return DurableFiles.exists(directory, LinkOption.NOFOLLOW_LINKS)
        ? select(FileTree.read(directory))
        : new ForeignFiles(directory, List.of());
  }

  static ForeignFiles select(FileTree tree) throws IOException {
    List<String> names = new ArrayList<>();
    for (FileTree.Entry entry : tree.entries()) {
      String name = entry.path().toString();
      boolean isExplained =
          entry.isDirectory()
              || name.startsWith(Constants.R_REFS)
              || (name.equals(Constants.CONFIG)
                  ? entry.isRegularFile()
                      && RepositoryFiles.isOwnConfig(tree.getPath(entry), entry.sizeBytes())
                  : EXPLAINED_FILE.matcher(name).matches());
      if (!isExplained) {
        names.add(name);
      }
    }
    return new ForeignFiles(tree.directory(), names);
  }

  /** Unlike the other files, these cannot remain from an interrupted flush or restore. */
  boolean hasObjectsOfGit() {
    return names.stream()
        .anyMatch(name -> LOOSE_OBJECT.matcher(name).matches() || GIT_PACK.matcher(name).matches());
  }

  /** Throws unless every file only repeats objects that {@code storedObjects} has. */
  void verifyRedundant(ObjectReader storedObjects) throws IOException {
    for (String name : names) {
      if (!isRedundant(name, storedObjects)) {
        throw new CorruptCopyException("another program has written " + name);
      }
    }
  }

  /** Returns the files that only repeat objects that {@code storedObjects} has. */
  ForeignFiles selectRedundant(ObjectReader storedObjects) throws IOException {
    List<String> redundantNames = new ArrayList<>();
    for (String name : names) {
      if (isRedundant(name, storedObjects)) {
        redundantNames.add(name);
      }
    }
    return new ForeignFiles(directory, redundantNames);
  }

  private boolean isRedundant(String name, ObjectReader storedObjects) throws IOException {
    Matcher loose = LOOSE_OBJECT.matcher(name);
    return loose.matches()
        ? storedObjects.findObject(ObjectId.fromString(loose.group(1) + loose.group(2))) != null
        : PACK.matcher(name).matches() && isRedundantPack(name, storedObjects);
  }

  /** Deletes the loose objects and packs among the files, and what git has derived from them. */
  void deleteObjects() throws IOException {
    for (String name : names) {
      if (PACK.matcher(name).matches()) {
        Files.deleteIfExists(directory.resolve("objects/pack/multi-pack-index"));
        for (String extension : List.of("idx", "keep", "rev", "bitmap", "mtimes")) {
          Files.deleteIfExists(directory.resolve(name.replaceFirst("pack$", extension)));
        }
      }
      if (name.startsWith(Constants.OBJECTS + "/")) {
        Files.deleteIfExists(directory.resolve(name));
      }
    }
    DurableFiles.deleteRecursively(directory.resolve("objects/info/commit-graph"));
    DurableFiles.deleteRecursively(directory.resolve("objects/info/commit-graphs"));
  }

  /** Returns each object id that a ref file names. Its later lines have the suffixes .2, .3, ... */
  Map<String, String> readRefs() throws IOException {
    Map<String, String> refs = new TreeMap<>();
    List<String> candidates = new ArrayList<>(names);
    candidates.add(Constants.HEAD);
    for (String name : candidates) {
      List<String> ids = readIds(name);
      for (int index = 0; index < ids.size(); index++) {
        refs.put(
            PacketLines.encodeText(name) + (index == 0 ? "" : "." + (index + 1)), ids.get(index));
      }
    }
    return refs;
  }

  /** Returns the files that hold neither objects, refs nor git's bookkeeping. */
  List<String> listUnknownFiles() throws IOException {
    List<String> unknownFiles = new ArrayList<>();
    for (String name : names) {
      if (!LOOSE_OBJECT.matcher(name).matches()
          && !PACK.matcher(name).matches()
          && !GIT_STATE_FILE.matcher(name).matches()
          && readIds(name).isEmpty()) {
        unknownFiles.add(name);
      }
    }
    return unknownFiles;
  }

  /** Returns nothing unless every line of the file starts with an id. */
  private List<String> readIds(String name) throws IOException {
    Path file = directory.resolve(name);
    if (!REF_FILE.matcher(name).matches()
        || DurableFiles.findAttributes(file)
            .filter(found -> found.isRegularFile() && found.size() <= MAX_REF_FILE_BYTES)
            .isEmpty()) {
      return List.of();
    }
    List<String> ids = new ArrayList<>();
    for (String line :
        Splitter.on('\n')
            .trimResults()
            .omitEmptyStrings()
            .split(Files.readString(file, ISO_8859_1))) {
      Matcher ref = REF_LINE.matcher(line);
      if (!ref.matches()) {
        return List.of();
      }
      ids.add(ref.group(1));
    }
    return ids;
  }

  private boolean isRedundantPack(String name, ObjectReader storedObjects) throws IOException {
    Pack pack;
    try {
      pack =
          DivergedRepository.openPack(
              directory.resolve(name), directory.resolve(name.replaceFirst("pack$", "idx")));
    } catch (NoSuchFileException | EOFException e) {
      return false;
    }
    pack.retain();
    try {
      pack.verifyIndex();
      ByteCursor cursor = new ByteCursor();
      for (int position = 0; position < pack.getObjectCount(); position++) {
        if (storedObjects.findObject(pack.getId(position, cursor)) == null) {
          return false;
        }
      }
      return true;
    } finally {
      pack.release();
    }
  }
}
