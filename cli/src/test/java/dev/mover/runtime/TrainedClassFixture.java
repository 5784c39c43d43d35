package dev.mover.runtime;

/** Is in a package that every role initializes, and shows when that has happened. */
final class TrainedClassFixture {
  static {
    System.setProperty("mover.test.isFixtureInitialized", "true");
  }

  private TrainedClassFixture() {}
}
