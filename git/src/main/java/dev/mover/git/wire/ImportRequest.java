package dev.mover.git.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mover.git.proto.ImportHeader;
import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.RefSet;
import dev.mover.storage.spi.InvalidRequestException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of an import's write, which travel in an HTTP header beside a receive-pack
 * request. The write has its own endpoint, so that no gateway can ignore them.
 */
public record ImportRequest(String resourceId, ImportCondition condition, ImportHeader header) {
  /** A GET returns the repository's ImportRecord, and a POST writes. */
  public static final String PATH_SUFFIX = "/mover-import";

  public static final String HEADER_NAME = "Mover-Import";

  /** Has {@code ImportCondition.resolved_refs}. */
  public static final String RESOLVED_REFS_HEADER_NAME = "Mover-Import-Resolved-Refs";

  /** With any value and an admin token, the write restores an export, which the policy permits. */
  public static final String RESTORE_HEADER_NAME = "Mover-Import-Restore";

  /** The stages of a large import write refs with this prefix. */
  public static final String CHECKPOINT_PREFIX = "refs/import-checkpoints/";

  /** It keeps the header from being empty. */
  private static final String RESOLVED_REFS_PREFIX = "base64:";

  private static final int FIELD_COUNT = 5;
  private static final Pattern WRITE_ID = Pattern.compile("[0-9a-z-]{1,64}");

  public static ImportRequest parse(@Nullable String text, @Nullable String resolvedRefs)
      throws InvalidRequestException {
    List<String> fields;
    try {
      fields =
          Splitter.on(',')
              .splitToStream(text == null ? "" : text)
              .map(field -> URLDecoder.decode(field, ISO_8859_1))
              .toList();
    } catch (IllegalArgumentException e) {
      throw new InvalidRequestException(HEADER_NAME + " has an invalid percent-encoding", e);
    }
    if (fields.size() != FIELD_COUNT || !WRITE_ID.matcher(fields.get(2)).matches()) {
      throw new InvalidRequestException(
          HEADER_NAME + " must be RESOURCE_ID,EXPECTED_WRITE_ID,WRITE_ID,EXPECTED_HEAD,HEAD");
    }
    ImportCondition.Builder condition =
        ImportCondition.newBuilder().setExpectedWriteId(fields.get(1)).setWriteId(fields.get(2));
    if (resolvedRefs != null) {
      condition.setResolvedRefs(parseResolvedRefs(resolvedRefs));
    }
    return new ImportRequest(
        fields.get(0), condition.build(), createHeader(fields.get(3), fields.get(4)));
  }

  private static RefSet parseResolvedRefs(String text) throws InvalidRequestException {
    String problem = RESOLVED_REFS_HEADER_NAME + " must be 'base64:' and an encoded RefSet";
    if (!text.startsWith(RESOLVED_REFS_PREFIX)) {
      throw new InvalidRequestException(problem);
    }
    try {
      return RefSet.parseFrom(
          Base64.getDecoder().decode(text.substring(RESOLVED_REFS_PREFIX.length())));
    } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
      throw new InvalidRequestException(problem, e);
    }
  }

  public String formatResolvedRefs() {
    return RESOLVED_REFS_PREFIX
        + Base64.getEncoder().encodeToString(condition.getResolvedRefs().toByteArray());
  }

  /** Returns the element of a {@link RefSet} for {@code name}, a binary string. */
  public static long hashRefName(String name) {
    return Hashing.farmHashFingerprint64().hashBytes(name.getBytes(ISO_8859_1)).asLong();
  }

  /** The targets are binary strings. */
  public static ImportHeader createHeader(String expectedHeadTarget, String headTarget) {
    return ImportHeader.newBuilder()
        .setExpectedHeadTarget(ByteString.copyFrom(expectedHeadTarget, ISO_8859_1))
        .setHeadTarget(ByteString.copyFrom(headTarget, ISO_8859_1))
        .build();
  }

  public String formatHeaderValue() {
    return Stream.of(
            resourceId,
            condition.getExpectedWriteId(),
            condition.getWriteId(),
            header.getExpectedHeadTarget().toString(ISO_8859_1),
            header.getHeadTarget().toString(ISO_8859_1))
        .map(field -> URLEncoder.encode(field, ISO_8859_1))
        .collect(Collectors.joining(","));
  }
}
