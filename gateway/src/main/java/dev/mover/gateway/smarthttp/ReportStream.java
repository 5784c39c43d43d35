package dev.mover.gateway.smarthttp;

import dev.mover.gateway.http.Exchange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Sends the report of a push in one write if it is small, and in parts if it has many refs. */
final class ReportStream extends OutputStream {
  private static final int MAX_BUFFERED_BYTES = 64 << 10;

  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final Exchange exchange;

  ReportStream(Exchange exchange) {
    this.exchange = exchange;
  }

  @Override
  public void write(int value) {
    buffer.write(value);
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    buffer.write(source, offset, length);
    if (buffer.size() > MAX_BUFFERED_BYTES) {
      buffer.writeTo(exchange.getResponseBody());
      buffer.reset();
    }
  }

  void finishResponse() throws IOException {
    exchange.finishResponse(buffer.toByteArray());
  }
}
