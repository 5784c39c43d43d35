package dev.mover.gateway.ssh;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/**
 * One receive-pack request: the commands, any push options, and a pack unless every command
 * deletes. The client may keep its stream open while it waits for the report.
 */
final class PushStream extends InputStream {
  private enum Part {
    COMMANDS,
    OPTIONS,
    PACK,
    END
  }

  private final InputStream input;
  private Part part = Part.COMMANDS;
  private InputStream content;
  private boolean hasOptions;
  private boolean hasPack;

  PushStream(InputStream input) {
    this.input = input;
    content = new SectionStream(input, this::observeCommand);
  }

  @Override
  public int read() throws IOException {
    byte[] single = readNBytes(1);
    return single.length == 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    while (part != Part.END) {
      int byteCount = content.read(target, offset, length);
      if (byteCount >= 0) {
        return byteCount;
      }
      beginNextPart();
    }
    return length == 0 ? 0 : -1;
  }

  private void beginNextPart() {
    if (part == Part.COMMANDS && hasOptions) {
      part = Part.OPTIONS;
      content = new SectionStream(input, _ -> {});
    } else if (part != Part.PACK && hasPack) {
      part = Part.PACK;
      content = new PackStream(input);
    } else {
      part = Part.END;
    }
  }

  /** A malformed command expects no pack, so that its refusal does not wait for one. */
  private void observeCommand(String line) {
    int newIdStart = Constants.OBJECT_ID_STRING_LENGTH + 1;
    hasPack |=
        line.indexOf(' ') == newIdStart - 1
            && !line.startsWith(ObjectId.zeroId().name(), newIdStart);
    int separator = line.indexOf('\0');
    if (separator >= 0) {
      hasOptions =
          Splitter.on(' ')
              .splitToList(line.substring(separator + 1).strip())
              .contains("push-options");
    }
  }
}
