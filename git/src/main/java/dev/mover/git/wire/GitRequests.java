package dev.mover.git.wire;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.git.proto.Author;
import dev.mover.git.proto.ImportHeader;
import dev.mover.git.proto.LfsObject;
import dev.mover.git.proto.LfsQuery;
import dev.mover.git.proto.LfsRemoval;
import dev.mover.git.proto.LfsResponse;
import dev.mover.git.proto.MetadataQuery;
import dev.mover.git.proto.PolicyUpdate;
import dev.mover.git.proto.ReadHeader;
import dev.mover.git.proto.ReflogRestore;
import dev.mover.git.proto.RepackRequest;
import dev.mover.git.proto.WriteHeader;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the bodies of a repository's reads and writes. The response to an advertisement or an
 * upload-pack read is the complete smart HTTP response body, including any "# service" line.
 */
public final class GitRequests {
  private static final int MAX_HEADER_BYTES = 4 << 20;

  /**
   * If ls-refs has this prefix, it also lists this name, with a hash of the policy, the reflog and
   * the LFS index as the value. Git never sends it, because no ref name has a colon.
   */
  public static final String METADATA_PSEUDO_REF = "mover:metadata";

  /** A gateway repeats {@link #encodePushAnnouncement} at this interval. */
  public static final Duration PUSH_ANNOUNCEMENT_INTERVAL = Duration.ofMillis(500);

  private GitRequests() {}

  /** Returns the protocol version, 0 or 2, to use for a Git-Protocol header. */
  public static int parseProtocolVersion(@Nullable String header) {
    return header != null && Splitter.on(':').splitToList(header).contains("version=2") ? 2 : 0;
  }

  public static RequestBody encodeUploadPackAdvertisement(int protocolVersion) {
    return encodeUploadPackAdvertisement(protocolVersion, /* showsHiddenRefs= */ false);
  }

  public static RequestBody encodeUploadPackAdvertisement(
      int protocolVersion, boolean showsHiddenRefs) {
    return createHeader(
            ReadHeader.Operation.ADVERTISE_UPLOAD_PACK, protocolVersion, showsHiddenRefs)
        ::writeTo;
  }

  public static RequestBody encodeReceivePackAdvertisement() {
    return encodeReceivePackAdvertisement(/* showsHiddenRefs= */ false);
  }

  public static RequestBody encodeReceivePackAdvertisement(boolean showsHiddenRefs) {
    return createHeader(ReadHeader.Operation.ADVERTISE_RECEIVE_PACK, 0, showsHiddenRefs)::writeTo;
  }

  /** Returns the read for the decompressed body of a POST to git-upload-pack. */
  public static RequestBody encodeUploadPack(int protocolVersion, RequestBody clientRequest) {
    return encodeUploadPack(protocolVersion, /* showsHiddenRefs= */ false, clientRequest);
  }

  public static RequestBody encodeUploadPack(
      int protocolVersion, boolean showsHiddenRefs, RequestBody clientRequest) {
    return output -> {
      createHeader(ReadHeader.Operation.UPLOAD_PACK, protocolVersion, showsHiddenRefs)
          .writeTo(output);
      clientRequest.writeTo(output);
    };
  }

  /** Returns a read that tells the leader of a push in flight, which began {@code age} ago. */
  public static ByteString encodePushAnnouncement(Duration age) {
    return encodeDelimited(
        ReadHeader.newBuilder()
            .setOperation(ReadHeader.Operation.ANNOUNCE_PUSH)
            .setPushAgeMillis(age.toMillis())
            .build());
  }

  /** Like {@link #encodeUploadPack}, but the response may have {@link PackCheckpoints}. */
  public static RequestBody encodeUploadPackWithCheckpoints(
      int protocolVersion, boolean showsHiddenRefs, RequestBody clientRequest) {
    return prependHeader(
        ReadHeader.newBuilder()
            .setOperation(ReadHeader.Operation.UPLOAD_PACK)
            .setProtocolVersion(protocolVersion)
            .setShowsHiddenRefs(showsHiddenRefs)
            .setAcceptsCheckpoints(true),
        clientRequest);
  }

  /** Returns a read whose response is the pack entries of {@code rawIds}, without any framing. */
  public static RequestBody encodePackEntries(boolean offsetDeltas, RequestBody rawIds) {
    return prependHeader(
        ReadHeader.newBuilder()
            .setOperation(ReadHeader.Operation.SEND_PACK_ENTRIES)
            .setOffsetDeltas(offsetDeltas),
        rawIds);
  }

  /** Returns a read whose response is HEAD's target, such as "refs/heads/main". */
  public static RequestBody encodeGetHead() {
    return createHeader(ReadHeader.Operation.GET_HEAD, 0, /* showsHiddenRefs= */ false)::writeTo;
  }

  /** Returns a read whose response is a {@link MetadataResponse}. */
  public static RequestBody encodeMetadataQuery(MetadataQuery query, boolean showsHiddenRefs) {
    return createHeader(ReadHeader.Operation.READ_METADATA, 0, showsHiddenRefs)
            .concat(query.toByteString())
        ::writeTo;
  }

  /** Returns a read whose response is a delimited {@link LfsResponse}, and then any content. */
  public static ByteString encodeLfsQuery(LfsQuery query) {
    return createHeader(ReadHeader.Operation.READ_LFS, 0, /* showsHiddenRefs= */ false)
        .concat(query.toByteString());
  }

