package dev.mover.runtime.background;

/** Exponential moving averages over irregular intervals. */
final class Averages {
  private Averages() {}

  /** Returns {@code average} after {@code sample} has lasted {@code timeConstantCount}. */
  static double update(double average, double sample, double timeConstantCount) {
    return sample + (average - sample) * Math.exp(-timeConstantCount);
  }
}
