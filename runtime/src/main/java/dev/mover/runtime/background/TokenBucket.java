package dev.mover.runtime.background;

/** A balance that charges may overdraw, so that a cost can be paid after the work. */
final class TokenBucket {
  private double rate = 1;
  private double balance;

  double getRate() {
    return rate;
  }

  void setRate(double newRate) {
    rate = newRate;
  }

  /** Adds the tokens of {@code seconds} less {@code usage}, up to those of {@code burstSeconds}. */
  void refillBalance(double seconds, double usage, double burstSeconds) {
    balance = Math.min(balance + rate * seconds - usage, rate * burstSeconds);
  }

  void addCharge(double cost) {
    balance -= cost;
  }

  void limitDebt(double maxSeconds) {
    balance = Math.max(balance, -rate * maxSeconds);
  }

  /** Makes {@link #getDebtSeconds} at least {@code seconds}. */
  void imposeDebt(double seconds) {
    balance = Math.min(balance, -rate * seconds);
  }

  /** Returns the time until the balance is no longer negative. */
  double getDebtSeconds() {
    return Math.max(0, -balance / rate);
  }
}
