package dev.mover.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.From;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class DigestTest {
  private static final BigInteger MODULUS = BigInteger.ONE.shiftLeft(256);

  /** Favors the words that propagate a carry or a borrow. */
  @Provide("digests")
  Arbitrary<Digest> generateDigests() {
    Arbitrary<Long> words =
        Arbitraries.oneOf(
            Arbitraries.randomValue(Random::nextLong),
            Arbitraries.of(0L, 1L, -1L, Long.MIN_VALUE, Long.MAX_VALUE));
    return Combinators.combine(words, words, words, words).as(Digest::new);
  }

  @Property(seed = "1")
  void arithmeticMatchesBigInteger(
      @ForAll("digests") Digest left, @ForAll("digests") Digest right) {
    assertThat(toInteger(left.plus(right)))
        .isEqualTo(toInteger(left).add(toInteger(right)).mod(MODULUS));
    assertThat(toInteger(left.minus(right)))
        .isEqualTo(toInteger(left).subtract(toInteger(right)).mod(MODULUS));
  }

  @Property(seed = "2", tries = 200)
  void elementsCanBeAddedAndRemovedInAnyOrder(
      @ForAll List<@From("digests") Digest> elements, @ForAll long seed) {
    List<Digest> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, new Random(seed));
    Digest sum = elements.stream().reduce(Digest.EMPTY, Digest::plus);
    assertThat(shuffled.stream().reduce(Digest.EMPTY, Digest::plus)).isEqualTo(sum);
    for (Digest element : shuffled) {
      sum = sum.minus(element);
    }
    assertThat(sum).isEqualTo(Digest.EMPTY);
  }

  @Property(seed = "4", tries = 200)
  void sumOfPackedHashesMatchesRepeatedAddition(@ForAll List<@From("digests") Digest> elements) {
    ByteString hashes =
        ByteString.copyFrom(
            elements.stream().map(element -> element.toBytes().substring(1)).toList());
    assertThat(Digest.fromHashes(hashes.toByteArray()))
        .isEqualTo(elements.stream().reduce(Digest.EMPTY, Digest::plus));
  }

  @Property(seed = "3")
  void encodingRoundTrips(@ForAll("digests") Digest digest) {
    assertThat(Digest.fromBytes(digest.toBytes())).isEqualTo(digest);
  }

  @Example
  void encodingIsVersionedAndBigEndian() {
    Digest digest = new Digest(1, 2, 3, 4);
    assertThat(digest)
        .hasToString("010000000000000001000000000000000200000000000000030000000000000004");
    ByteString unknownVersion = ByteString.fromHex("02").concat(digest.toBytes().substring(1));
    for (ByteString invalid :
        List.of(unknownVersion, digest.toBytes().substring(0, 32), ByteString.EMPTY)) {
      assertThatThrownBy(() -> Digest.fromBytes(invalid))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  private static BigInteger toInteger(Digest digest) {
    return new BigInteger(1, digest.toBytes().substring(1).toByteArray());
  }
}
