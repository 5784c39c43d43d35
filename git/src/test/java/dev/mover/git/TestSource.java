package dev.mover.git;

import com.google.protobuf.ByteString;
import dev.mover.git.proto.SnapshotHeader;
import dev.mover.git.proto.SnapshotRequest;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.DirectSnapshotSource;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A snapshot in the same process, which counts requests and can fail or alter responses. */
final class TestSource extends DirectSnapshotSource {
  private final CopySnapshot snapshot;
  int requestCount;
  int walkCount;
  Predicate<SnapshotRequest> failingRequests = _ -> false;
  long transferredBytes;
  Consumer<byte[]> mutation = _ -> {};
  Consumer<SnapshotHeader.Builder> headerMutation = _ -> {};

  TestSource(CopyStore store) throws IOException {
    this(store.openSnapshot());
  }

  TestSource(CopySnapshot snapshot) {
    this.snapshot = snapshot;
  }

  CopyStore restoreTo(Path directory, boolean recheckExisting) throws IOException {
    try (snapshot) {
      return TestRepository.RESOURCE_STORE.restore(
          directory, TestRepository.SPEC, this, recheckExisting);
    }
  }

  @Override
  public synchronized InputStream fetch(ByteString request) throws IOException {
    requestCount++;
    if (failingRequests.test(SnapshotRequest.parseFrom(request))) {
      throw new IOException("connection lost");
    }
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    snapshot.serve(request, response);
    byte[] bytes = response.toByteArray();
    transferredBytes += bytes.length;
    mutation.accept(bytes);
    InputStream input = new ByteArrayInputStream(bytes);
    if (!SnapshotRequest.parseFrom(request).hasOverview()) {
      return input;
    }
    SnapshotHeader.Builder header = SnapshotHeader.parseDelimitedFrom(input).toBuilder();
    headerMutation.accept(header);
    ByteString.Output encodedHeader = ByteString.newOutput();
    header.build().writeDelimitedTo(encodedHeader);
    return new SequenceInputStream(encodedHeader.toByteString().newInput(), input);
  }

  @Override
  public void runSharedCheck(ByteString checkId, Check check) throws IOException {
    walkCount++;
    check.runCheck();
  }

  @Override
  public void reportRemainder(long remainingBytes) {}
}
