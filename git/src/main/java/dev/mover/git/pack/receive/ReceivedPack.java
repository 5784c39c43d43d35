package dev.mover.git.pack.receive;

import com.google.protobuf.ByteString;
import java.nio.file.Path;

/** A validated, self-contained pack. */
public sealed interface ReceivedPack {
  /** The push has no objects. */
  record NoObjects() implements ReceivedPack {}

  /** The arguments of {@code Pack.withCompactIndex}. */
  record InMemory(ByteString data, ByteString compactIndex) implements ReceivedPack {}

  /** Temporary files, which closing the {@link PackReceiver} deletes unless they were renamed. */
  record InFiles(Path data, Path gitIndex, int objectCount) implements ReceivedPack {}
}
