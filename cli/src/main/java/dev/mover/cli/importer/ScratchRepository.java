package dev.mover.cli.importer;

import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.mover.git.proto.Author;
import dev.mover.git.proto.ImportHeader;
import dev.mover.git.proto.WriteHeader;
import dev.mover.git.store.GitResourceStore;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PushReport;
import dev.mover.git.wire.PushRequest;
import dev.mover.protocol.Change;
import dev.mover.protocol.Payload;
import dev.mover.protocol.Receipt;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ProgressListener;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import dev.mover.storage.spi.WriteDecision;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The target of a dry run: a storage node's store, with all its checks, in a temporary directory.
 */
final class ScratchRepository implements PushTarget, PayloadFiles, Closeable {
  private final Path directory;
  private final CopyStore store;

  ScratchRepository() throws IOException {
    directory = Files.createTempDirectory("mover-dry-run-");
    store =
        new GitResourceStore()
            .create(
                directory.resolve("replica"),
                ResourceSpec.newBuilder().setKind(ResourceKind.REPOSITORY).build());
  }

  @Override
  public InputStream sendPush(RequestBody request) throws IOException {
    Path requestFile = directory.resolve("request");
    try (OutputStream output = Files.newOutputStream(requestFile)) {
      GitRequests.encodeImport(
              Author.newBuilder().setIsAdmin(true).build(),
              ImportHeader.getDefaultInstance(),
              request)
          .writeTo(output);
    }
    ByteString outcome = applyWrite(requestFile);
    ByteString.Output report = ByteString.newOutput();
    try (Closer streams = Closer.create()) {
      PushRequest.Source commands =
          () -> {
            InputStream input =
                streams.register(new BufferedInputStream(Files.newInputStream(requestFile)));
            var _ = GitRequests.parseHeader(input, WriteHeader.parser());
            return input;
          };
      PushReport.writeOutcome(PushRequest.parse(commands), outcome, report);
    }
    return report.toByteString().newInput();
  }

  @Override
  public Path allocateTemporaryPath() {
    return directory.resolve(RandomIds.generateId());
  }

  @Override
  public Payload addPayload(Path temporaryFile) throws IOException {
    Payload payload =
        Payload.newBuilder()
            .setId(RandomIds.generateId())
            .setCrc32C(MoreFiles.asByteSource(temporaryFile).hash(Hashing.crc32c()).asInt())
            .build();
    Files.move(temporaryFile, getPath(payload));
    return payload;
  }

  @Override
  public Path getPath(Payload payload) {
    return directory.resolve(payload.getId());
  }

  @Override
  public void close() throws IOException {
    store.close();
    DurableFiles.deleteRecursively(directory);
  }

  private ByteString applyWrite(Path requestFile) throws IOException {
    try (InputStream input = Files.newInputStream(requestFile);
        PreparedWrite write = store.prepareWrite(input, this, ProgressListener.NONE)) {
      WriteDecision decision = store.decideWrites(List.of(write)).getFirst();
      store.apply(
          Change.newBuilder()
              .setReceipt(Receipt.newBuilder().setVersion(store.getVersionedDigest().version() + 1))
              .setBody(decision.body())
              .addAllPayloads(write.getPayloads())
              .build(),
          this);
      return decision.outcome();
    }
  }
}
