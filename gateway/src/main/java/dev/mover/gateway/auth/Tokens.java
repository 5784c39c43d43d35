package dev.mover.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Shorts;
import dev.mover.rpc.ClusterSecret;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * Encodes and verifies tokens and NBD export names. Both are a prefix and the base64url of
 *
 * <pre>
 * version (2 bytes), scope (1), all resources (1), token id (16), resource id (16),
 * expiry (8), attachment (8), issuer ids (16 each), text fields, HMAC-SHA256 (32)
 * </pre>
 *
 * Version 1 has no issuer id, and version 2 at least one. Only version 3 has text fields: the name
 * prefix, NUL, the subject in UTF-8, and their total length (2). The prefix is part of the
 * signature domain, so neither can be used as the other.
 */
public final class Tokens {
  private static final String TOKEN_PREFIX = "mvr_";
  private static final String EXPORT_PREFIX = "mvx_";
  private static final short TEXT_FORMAT_VERSION = 3;
  private static final int ID_BYTES = 16;
  private static final int FIXED_CLAIMS_BYTES = 52;
  private static final int MIN_SIGNED_BYTES = FIXED_CLAIMS_BYTES + ClusterSecret.SIGNATURE_BYTES;
  private static final HexFormat HEX = HexFormat.of();
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

  private final ClusterSecret secret;

  public Tokens(ClusterSecret secret) {
    this.secret = secret;
  }

  /** Returns a new admin token for all resources that does not expire. */
  public String issueAdmin() {
    return encodeToken(Claims.create(Scope.ADMIN, Claims.ALL_RESOURCES, Claims.NO_EXPIRY));
  }

  public String encodeToken(Claims claims) {
    return encodeClaims(TOKEN_PREFIX, claims);
  }

  public String encodeExportName(Claims claims) {
    return encodeClaims(EXPORT_PREFIX, claims);
  }

  /** Checks the format and the signature, but neither expiry nor revocation. */
  public Optional<Claims> decodeToken(String token) {
    return decodeClaims(TOKEN_PREFIX, token);
  }

  /** Checks the format and the signature, but neither expiry nor revocation. */
  public Optional<Claims> decodeExportName(String exportName) {
    return decodeClaims(EXPORT_PREFIX, exportName);
  }

  private String encodeClaims(String prefix, Claims claims) {
    byte[] text = encodeTextFields(claims);
    int contentBytes = FIXED_CLAIMS_BYTES + ID_BYTES * claims.issuerIds().size() + text.length;
    ByteBuffer signed =
        ByteBuffer.allocate(contentBytes + ClusterSecret.SIGNATURE_BYTES)
            .putShort(text.length > 0 ? TEXT_FORMAT_VERSION : getFormatVersion(contentBytes))
            .put((byte) claims.scope().level)
            .put((byte) (claims.coversAllResources() ? 1 : 0))
            .put(HEX.parseHex(claims.tokenId()))
            .put(claims.coversNames() ? new byte[ID_BYTES] : HEX.parseHex(claims.resourceId()))
            .putLong(claims.expiresAtMillis())
            .putLong(claims.attachment());
    claims.issuerIds().forEach(issuerId -> signed.put(HEX.parseHex(issuerId)));
    signed.put(text);
    signed.put(secret.sign(prefix, Arrays.copyOf(signed.array(), contentBytes)));
    return prefix + ENCODER.encodeToString(signed.array());
  }

  private static byte[] encodeTextFields(Claims claims) {
    if (!claims.hasTextFields()) {
      return new byte[0];
    }
    String namePrefix =
        claims.resourceId().endsWith(Claims.PREFIX_SUFFIX) ? claims.resourceId() : "";
    byte[] text = (namePrefix + '\0' + claims.subject()).getBytes(UTF_8);
    return Bytes.concat(text, Shorts.toByteArray(Shorts.checkedCast(text.length)));
  }

  private Optional<Claims> decodeClaims(String prefix, String text) {
    if (!text.startsWith(prefix)) {
      return Optional.empty();
    }
    byte[] signed;
    try {
      signed = Base64.getUrlDecoder().decode(text.substring(prefix.length()));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
    if (signed.length < MIN_SIGNED_BYTES || !text.equals(prefix + ENCODER.encodeToString(signed))) {

      return Optional.empty();
    }
    byte[] content = Arrays.copyOf(signed, signed.length - ClusterSecret.SIGNATURE_BYTES);
    return secret.verify(prefix, content, Arrays.copyOfRange(signed, content.length, signed.length))
        ? parseClaims(ByteBuffer.wrap(content))
        : Optional.empty();
  }

  private static Optional<Claims> parseClaims(ByteBuffer content) {
    short version = content.getShort();
    if (version != TEXT_FORMAT_VERSION && version != getFormatVersion(content.limit())) {
      return Optional.empty();
    }
    String text = version == TEXT_FORMAT_VERSION ? removeTextFields(content) : "\0";
    String namePrefix = text.substring(0, text.indexOf('\0'));
    String subject = text.substring(namePrefix.length() + 1);
    int scopeLevel = content.get();
    boolean coversAll = content.get() != 0;
    String tokenId = readId(content);
    String encodedResourceId = readId(content);
    String resourceId =
        coversAll ? Claims.ALL_RESOURCES : namePrefix.isEmpty() ? encodedResourceId : namePrefix;
    long expiresAtMillis = content.getLong();
    long attachment = content.getLong();
    List<String> issuerIds = new ArrayList<>();
    while (content.hasRemaining()) {
      issuerIds.add(readId(content));
    }
    return Scope.findByLevel(scopeLevel)
        .map(
            scope ->
                new Claims(
                    tokenId, scope, resourceId, expiresAtMillis, attachment, issuerIds, subject));
  }

  private static String removeTextFields(ByteBuffer content) {
    int end = content.limit() - Short.BYTES;
    int start = end - content.getShort(end);
    String text = UTF_8.decode(content.slice(start, end - start)).toString();
    content.limit(start);
    return text;
  }

  private static String readId(ByteBuffer content) {
    byte[] id = new byte[ID_BYTES];
    content.get(id);
    return HEX.formatHex(id);
  }

  private static short getFormatVersion(int contentBytes) {
    return (short) (contentBytes == FIXED_CLAIMS_BYTES ? 1 : 2);
  }
}
