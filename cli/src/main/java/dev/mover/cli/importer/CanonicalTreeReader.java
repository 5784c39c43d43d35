package dev.mover.cli.importer;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;

/**
 * A reader for traversals only. It rewrites the modes of a tree as git and storage nodes interpret
 * them, because JGit's traversal refuses a mode such as 644, which they treat as a submodule's.
 */
final class CanonicalTreeReader extends ObjectReader.Filter {
  private final ObjectReader reader;

  /** Closing this closes {@code reader}. */
  CanonicalTreeReader(ObjectReader reader) {
    this.reader = reader;
  }

  @Override
  protected ObjectReader delegate() {
    return reader;
  }

  @Override
  public ObjectLoader open(AnyObjectId id, int typeHint) throws IOException {
    ObjectLoader loader = reader.open(id, typeHint);
    return typeHint == Constants.OBJ_TREE
        ? new ObjectLoader.SmallObject(
            typeHint, canonicalizeModes(loader.getCachedBytes(Integer.MAX_VALUE)))
        : loader;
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
