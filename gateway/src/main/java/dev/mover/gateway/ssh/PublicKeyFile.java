package dev.mover.gateway.ssh;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.interfaces.RSAPublicKey;
import java.util.Base64;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.sshd.common.config.keys.KeyUtils;
import org.apache.sshd.common.config.keys.PublicKeyEntry;
import org.apache.sshd.common.config.keys.PublicKeyEntryResolver;

/**
 * One public key, from a .pub file, a line of authorized_keys or the format of RFC 4716. Every
 * method throws {@link IllegalArgumentException} with a message for the user, which never quotes
 * key material.
 *
 * @param encodedKey the base64 of the key's wire format
 */
public record PublicKeyFile(String type, String encodedKey, String comment) {
  public static final int MAX_FILE_BYTES = 64 << 10;

  private static final int MAX_COMMENT_LENGTH = 100;
  private static final int MIN_RSA_BITS = 2048;
  private static final String RFC_4716_START = "---- BEGIN SSH2 PUBLIC KEY ----";

  private static final ImmutableSet<String> TYPES =
      ImmutableSet.of(
          "ssh-ed25519",
          "ssh-rsa",
          "ecdsa-sha2-nistp256",
          "ecdsa-sha2-nistp384",
          "ecdsa-sha2-nistp521",
          "sk-ssh-ed25519@openssh.com",
          "sk-ecdsa-sha2-nistp256@openssh.com");

  /** These concern a shell or forwarding, which no key gets. Ignoring any other widens access. */
  private static final Pattern IGNORED_OPTION =
      Pattern.compile(
          "(?i)restrict|command|environment|permitopen|permitlisten|tunnel"
              + "|(no-)?(pty|user-rc|(agent|port|x11)-forwarding)");

  private static final String OPTION_SYNTAX = "([\\w-]++)(?:=\"(?:[^\"\\\\]++|\\\\.)*+\")?";

  private static final Pattern KEY_LINE =
      Pattern.compile(
          "(?:(?<options>(?:"
              + OPTION_SYNTAX
              + ",?)++)\\s++)??(?<type>(?:ssh|ecdsa|sk)-\\S++)\\s++(?<key>\\S++)\\s*+(?<comment>.*)",
          Pattern.DOTALL);

  /** Decodes UTF-8, or the UTF-16 that Windows PowerShell writes. */
  public static PublicKeyFile parse(byte[] content) {
    checkArgument(
        content.length <= MAX_FILE_BYTES,
        "the file exceeds %s bytes, so it is not a public key",
        MAX_FILE_BYTES);
    boolean isUtf16 = content.length > 1 && (content[0] ^ content[1]) == 1 && content[0] >> 1 == -1;
    return parse(new String(content, isUtf16 ? UTF_16 : UTF_8));
  }

  public static PublicKeyFile parse(String text) {
    List<String> lines =
        text.replace("\uFEFF", "")
            .replace('\u00A0', ' ')
            .lines()
            .map(String::strip)
            .filter(line -> !line.isEmpty() && !line.startsWith("#"))
            .toList();
    checkArgument(!lines.isEmpty(), "there is no public key, only blank lines or comments");
    checkArgument(
        lines.stream().noneMatch(line -> line.matches("--.*PRIVATE KEY.*|PuTTY-User-Key-File.*")),
        "this is a private key, which must stay secret; give its public key, usually the file with the suffix .pub");
    if (lines.getFirst().equals(RFC_4716_START)) {
      return parseRfc4716(lines);
    }
    checkArgument(
        !lines.getFirst().startsWith("-----BEGIN"),
        "the PEM format is not supported; convert a public key with `ssh-keygen -i -m PKCS8 -f FILE`");
    long keyCount = lines.stream().filter(line -> KEY_LINE.matcher(line).matches()).count();
    checkArgument(keyCount <= 1, "there are %s public keys; give one at a time", keyCount);
    Matcher line = KEY_LINE.matcher(lines.getFirst());
    checkArgument(
        line.matches(), "expected a public key in the form 'ssh-ed25519 AAAA... comment'");
    checkArgument(lines.size() == 1, "the public key is split over several lines; join them");
    if (line.group("options") != null) {
      checkOptions(line.group("options"));
    }
    PublicKeyFile key = decodeKey(line.group("key"), line.group("comment"));
    checkArgument(
        key.type.equals(line.group("type")),
        "the line's key type differs from that of its key, which is %s",
        key.type);
    return key;
  }

  /** Returns whether {@code text} refers to a key, instead of being one or the name of a file. */
  public static boolean isIdOrFingerprint(String text) {
    return text.matches("\\p{XDigit}{32}|SHA256:[A-Za-z0-9+/]{43}=?");
  }

  /** Returns the line of a .pub file. */
  public String formatLine() {
    return (type + ' ' + encodedKey + ' ' + comment).strip();
  }

  /** Validates the key, and returns its fingerprint as `ssh-keygen -l` prints it. */
  public String computeFingerprint() {
    PublicKey key;
    try {
      key =
          new PublicKeyEntry(type, Base64.getDecoder().decode(encodedKey))
              .resolvePublicKey(null, null, PublicKeyEntryResolver.FAILING);
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      throw new IllegalArgumentException("the " + type + " key is truncated or damaged", e);
    }
    if (key instanceof RSAPublicKey rsa) {
      checkArgument(
          rsa.getModulus().bitLength() >= MIN_RSA_BITS,
          "the RSA key has %s bits; at least %s are required",
          rsa.getModulus().bitLength(),
          MIN_RSA_BITS);
    }
    return KeyUtils.getFingerPrint(key);
  }

  private static void checkOptions(String options) {
    for (MatchResult option : Pattern.compile(OPTION_SYNTAX).matcher(options).results().toList()) {
      checkArgument(
          IGNORED_OPTION.matcher(option.group(1)).matches(),
          "the option '%s' before the key cannot be enforced; remove it to add the key without it",
          Ascii.truncate(option.group(1), MAX_COMMENT_LENGTH, "..."));
    }
  }

  private static PublicKeyFile parseRfc4716(List<String> lines) {
    checkArgument(
        lines.lastIndexOf(RFC_4716_START) == 0,
        "there are several public keys; give one at a time");
    StringBuilder encodedKey = new StringBuilder();
    String comment = "";
    for (String line : String.join("\n", lines).replace("\\\n", "").lines().toList()) {
      if (Ascii.toLowerCase(line).startsWith("comment:")) {
        comment = CharMatcher.anyOf(" \"").trimFrom(line.substring("comment:".length()));
      } else if (!line.startsWith("----") && !line.contains(":")) {
        encodedKey.append(line);
      }
    }
    return decodeKey(encodedKey.toString(), comment);
  }

  private static PublicKeyFile decodeKey(String encodedKey, String comment) {
    String type;
    try {
      ByteBuffer key = ByteBuffer.wrap(Base64.getDecoder().decode(encodedKey));
      type = US_ASCII.decode(key.slice(Integer.BYTES, key.getInt(0))).toString();
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("the public key's base64 is truncated or damaged", e);
    }
    checkArgument(
        !type.contains("-cert-"), "SSH certificates are not supported; give the public key itself");
    checkArgument(TYPES.contains(type), "the key's type must be one of %s", TYPES);
    String printable = CharMatcher.javaIsoControl().replaceFrom(comment, ' ');
    int endIndex =
        printable.offsetByCodePoints(
            0, Math.min(printable.codePointCount(0, printable.length()), MAX_COMMENT_LENGTH));
    return new PublicKeyFile(type, encodedKey, printable.substring(0, endIndex).strip());
  }
}
