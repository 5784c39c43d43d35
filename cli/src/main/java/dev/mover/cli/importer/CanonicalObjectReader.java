package dev.mover.cli.importer;

import com.google.common.primitives.Bytes;
import dev.mover.git.pack.PackLimits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.util.RawParseUtils;

/**
 * A reader for traversals only. It rewrites what git and storage nodes accept and JGit's traversal
 * refuses: a tree mode such as 644, a commit header such as "project", and a very large object.
 */
final class CanonicalObjectReader extends ObjectReader.Filter {
  private static final byte[] PARENT_PREFIX = Constants.encodeASCII("parent ");

  private final ObjectReader reader;

  /** Closing this closes {@code reader}. */
  CanonicalObjectReader(ObjectReader reader) {
    this.reader = reader;
  }

  @Override
  protected ObjectReader delegate() {
    return reader;
  }

  @Override
  public ObjectLoader open(AnyObjectId id) throws IOException {
    return open(id, OBJ_ANY);
  }

  @Override
  public ObjectLoader open(AnyObjectId id, int typeHint) throws IOException {
    ObjectLoader loader = reader.open(id, typeHint);
    int type = loader.getType();
    if (type == Constants.OBJ_BLOB) {
      return loader;
    }
    byte[] content = loader.getCachedBytes(PackLimits.MAX_DECODED_BYTES);
    return new ObjectLoader.SmallObject(
        type,
        switch (type) {
          case Constants.OBJ_TREE -> canonicalizeModes(content);
          case Constants.OBJ_COMMIT -> canonicalizeHeaders(content);
          default -> content;
        });
  }

  /** JGit takes each header after the tree that starts with "p" for a parent. */
  private static byte[] canonicalizeHeaders(byte[] commit) {
    int start = RawParseUtils.nextLF(commit, 0);
    while (RawParseUtils.match(commit, start, PARENT_PREFIX) >= 0) {
      start = RawParseUtils.nextLF(commit, start);
    }
    return start < commit.length && commit[start] != 'p'
        ? commit
        : Bytes.concat(Arrays.copyOf(commit, start), new byte[] {'\n'});
  }

  /** Copies a malformed remainder unchanged, so that the traversal reports it. */
  private static byte[] canonicalizeModes(byte[] tree) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(tree.length);
    int start = 0;
    while (start < tree.length) {
      int mode = 0;
      int modeEnd = start;
      for (; modeEnd < tree.length && tree[modeEnd] >= '0' && tree[modeEnd] <= '7'; modeEnd++) {
        mode = (mode << 3) + tree[modeEnd] - '0';
      }
      int nameEnd = modeEnd;
      while (nameEnd < tree.length && tree[nameEnd] != 0) {
        nameEnd++;
      }
      int end = nameEnd + 1 + Constants.OBJECT_ID_LENGTH;
      if (modeEnd == start || end > tree.length) {
        break;
      }
      FileMode canonicalMode =
          switch (mode & FileMode.TYPE_MASK) {
            case FileMode.TYPE_TREE -> FileMode.TREE;
            case FileMode.TYPE_FILE, FileMode.TYPE_SYMLINK -> FileMode.REGULAR_FILE;
            default -> FileMode.GITLINK;
          };
      byte[] digits = new byte[canonicalMode.copyToLength()];
      canonicalMode.copyTo(digits, 0);
      output.writeBytes(digits);
      output.write(tree, modeEnd, end - modeEnd);
      start = end;
    }
    output.write(tree, start, tree.length - start);
    return output.toByteArray();
  }
}
