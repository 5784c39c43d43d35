package dev.mover.git.pack.verify;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.PackLimits;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.object.ObjectParser;
import dev.mover.git.pack.object.TreeDifference;
import dev.mover.git.pack.write.PackEncoder;
import dev.mover.runtime.file.DurableFiles;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;
import org.eclipse.jgit.errors.CorruptObjectException;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/**
 * The objects that other programs wrote to a replica: loose objects, and those of unlisted packs.
 */
public final class ForeignObjects implements AutoCloseable {
  private static final int MAX_OBJECT_COUNT = 1_000_000;
  private static final int MAX_HEADER_BYTES = 32;
  private static final int UNKNOWN_TYPE = Constants.OBJ_BAD;
  private static final Pattern LOOSE_HEADER = Pattern.compile("(commit|tree|blob|tag) \\d+\0");
  private static final List<String> TYPE_NAMES = List.of("", "commit", "tree", "blob", "tag");

  private final ObjectReader reader;
  private final Map<ObjectId, Path> looseFiles = new HashMap<>();
  private final Set<ObjectId> ids = new LinkedHashSet<>();

  /**
   * A loose object that does not match its id is left out and reported to {@code problems}.
   *
   * @param listedPacks those that only {@link #writeReachablePack} reads
   */
  public ForeignObjects(
      Path objectDirectory, List<Pack> packs, List<Pack> listedPacks, Consumer<String> problems)
      throws IOException {
    for (int prefix = 0; prefix < 256; prefix++) {
      addLooseObjects(objectDirectory.resolve("%02x".formatted(prefix)), problems);
    }
    PackLimits.checkLimit(
        "the number of foreign objects",
        ids.size() + packs.stream().mapToLong(Pack::getObjectCount).sum(),
        MAX_OBJECT_COUNT);
    reader =
        new ObjectReader(Stream.concat(packs.stream(), listedPacks.stream()).toList(), List.of());
    try {
      ByteCursor cursor = new ByteCursor();
      for (Pack pack : packs) {
        for (int position = 0; position < pack.getObjectCount(); position++) {
          ids.add(pack.getId(position, cursor));
        }
      }
    } catch (IOException | RuntimeException e) {
      reader.close();
      throw e;
    }
  }

  /** Returns the objects that no other foreign object refers to. */
  public Set<ObjectId> findRoots() throws IOException {
    Set<ObjectId> roots = new HashSet<>(ids);
    for (ObjectId id : ids) {
      ObjectParser.visitLinks(
          readObject(id), TreeDifference.EMPTY_TREE, (link, _) -> roots.remove(link.copy()));
    }
    return roots;
  }

  /** Writes every object as one pack without deltas. */
  public void writePack(OutputStream output) throws IOException {
    writeObjects(ids, output);
  }

  /**
   * Writes what {@code wants} reach, foreign or not. As in a fetch, it leaves out the commits that
   * {@code haves} reach, and the trees of those that are parents of the others.
   */
  public void writeReachablePack(List<ObjectId> wants, List<ObjectId> haves, OutputStream output)
      throws IOException {
    IntPredicate isHistory = type -> type == Constants.OBJ_COMMIT || type == Constants.OBJ_TAG;
    Set<ObjectId> common = collectReachable(haves, Set.of(), isHistory);
    Set<ObjectId> boundary = new HashSet<>();
    for (ObjectId id : collectReachable(wants, common, isHistory)) {
      ObjectParser.visitLinks(
          readObject(id), TreeDifference.EMPTY_TREE, (link, _) -> boundary.add(link.copy()));
    }
    boundary.retainAll(common);
    common.addAll(collectReachable(boundary, Set.of(), type -> type != Constants.OBJ_COMMIT));
    writeObjects(collectReachable(wants, common, _ -> true), output);
  }

  /** Skips a missing object, for which the receiver refuses the pack. */
  private Set<ObjectId> collectReachable(
      Collection<ObjectId> roots, Set<ObjectId> excluded, IntPredicate followsType)
      throws IOException {
    Set<ObjectId> reached = new LinkedHashSet<>();
    Deque<ObjectId> unread = new ArrayDeque<>();
    ObjectParser.LinkVisitor visitor =
        (link, type) -> {
          ObjectId id = link.copy();
          if ((type == UNKNOWN_TYPE || followsType.test(type))
              && !excluded.contains(id)
              && (looseFiles.containsKey(id) || reader.findObject(id) != null)
              && reached.add(id)
              && type != Constants.OBJ_BLOB) {
            unread.add(id);
          }
        };
    for (ObjectId root : roots) {
      visitor.visitLink(root, UNKNOWN_TYPE);
    }
    while (!unread.isEmpty()) {
      PackLimits.checkLimit("the number of reachable objects", reached.size(), MAX_OBJECT_COUNT);
      ObjectParser.visitLinks(readObject(unread.remove()), TreeDifference.EMPTY_TREE, visitor);
    }
    return reached;
  }

  private void writeObjects(Set<ObjectId> selectedIds, OutputStream output) throws IOException {
    MessageDigest checksum = Constants.newMessageDigest();
    try (PackEncoder encoder = new PackEncoder(new DigestOutputStream(output, checksum), 0)) {
      encoder.write(PackEncoder.encodePackHeader(selectedIds.size()));
      for (ObjectId id : selectedIds) {
        encoder.writeWholeObject(readObject(id));
      }
    }
    output.write(checksum.digest());
  }

  @Override
  public void close() {
    reader.close();
  }

  private void addLooseObjects(Path directory, Consumer<String> problems) throws IOException {
    for (Path file :
        DurableFiles.isDirectory(directory) ? MoreFiles.listFiles(directory) : List.<Path>of()) {
      String name = String.valueOf(directory.getFileName()) + file.getFileName();
      if (ObjectId.isId(name)) {
        ObjectId id = ObjectId.fromString(name);
        try {
          readLooseObject(file, id);
          looseFiles.put(id, file);
          ids.add(id);
        } catch (CorruptObjectException | ZipException | EOFException e) {
          problems.accept("loose object " + name + " is corrupt: " + e.getMessage());
        }
      }
    }
  }

  private GitObject readObject(ObjectId id) throws IOException {
    Path file = looseFiles.get(id);
    return file == null ? reader.readObject(id) : readLooseObject(file, id);
  }

  @CanIgnoreReturnValue
  private static GitObject readLooseObject(Path file, ObjectId id) throws IOException {
    byte[] bytes;
    try (InputStream input = new InflaterInputStream(Files.newInputStream(file))) {
      bytes = input.readNBytes(PackLimits.MAX_DECODED_BYTES);
      if (input.read() >= 0) {
        throw new IOException(
            "loose object " + id.name() + " exceeds " + PackLimits.MAX_DECODED_BYTES + " bytes");
      }
    }
    Matcher header =
        LOOSE_HEADER.matcher(
            new String(bytes, 0, Math.min(bytes.length, MAX_HEADER_BYTES), ISO_8859_1));
    if (!header.lookingAt() || id.compareTo(Constants.newMessageDigest().digest(bytes), 0) != 0) {
      throw new CorruptObjectException("its content does not match its id");
    }
    return new GitObject(
        TYPE_NAMES.indexOf(header.group(1)), Arrays.copyOfRange(bytes, header.end(), bytes.length));
  }
}
