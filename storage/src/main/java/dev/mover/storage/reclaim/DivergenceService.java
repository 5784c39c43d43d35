package dev.mover.storage.reclaim;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.server.RpcExchange;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.replica.DeviceErrors;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.spi.DivergedReplica;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Serves this member's files of DIVERGED copies, so that an operator can compare and save them. */
public final class DivergenceService {
  @FunctionalInterface
  private interface ReplicaReader {
    void writeResponse(DivergedReplica files, OutputStream body) throws IOException;
  }

  private final ReplicaSet replicas;

  public DivergenceService(ReplicaSet replicas) {
    this.replicas = replicas;
  }

  public void registerMethods(RpcServer server) {
    server.registerStreaming(
        StorageMethods.LIST_DIVERGED,
        (id, exchange) ->
            serveReplica(
                id,
                exchange,
                (files, body) -> files.listEntries(entry -> entry.writeDelimitedTo(body))));
    server.registerStreaming(
        StorageMethods.EXPORT_DIVERGED,
        (id, exchange) -> serveReplica(id, exchange, DivergedReplica::exportContent));
    server.registerStreaming(
        StorageMethods.EXPORT_DIVERGED_SELECTION,
        (request, exchange) ->
            serveReplica(
                request.getCopy(),
                exchange,
                (files, body) -> files.exportSelection(request.getSelection(), body)));
  }

  /**
   * Hashes the relative path and the content of every file, and the target of every link. A file
   * that fails with EIO counts by its inode, size and change time, so that it can be discarded.
   */
  static ByteString computeFingerprint(Replica replica) throws IOException {
    Path directory = replica.getPath();
    DivergedReplica files = replica.openDivergedFiles();
    Hasher fingerprint = Hashing.sha256().newHasher();
    for (Path path : listPaths(directory)) {
      Hasher content = Hashing.sha256().newHasher();
      if (Files.isSymbolicLink(path)) {
        content.putBoolean(true).putString(Files.readSymbolicLink(path).toString(), UTF_8);
      } else if (Files.isRegularFile(path)) {
        try {
          Failpoints.reach("storage.hashFile");
          files.hashFile(path, content.putBoolean(false));
        } catch (IOException e) {
          if (!DeviceErrors.isDeviceError(e)) {
            throw e;
          }
          String attributes =
              new TreeMap<>(Files.readAttributes(path, "unix:ino,size,ctime")).toString();
          content = Hashing.sha256().newHasher().putString(attributes, UTF_8);
        }
      } else {
        continue;
      }
      fingerprint
          .putString(directory.relativize(path) + "\0", UTF_8)
          .putBytes(content.hash().asBytes());
    }
    return ByteString.copyFrom(fingerprint.hash().asBytes());
  }

  private void serveReplica(CopyId id, RpcExchange<Empty> exchange, ReplicaReader reader)
      throws RpcException {
    try {
      Replica replica = replicas.getReplica(id);
      if (replica.getRecord().getState() != CopyState.DIVERGED) {
        throw new IOException("its state is " + replica.getRecord().getState());
      }
      exchange.respond(Empty.getDefaultInstance());
      reader.writeResponse(replica.openDivergedFiles(), exchange.getResponseBody());
    } catch (IOException e) {
      throw new RpcException(
          RpcException.Status.INVALID,
          "cannot read the diverged copy " + Copies.formatId(id) + ": " + e.getMessage());
    }
  }

  static List<Path> listPaths(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted().toList();
    } catch (UncheckedIOException e) {
      throw new IOException("cannot list " + directory, e);
    }
  }
}
