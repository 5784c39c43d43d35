package dev.mover.runtime.background;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class ProcessorPermitTest {
  private final Semaphore permits = new Semaphore(1);

  @Test
  void slowOrDisconnectedClientHoldsNoPermit() throws IOException {
    OutputStream client =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            assertThat(permits.availablePermits()).isOne();
            if (value == 1) {
              throw new IOException("disconnected");
            }
          }
        };
    try (ProcessorPermit permit = new ProcessorPermit(permits)) {
      OutputStream output = permit.wrapOutput(client);
      output.write(0);
      assertThat(permits.availablePermits()).isZero();
      assertThatThrownBy(() -> output.write(1)).hasMessage("disconnected");
    }
    assertThat(permits.availablePermits()).isOne();
  }

  @Test
  void threadProceedsBesideABlockedHolderAndReleasesNothing() {
    try (ProcessorPermit _ = new ProcessorPermit(permits)) {
      new ProcessorPermit(permits).close();
      assertThat(permits.availablePermits()).isZero();
    }
  }
}
