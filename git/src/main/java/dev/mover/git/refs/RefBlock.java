package dev.mover.git.refs;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.git.wire.PacketLines;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/**
 * Consecutive refs of a large table, with their advertisement lines. Versions of a table share the
 * blocks that no update touched, so a push invalidates one block instead of the whole
 * advertisement.
 */
public final class RefBlock {
  private final Iterable<Ref> refs;
  private final ByteString packetLines;
  private volatile boolean knownWithoutTags;

  RefBlock(Iterable<Ref> refs) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    for (Ref ref : refs) {
      PacketLines.writeLine(lines, ref.getId().name() + ' ' + ref.getName());
    }
    this.refs = refs;
    this.packetLines = UnsafeByteOperations.unsafeWrap(lines.toByteArray());
  }

  public Iterable<Ref> getRefs() {
    return refs;
  }

  /** Returns one pkt-line "ID NAME" for each ref. */
  public ByteString getPacketLines() {
    return packetLines;
  }

  public boolean hasAnnotatedTags(TagPeeler peeler) throws IOException {
    if (!knownWithoutTags) {
      for (Ref ref : refs) {
        if (ref.findTagTarget(peeler) != null) {
          return true;
        }
      }
      knownWithoutTags = true;
    }
    return false;
  }
}
