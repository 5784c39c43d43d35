package dev.mover.directory;

import com.google.common.io.ByteStreams;
import com.google.protobuf.Int64Value;
import dev.mover.protocol.DirectoryCheckpoint;
import dev.mover.protocol.NodeAddress;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcExchange;
import dev.mover.runtime.file.DurableFiles;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Sends the files of a database checkpoint from one member to another. */
final class CheckpointTransfer {
  private static final Duration INACTIVITY_TIMEOUT = Duration.ofMinutes(1);

  private CheckpointTransfer() {}

  static void sendFiles(Path directory, RpcExchange<DirectoryCheckpoint> exchange)
      throws IOException {
    List<Path> files;
    try (Stream<Path> listing = Files.list(directory)) {
      files = listing.toList();
    }
    DirectoryCheckpoint.Builder manifest = DirectoryCheckpoint.newBuilder();
    for (Path file : files) {
      manifest.addFiles(
          DirectoryCheckpoint.File.newBuilder()
              .setName(file.getFileName().toString())
              .setSizeBytes(Files.size(file)));
    }
    exchange.respond(manifest.build());
    OutputStream body = exchange.getResponseBody();
    for (Path file : files) {
      Files.copy(file, body);
    }
  }

  /** Durably writes a checkpoint of {@code peer} into the new {@code directory}. */
  static void receiveFiles(RpcClient client, NodeAddress peer, long minimumIndex, Path directory)
      throws IOException {
    List<Path> paths = new ArrayList<>(List.of(Files.createDirectory(directory)));
    try (RpcCall<DirectoryCheckpoint> call =
        client.open(
            peer.getAddress(),
            DirectoryMethods.FETCH_CHECKPOINT,
            Int64Value.of(minimumIndex),
            INACTIVITY_TIMEOUT)) {
      DirectoryCheckpoint manifest = call.awaitResponse();
      InputStream body = call.getResponseBody();
      for (DirectoryCheckpoint.File file : manifest.getFilesList()) {
        if (!file.getName().matches("\\w[\\w.-]*")) {
          throw new IOException("checkpoint file name '" + file.getName() + "' is invalid");
        }
        Path path = directory.resolve(file.getName());
        long sizeBytes = Files.copy(ByteStreams.limit(body, file.getSizeBytes()), path);
        if (sizeBytes != file.getSizeBytes()) {
          throw new EOFException(
              path + " has " + sizeBytes + " bytes, expected " + file.getSizeBytes());
        }
        paths.add(path);
      }
    }
    DurableFiles.sync(paths);
  }
}
