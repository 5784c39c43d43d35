package dev.mover.replication.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.replication.proto.AppendRequest;
import dev.mover.replication.proto.Envelope;
import dev.mover.replication.proto.LogPosition;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EnvelopeReaderTest {
  @Test
  void mergesConsecutiveRequestsOfOneTerm() throws IOException {
    List<Envelope> sent =
        List.of(createRequest(1, 0, 2), createRequest(1, 2, 3), createRequest(1, 3, 5));

    assertThat(readAll(sent, true)).containsExactly(createRequest(1, 0, 5));
    assertThat(readAll(sent, false)).isEqualTo(sent);
  }

  @Test
  void keepsGapsRepetitionsHeartbeatsAndOtherTermsSeparate() throws IOException {
    List<Envelope> sent =
        List.of(
            createRequest(1, 0, 1),
            createRequest(1, 2, 3),
            createRequest(1, 2, 4),
            createRequest(2, 4, 5),
            createRequest(2, 5, 5));

    assertThat(readAll(sent, true)).isEqualTo(sent);
  }

  @Test
  void doesNotWaitForALargeRequest() throws IOException {
    Envelope.Builder large = createRequest(1, 1, 2).toBuilder();
    large
        .getAppendRequestBuilder()
        .getEntriesBuilder(0)
        .setBody(ByteString.copyFrom(new byte[EnvelopeReader.MAX_MERGED_BYTES]));
    List<Envelope> sent = List.of(createRequest(1, 0, 1), large.build());

    assertThat(readAll(sent, true)).isEqualTo(sent);
  }

  private static List<Envelope> readAll(List<Envelope> sent, boolean hasInput) throws IOException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    for (Envelope envelope : sent) {
      envelope.writeDelimitedTo(stream);
    }
    EnvelopeReader reader =
        new EnvelopeReader(new ByteArrayInputStream(stream.toByteArray()), () -> hasInput);
    List<Envelope> received = new ArrayList<>();
    for (Envelope next = reader.readEnvelope(); next != null; next = reader.readEnvelope()) {
      received.add(
          next.getAppendRequest().getEntriesCount() > 0 ? reader.mergeArrivedRequests(next) : next);
    }
    return received;
  }

  private static Envelope createRequest(int term, long previousIndex, long lastIndex) {
    AppendRequest.Builder request =
        AppendRequest.newBuilder()
            .setPrevious(LogPosition.newBuilder().setIndex(previousIndex).setTerm(1))
            .setCommitIndex(lastIndex - 1)
            .setFlowSequence(lastIndex);
    for (long index = previousIndex + 1; index <= lastIndex; index++) {
      request.addEntriesBuilder().setTerm(term).setBody(ByteString.copyFromUtf8("entry " + index));
    }
    return Envelope.newBuilder()
        .setTerm(term)
        .setLinkOffset(lastIndex)
        .setAppendRequest(request)
        .build();
  }
}
