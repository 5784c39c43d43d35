package dev.mover.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.auth.Tokens;
import dev.mover.rpc.ClusterSecret;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class TokensTest {
  private final Tokens tokens = new Tokens(ClusterSecret.generate());

  @Property(seed = "1", tries = 200)
  void decodesWhatItEncodes(
      @ForAll Scope scope,
      @ForAll boolean coversAll,
      @ForAll long expiresAtMillis,
      @ForAll long attachment,
      @ForAll @IntRange(max = Claims.MAX_ISSUER_COUNT) int issuerCount) {
    String resourceId = coversAll ? Claims.ALL_RESOURCES : "0".repeat(32);
    List<String> issuerIds = IntStream.range(0, issuerCount).mapToObj("%032x"::formatted).toList();
    Claims claims =
        new Claims("f".repeat(32), scope, resourceId, expiresAtMillis, attachment, issuerIds, "");

    assertThat(tokens.decodeToken(tokens.encodeToken(claims))).contains(claims);
    assertThat(tokens.decodeExportName(tokens.encodeExportName(claims))).contains(claims);
    assertThat(tokens.encodeToken(claims)).matches("mvr_[A-Za-z0-9_-]{112,283}");
  }

  @Property(seed = "1", tries = 500)
  void decodesTheSubjectAndThePrefix(
      @ForAll @StringLength(max = 60) String subject,
      @ForAll @IntRange(max = 2) int resourceIndex,
      @ForAll @IntRange(max = Claims.MAX_ISSUER_COUNT) int issuerCount) {
    String resourceId = List.of("*", "acme/Team/*", "0".repeat(32)).get(resourceIndex);
    List<String> issuerIds = IntStream.range(0, issuerCount).mapToObj("%032x"::formatted).toList();
    Claims claims = new Claims("f".repeat(32), Scope.WRITE, resourceId, 1, 0, issuerIds, subject);

    assertThat(tokens.decodeToken(tokens.encodeToken(claims))).contains(claims);
  }

  @Property(seed = "1", tries = 5000)
  void rejectsAChangedOrTruncatedToken(
      @ForAll @IntRange(max = 137) int index, @ForAll @IntRange(min = 1, max = 255) int mask) {
    Claims issuer = Claims.create(Scope.ADMIN, Claims.ALL_RESOURCES, Claims.NO_EXPIRY);
    String token = tokens.encodeToken(issuer.deriveToken(Scope.READ, Claims.ALL_RESOURCES, 1));
    char[] changed = token.toCharArray();
    changed[index] = (char) (changed[index] ^ mask);

    assertThat(tokens.decodeToken(new String(changed))).isEmpty();
    assertThat(tokens.decodeToken(token.substring(0, index))).isEmpty();
  }

  @Property(seed = "1", tries = 2000)
  void rejectsArbitraryText(@ForAll String text) {
    assertThat(tokens.decodeToken(text)).isEmpty();
    assertThat(tokens.decodeToken("mvr_" + text)).isEmpty();
  }

  @Test
  void rejectsATokenOfAnotherCluster() {
    assertThat(tokens.decodeToken(new Tokens(ClusterSecret.generate()).issueAdmin())).isEmpty();
  }

  @Test
  void separatesTokensFromExportNames() {
    Claims claims = Claims.create(Scope.WRITE, FakeCluster.RESOURCE_ID, Claims.NO_EXPIRY);

    assertThat(tokens.decodeToken("mvr_" + tokens.encodeExportName(claims).substring(4))).isEmpty();
    assertThat(tokens.decodeExportName("mvx_" + tokens.encodeToken(claims).substring(4))).isEmpty();
  }
}
