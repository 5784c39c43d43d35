package dev.mover.volume;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A run of bytes that is either allocated or a hole, which reads as zeros. */
public record Extent(long lengthBytes, boolean allocated) {
  /** The most extents in one response. */
  public static final int MAX_COUNT = 8192;

  /** The heap that the longest list and its encoding need. */
  public static final int MAX_LIST_MEMORY_BYTES = MAX_COUNT * 48;

  public static void writeList(List<Extent> extents, DataOutputStream output) throws IOException {
    output.writeInt(extents.size());
    for (Extent extent : extents) {
      output.writeLong(extent.lengthBytes);
      output.writeBoolean(extent.allocated);
    }
  }

  public static List<Extent> readList(DataInputStream input) throws IOException {
    int count = input.readInt();
    if (count < 1 || count > MAX_COUNT) {
      throw new IOException("extent count %d is outside 1..%d".formatted(count, MAX_COUNT));
    }
    List<Extent> extents = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      extents.add(new Extent(input.readLong(), input.readBoolean()));
    }
    return extents;
  }
}
