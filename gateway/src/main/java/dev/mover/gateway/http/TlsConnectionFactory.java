package dev.mover.gateway.http;

import dev.mover.runtime.WorkerThreads;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.io.ssl.SslHandshakeListener;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/**
 * Creates TLS connections whose handshakes run on a thread pool. A handshake costs as much CPU time
 * as ten requests, and would delay every other connection of its selector.
 */
final class TlsConnectionFactory extends SslConnectionFactory {
  /** A connection has at most one queued task, so the connection limit bounds the queue. */
  private final Executor handshakeExecutor =
      WorkerThreads.createBoundedExecutor(
          "tls-handshake", Runtime.getRuntime().availableProcessors());

  TlsConnectionFactory(SslContextFactory.Server contextFactory, String nextProtocol) {
    super(contextFactory, nextProtocol);
  }

  @Override
  protected SslConnection newSslConnection(
      Connector connector, EndPoint endPoint, SSLEngine engine) {
    TlsConnection connection = new TlsConnection(connector, endPoint, engine);
    connection.addHandshakeListener(connection);
    return connection;
  }

  private final class TlsConnection extends SslConnection implements SslHandshakeListener {
    private volatile boolean established;

    TlsConnection(Connector connector, EndPoint endPoint, SSLEngine engine) {
      super(
          connector.getByteBufferPool(),
          connector.getExecutor(),
          TlsConnectionFactory.this.getSslContextFactory(),
          endPoint,
          engine);
    }

    @Override
    public void handshakeSucceeded(Event event) {
      established = true;
    }

    @Override
    public void onFillable() {
      if (established) {
        super.onFillable();
      } else {
        handshakeExecutor.execute(super::onFillable);
      }
    }
  }
}
