package dev.mover.git.pack.receive;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.mover.git.pack.io.ByteCursor;
import dev.mover.runtime.BulkOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.sha1.SHA1;

/** Computes the id, with SHA-1 collision detection, of a blob that passes through it. */
final class BlobHasher extends BulkOutputStream {
  private final SHA1 hasher = SHA1.newInstance();
  private final OutputStream output;
  private final ByteCursor cursor;

  /** The hashed bytes count toward the periodic yields of {@code cursor}. */
  BlobHasher(long sizeBytes, OutputStream output, ByteCursor cursor) {
    this.output = output;
    this.cursor = cursor;
    hasher.update(HashPipeline.encodeHashPrefix(OBJ_BLOB, sizeBytes));
  }

  ObjectId computeId() {
    return hasher.toObjectId();
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    hasher.update(bytes, offset, length);
    output.write(bytes, offset, length);
    cursor.yieldPeriodically(length);
  }
}