  /** Returns a write whose outcome is empty, or a {@link PushOutcome} with the reason. */
  public static RequestBody encodeLfsUpload(Author author, LfsObject object, RequestBody content) {
    return output -> {
      encodeDelimited(WriteHeader.newBuilder().setAuthor(author).setLfsUpload(object).build())
          .writeTo(output);
      content.writeTo(output);
    };
  }

  /** Returns a write whose outcome is empty, or a {@link PushOutcome} with the reason. */
  public static RequestBody encodeLfsRemoval(List<ByteString> oids) {
    return encodeDelimited(
            WriteHeader.newBuilder()
                .setLfsRemoval(LfsRemoval.newBuilder().addAllOids(oids))
                .build())
        ::writeTo;
  }

  /**
   * Returns the write for the whole decompressed body of a POST to git-receive-pack. {@link
   * PushReport} renders its outcome.
   */
  public static RequestBody encodePush(Author author, RequestBody clientRequest) {
    return output -> {
      createPushHeader(author).writeTo(output);
      clientRequest.writeTo(output);
    };
  }

  /** Like {@link #encodePush}, for an import. Its outcome is empty only if all of it applied. */
  public static RequestBody encodeImport(
      Author author, ImportHeader header, RequestBody clientRequest) {
    return output -> {
      encodeDelimited(WriteHeader.newBuilder().setAuthor(author).setImportPush(header).build())
          .writeTo(output);
      clientRequest.writeTo(output);
    };
  }

  /** Like {@link #encodePush}, for a body in memory. */
  public static ByteString encodeBufferedPush(Author author, ByteString clientRequest) {
    return createPushHeader(author).concat(clientRequest);
  }

  /** Returns a write whose outcome is empty, or a {@link PushOutcome} with the reason. */
  public static RequestBody encodePolicyUpdate(Author author, PolicyUpdate update) {
    return encodeDelimited(
            WriteHeader.newBuilder().setAuthor(author).setPolicyUpdate(update).build())
        ::writeTo;
  }

  /** Returns a write whose outcome is a {@link dev.mover.git.proto.RepackOutcome}. */
  public static RequestBody encodeRepack(RepackRequest request) {
    return encodeDelimited(WriteHeader.newBuilder().setRepack(request).build())::writeTo;
  }

  /** Returns a write whose outcome is empty, or a {@link PushOutcome} with the reason. */
  public static RequestBody encodeReflogRestore(Author author, ReflogRestore restore) {
    return encodeDelimited(
            WriteHeader.newBuilder().setAuthor(author).setReflogRestore(restore).build())
        ::writeTo;
  }

  /**
   * Returns a write that points HEAD at {@code branch} ("main" or a full ref name). Its outcome is
   * empty unless the policy refuses it. A malformed name is refused as an invalid request, as is,
   * without {@code allowUnborn}, a missing ref in a repository that has branches.
   */
  public static RequestBody encodeSetHead(Author author, String branch, boolean allowUnborn) {
    String target = branch.startsWith("refs/") ? branch : "refs/heads/" + branch;
    return WriteHeader.newBuilder()
            .setAuthor(author)
            .setHeadTarget(ByteString.copyFromUtf8(target))
            .setAllowUnbornHead(allowUnborn)
            .build()
        ::writeDelimitedTo;
  }

  /** Reads the header that starts a body. A failure of {@code input} is rethrown as it is. */
  public static <H> H parseHeader(InputStream input, Parser<H> parser) throws IOException {
    try {
      int firstByte = input.read();
      if (firstByte < 0) {
        throw new InvalidRequestException("request body is empty");
      }
      // parseDelimitedFrom would allocate 4 KiB for a header of a few bytes.
      int headerBytes = CodedInputStream.readRawVarint32(firstByte, input);
      byte[] header = input.readNBytes(Math.clamp(headerBytes, 0, MAX_HEADER_BYTES));
      if (header.length != headerBytes) {
        throw new InvalidRequestException("request header is malformed");
      }
      return parser.parseFrom(header);
    } catch (InvalidProtocolBufferException e) {
      if (e.getCause() instanceof IOException inputFailure) {
        throw inputFailure;
      }
      throw new InvalidRequestException("request header is malformed", e);
    }
  }

  private static RequestBody prependHeader(ReadHeader.Builder header, RequestBody content) {
    ByteString encodedHeader = encodeDelimited(header.build());
    return output -> {
      encodedHeader.writeTo(output);
      content.writeTo(output);
    };
  }

  private static ByteString createHeader(
      ReadHeader.Operation operation, int protocolVersion, boolean showsHiddenRefs) {
    return encodeDelimited(
        ReadHeader.newBuilder()
            .setOperation(operation)
            .setProtocolVersion(protocolVersion)
            .setShowsHiddenRefs(showsHiddenRefs)
            .build());
  }

  private static ByteString createPushHeader(Author author) {
    return encodeDelimited(WriteHeader.newBuilder().setPush(true).setAuthor(author).build());
  }

  /** {@link MessageLite#writeDelimitedTo} would allocate a buffer for each call. */
  private static ByteString encodeDelimited(MessageLite header) {
    byte[] bytes = new byte[CodedOutputStream.computeMessageSizeNoTag(header)];
    try {
      CodedOutputStream.newInstance(bytes).writeMessageNoTag(header);
    } catch (IOException e) {
      throw new IllegalStateException("the header does not fit its computed size", e);
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }
}
