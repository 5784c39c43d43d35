package dev.mover.cli.api;

import dev.mover.git.wire.PacketLines;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.util.List;
import org.eclipse.jgit.transport.PacketLineOut;

/** Sends the commands of version 2 of git's protocol. */
public final class UploadPackCommands {
  private UploadPackCommands() {}

  /** Returns the response. {@code connection} is to a repository's git-upload-pack. */
  public static InputStream sendCommand(
      HttpURLConnection connection, String command, List<String> arguments) throws IOException {
    connection.setRequestProperty("Content-Type", "application/x-git-upload-pack-request");
    connection.setRequestProperty("Git-Protocol", "version=2");
    connection.setDoOutput(true);
    try (OutputStream body = connection.getOutputStream()) {
      PacketLines.writeLine(body, "command=" + command);
      new PacketLineOut(body).writeDelim();
      for (String argument : arguments) {
        PacketLines.writeLine(body, argument);
      }
      PacketLines.writeFlush(body);
    }
    return ApiClient.openSuccessfulBody(connection);
  }
}
