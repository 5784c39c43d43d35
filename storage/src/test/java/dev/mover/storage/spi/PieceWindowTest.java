package dev.mover.storage.spi;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PieceWindowTest {
  private PieceWindow window = new PieceWindow(0, () -> false);

  @Test
  void windowSettlesWhereAPieceWaitsForTheTarget() {
    for (int index = 0; index < 100; index++) {
      completePiece(15L * window.getSize());
    }
    assertThat(window.getSize()).isBetween(6, 7);

    for (int index = 0; index < 100; index++) {
      completePiece(500L * window.getSize());
    }
    assertThat(window.getSize()).isEqualTo(2);
  }

  @Test
  void longRoundTripWithoutAQueueOpensTheWindow() {
    for (int index = 0; index < 200; index++) {
      completePiece(300);
    }
    assertThat(window.getSize()).isEqualTo(128);
    assertThat(window.isPathLong()).isTrue();
  }

  @Test
  void shortPathKeepsAtMostTwoChunksInFlight() {
    for (int index = 0; index < 200; index++) {
      completePiece(window.getSize() / 2);
      assertThat(window.getSize()).isLessThanOrEqualTo(32);
      assertThat(window.isPathLong()).isFalse();
    }
  }

  @Test
  void restoreWithManyPiecesLeftKeepsALargerShareOfALongQueue() {
    window = new PieceWindow(1_000, () -> false);
    for (int index = 0; index < 500; index++) {
      completePiece(900);
    }
    assertThat(window.getSize()).isEqualTo(8);

    for (int index = 0; index < 450; index++) {
      completePiece(900);
    }
    assertThat(window.getSize()).isEqualTo(2);
  }

  @Test
  void criticalRestoreKeepsItsShareUntilItsLastPiece() {
    AtomicBoolean isCritical = new AtomicBoolean(true);
    window = new PieceWindow(50, isCritical::get);
    for (int index = 0; index < 30; index++) {
      completePiece(900);
    }
    assertThat(window.getSize()).isEqualTo(16);

    isCritical.set(false);
    for (int index = 0; index < 20; index++) {
      completePiece(900);
    }
    assertThat(window.getSize()).isEqualTo(2);
  }

  private void completePiece(long durationMillis) {
    window.beginPiece();
    window.endPiece(Duration.ofMillis(durationMillis).toNanos());
  }
}
