package dev.mover.gateway.routing;

import dev.mover.protocol.AccessResponse;
import dev.mover.rpc.client.RpcCall;
import dev.mover.runtime.BulkOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.OutputStream;

/** The body of a streamed read. It fails once its namespace is declared lost. */
final class ResponseStream extends FilterInputStream {
  private final RpcCall<AccessResponse> call;
  private final RoutedRequest request;

  ResponseStream(RpcCall<AccessResponse> call, RoutedRequest request) {
    super(call.getResponseBody());
    this.call = call;
    this.request = request;
  }

  @Override
  public int read() throws IOException {
    int value = in.read();
    request.checkNamespaceInUse();
    return value;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int byteCount = in.read(target, offset, length);
    request.checkNamespaceInUse();
    return byteCount;
  }

  @Override
  public long transferTo(OutputStream output) throws IOException {
    return in.transferTo(
        new BulkOutputStream() {
          @Override
          public void write(byte[] source, int offset, int length) throws IOException {
            request.checkNamespaceInUse();
            output.write(source, offset, length);
          }

          @Override
          public void flush() throws IOException {
            output.flush();
          }
        });
  }

  @Override
  public void close() {
    call.close();
  }
}
