package dev.mover.rpc;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.tls.PemFiles;
import dev.mover.runtime.tls.TlsDirectory;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;

/** A server context that trusts every client, and whose handshakes share one simulated core. */
final class SlowTlsContext implements X509TrustManager, AutoCloseable {
  private static final Duration TIME_SLICE = Duration.ofMillis(10);

  private final Semaphore core = new Semaphore(1, /* fair= */ true);
  private final SSLContext context = SSLContext.getInstance("TLS");
  private final long sliceCount;
  private volatile boolean isClosed;

  SlowTlsContext(TlsDirectory files, Duration cpuTimePerHandshake)
      throws IOException, GeneralSecurityException {
    sliceCount = cpuTimePerHandshake.dividedBy(TIME_SLICE);
    X509Certificate[] chain =
        PemFiles.readCertificates(files.getCertificateFile()).toArray(X509Certificate[]::new);
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setKeyEntry(
        "key", PemFiles.readPrivateKey(files.getKeyFile(), chain[0]), new char[0], chain);
    KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
    factory.init(store, new char[0]);
    context.init(factory.getKeyManagers(), new TrustManager[] {this}, null);
  }

  SSLContext getContext() {
    return context;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType) {
    for (long slice = 0; slice < sliceCount && !isClosed; slice++) {
      core.acquireUninterruptibly();
      Uninterruptibles.sleepUninterruptibly(TIME_SLICE);
      core.release();
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType) {
    throw new UnsupportedOperationException("the context is for servers");
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
