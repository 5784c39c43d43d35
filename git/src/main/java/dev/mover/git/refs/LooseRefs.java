package dev.mover.git.refs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** The files that hold one ref each: HEAD and everything below refs/. */
final class LooseRefs {
  private static final int MAX_CONTENT_BYTES = 4096;

  /** A ref file and its content without trailing white space. */
  record LooseRef(Path path, String content) {}

  /** The refs by name, and the directories with children before their parents. */
  record Listing(Map<String, LooseRef> refs, List<Path> directories) {}

  private LooseRefs() {}

  static Listing listRefs(Path repositoryDirectory) throws IOException {
    Listing listing = new Listing(new HashMap<>(), new ArrayList<>());
    listDirectory(repositoryDirectory.resolve("refs"), Constants.R_REFS, listing);
    return listing;
  }

  /** Returns the content without trailing white space, or null if there is no such file. */
  static @Nullable String readContent(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(channel.size(), MAX_CONTENT_BYTES));
      while (buffer.hasRemaining() && channel.read(buffer) >= 0) {}
      return new String(buffer.array(), 0, buffer.position(), ISO_8859_1).stripTrailing();
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  /** Returns the id in {@code content}, or null if it is symbolic, zero or malformed. */
  static @Nullable ObjectId parseValue(@Nullable String content) {
    ObjectId id =
        content != null && ObjectId.isId(content)
            ? ObjectId.fromString(content.getBytes(ISO_8859_1), 0)
            : ObjectId.zeroId();
    return id.equals(ObjectId.zeroId()) ? null : id;
  }

  /** Overwrites {@code file} in place, which needs no new inode and no directory fsync. */
  static void writeContent(Path file, String content) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      ByteBuffer buffer = ByteBuffer.wrap((content + '\n').getBytes(ISO_8859_1));
      while (buffer.hasRemaining()) {
        channel.write(buffer);
      }
      channel.truncate(buffer.limit());
    }
  }

  /** The JVM encodes other file names according to the locale, which may lose bytes. */
  static boolean isPortableName(String name) {
    return CharMatcher.ascii().matchesAllOf(name);
  }

  private static void listDirectory(Path directory, String prefix, Listing listing)
      throws IOException {
    try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
      for (Path child : children) {
        String component = getBinaryFileName(child);
        if (RefNames.isReservedComponent(component)) {
          continue;
        }
        if (Files.isDirectory(child)) {
          listDirectory(child, prefix + component + '/', listing);
          continue;
        }
        String content = readContent(child);
        if (content != null) {
          listing.refs().put(prefix + component, new LooseRef(child, content));
        } else if (Files.isSymbolicLink(child)) {
          listing.refs().put(prefix + component, new LooseRef(child, "symbolic link"));
        }
      }
      listing.directories().add(directory);
    } catch (NoSuchFileException e) {
      // A concurrent `git pack-refs` removes directories after it has packed their refs.
    }
  }

  /** A path's URI percent-encodes the raw bytes of its name in any locale. */
  private static String getBinaryFileName(Path path) {
    String name = path.getFileName().toString();
    if (isPortableName(name) && name.indexOf('?') < 0) {
      return name;
    }
    String encoded = CharMatcher.is('/').trimTrailingFrom(path.toUri().getRawPath());
    return URLDecoder.decode(
        encoded.substring(encoded.lastIndexOf('/') + 1).replace("+", "%2B"), ISO_8859_1);
  }
}
