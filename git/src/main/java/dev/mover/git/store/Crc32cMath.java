package dev.mover.git.store;

/**
 * Arithmetic on CRC32C values, which are polynomials over GF(2) modulo the Castagnoli polynomial.
 * The highest bit of an int is the coefficient of x^0.
 */
final class Crc32cMath {
  private static final int POLYNOMIAL = 0x82f63b78;
  private static final int X_TO_THE_EIGHTH = Integer.MIN_VALUE >>> Byte.SIZE;

  private Crc32cMath() {}

  /** Returns the checksum of two byte sequences in a row, from the checksum of each. */
  static int concatenate(int first, int second, int secondLengthBytes) {
    int shifted = first;
    int power = X_TO_THE_EIGHTH;
    for (int exponent = secondLengthBytes; exponent != 0; exponent >>>= 1) {
      shifted = (exponent & 1) == 0 ? shifted : multiply(shifted, power);
      power = multiply(power, power);
    }
    return shifted ^ second;
  }

  private static int multiply(int left, int right) {
    int product = 0;
    int term = right;
    for (int coefficients = left; coefficients != 0; coefficients <<= 1) {
      product ^= coefficients < 0 ? term : 0;
      term = (term >>> 1) ^ ((term & 1) == 0 ? 0 : POLYNOMIAL);
    }
    return product;
  }
}
