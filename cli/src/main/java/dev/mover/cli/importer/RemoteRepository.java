package dev.mover.cli.importer;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.mover.cli.api.ApiClient;
import dev.mover.git.wire.PacketLines;
import dev.mover.git.wire.PushRequest;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.eclipse.jgit.internal.storage.pack.PackWriter;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.CoreConfig;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.storage.pack.PackConfig;
import org.eclipse.jgit.transport.ReceiveCommand;

/**
 * A repository behind a gateway, accessed over git's smart HTTP protocol. Unlike JGit's transport,
 * it streams a pack without buffering it and reports the bytes sent.
 */
final class RemoteRepository {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final String SYMBOLIC_HEAD_CAPABILITY = "symref=HEAD:";

  /** The remote refs, and HEAD's target unless HEAD is unborn. */
  record Advertisement(Map<String, ObjectId> refs, Optional<String> headTarget) {}

  private final ApiClient client;
  private final String name;

  RemoteRepository(ApiClient client, String name) {
    this.client = client;
    this.name = name;
  }

  Advertisement listRefs() throws IOException {
    Map<String, ObjectId> refs = new TreeMap<>();
    String capabilities = "";
    try (InputStream response =
        openResponse(
            client.openAuthorizedConnection(
                "/" + name + ".git/info/refs?service=git-upload-pack"))) {
      readSection(response);
      for (String line : readSection(response)) {
        List<String> parts =
            Splitter.on('\0').splitToList(line.substring(Constants.OBJECT_ID_STRING_LENGTH + 1));
        capabilities = parts.size() > 1 ? parts.get(1) : capabilities;
        if (parts.getFirst().startsWith(Constants.R_REFS) && !parts.getFirst().endsWith("^{}")) {
          refs.put(
              parts.getFirst(),
              ObjectId.fromString(line.substring(0, Constants.OBJECT_ID_STRING_LENGTH)));
        }
      }
    }
    return new Advertisement(
        refs,
        Splitter.on(' ')
            .splitToStream(capabilities)
            .filter(capability -> capability.startsWith(SYMBOLIC_HEAD_CAPABILITY))
            .map(capability -> capability.substring(SYMBOLIC_HEAD_CAPABILITY.length()))
            .findFirst());
  }

  /**
   * Applies {@code commands} atomically, sending the objects that are not reachable from {@code
   * remoteIds}. Compressed objects and deltas are copied from the source's packs.
   *
   * @param progress receives the size of each block sent
   */
  void push(
      Repository source,
      List<ReceiveCommand> commands,
      Set<ObjectId> remoteIds,
      LongConsumer progress)
      throws IOException {
    Set<ObjectId> newIds =
        commands.stream()
            .filter(command -> command.getType() != ReceiveCommand.Type.DELETE)
            .map(ReceiveCommand::getNewId)
            .collect(Collectors.toSet());
    try (PackWriter pack = new PackWriter(new PackConfig(), source.newObjectReader())) {
      pack.setIndexDisabled(true);
      pack.setUseBitmaps(true);
      // JGit would concatenate the packs of a multi-pack index, with the objects that they share.
      pack.setUseCachedPacks(!source.getConfig().get(CoreConfig.KEY).useMultiPackIndex());
      pack.setDeltaBaseAsOffset(true);
      // The receiver hashes every object and checks connectivity.
      pack.setReuseValidatingObjects(false);
      pack.preparePack(NullProgressMonitor.INSTANCE, newIds, remoteIds);

      HttpURLConnection connection =
          client.openAuthorizedConnection("/" + name + ".git/git-receive-pack");
      connection.setRequestProperty("Content-Type", "application/x-git-receive-pack-request");
      connection.setDoOutput(true);
      connection.setChunkedStreamingMode(BUFFER_BYTES);
      try (OutputStream body =
          new BufferedOutputStream(
              new ProgressOutputStream(connection.getOutputStream(), progress), BUFFER_BYTES)) {
        writeCommands(commands, body);
        if (!newIds.isEmpty()) {
          pack.writePack(NullProgressMonitor.INSTANCE, NullProgressMonitor.INSTANCE, body);
        }
      }
      verifyReport(connection, commands.size());
    }
  }

  private static void writeCommands(List<ReceiveCommand> commands, OutputStream body)
      throws IOException {
    PushRequest.writeAtomicCommands(
        Iterables.transform(
            commands,
            command ->
                new PushRequest.Command(
                    command.getOldId(),
                    command.getNewId(),
                    PacketLines.encodeText(command.getRefName()))),
        body);
  }

  private static void verifyReport(HttpURLConnection connection, int commandCount)
      throws IOException {
    try (InputStream response = openResponse(connection)) {
      List<String> report = readSection(response);
      if (!report.contains("unpack ok")
          || report.stream().filter(line -> line.startsWith("ok ")).count() != commandCount) {
        // In an atomic push, most refs fail only because another one did.
        throw new IOException(
            "the push was refused: "
                + report.stream()
                    .filter(line -> !line.equals("unpack ok") && !line.startsWith("ok "))
                    .min(Comparator.comparing((String line) -> line.contains("atomic")))
                    .orElse("the status report is incomplete"));
      }
    }
  }

  private static InputStream openResponse(HttpURLConnection connection) throws IOException {
    if (connection.getResponseCode() == HttpURLConnection.HTTP_OK) {
      return new BufferedInputStream(connection.getInputStream());
    }
    throw new IOException(
        "the gateway answered HTTP "
            + connection.getResponseCode()
            + ": "
            + new String(ApiClient.readBody(connection), StandardCharsets.UTF_8).strip());
  }

  /** Reads the lines up to a flush packet. */
  private static List<String> readSection(InputStream input) throws IOException {
    List<String> lines = new ArrayList<>();
    for (String line = PacketLines.readLine(input);
        line != null;
        line = PacketLines.readLine(input)) {
      if (line.startsWith("ERR ")) {
        throw new IOException(PacketLines.decodeText(line.substring("ERR ".length())));
      }
      lines.add(PacketLines.decodeText(line));
    }
    return lines;
  }

  private static final class ProgressOutputStream extends FilterOutputStream {
    private final LongConsumer progress;

    ProgressOutputStream(OutputStream output, LongConsumer progress) {
      super(output);
      this.progress = progress;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      out.write(bytes, offset, length);
      progress.accept(length);
    }
  }
}
