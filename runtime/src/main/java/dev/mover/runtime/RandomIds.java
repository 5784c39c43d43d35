package dev.mover.runtime;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Generates the ids of resources, moves, requests, tokens and files. */
public final class RandomIds {
  private static final SecureRandom RANDOM = new SecureRandom();

  private RandomIds() {}

  /** Returns 32 random hexadecimal digits. */
  public static String generateId() {
    byte[] bytes = new byte[16];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
