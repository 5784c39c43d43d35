package dev.mover.rpc.bulk;

import com.google.common.hash.Hashing;
import dev.mover.rpc.connection.FrameFormat;
import dev.mover.runtime.tls.CertificateAuthority;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.FingerprintTrustManagerFactory;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.CertificateEncodingException;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * A TLS 1.3 session of BoringSSL, whose records cost half as much CPU time as the JDK's.
 *
 * <p>BoringSSL refuses some keys that a node's certificate may have, such as P-521 and Ed25519.
 * Each side therefore presents a certificate that its process has generated, and trusts only the
 * fingerprint that it received over the connection's first, authenticated session.
 */
final class TlsRecords implements ByteTransport {
  private static final PrivateKeyEntry IDENTITY = CertificateAuthority.createSelfSignedKey();

  /**
   * Storing the key derives a password-based one, which would cost each stream tens of
   * milliseconds.
   */
  private static final KeyManagerFactory KEY_MANAGERS = createKeyManagers();

  private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  private static final int RECORD_BYTES = 16 << 10;

  /** A record's plaintext, header and authentication tag. */
  private static final int MAX_RECORD_BYTES = RECORD_BYTES + 256;

  /** The whole records that one write to a server's socket holds. */
  static final int MAX_WRITE_PLAINTEXT_BYTES =
      FrameFormat.BULK_BUFFER_BYTES / MAX_RECORD_BYTES * RECORD_BYTES;

  private final SocketBuffers socket;
  private final SSLEngine engine;

  // Records are in direct memory, because the engine allocates a copy of any other buffer.
  private final ByteBuffer input;
  private final ByteBuffer output;

  /** The call that ends the handshake may also decrypt the start of the peer's data. */
  private final ByteBuffer earlyData = ByteBuffer.allocate(MAX_RECORD_BYTES);

  private boolean isEstablished;

  private TlsRecords(SocketBuffers socket, SSLEngine engine) {
    this.socket = socket;
    this.engine = engine;
    input = ByteBuffer.allocateDirect(socket.getInputBufferBytes()).flip();
    output = ByteBuffer.allocateDirect(socket.getOutputBufferBytes());
  }

  /** Returns the SHA-256 of this process's certificate, in hexadecimal. */
  static String getFingerprint() {
    try {
      return Hashing.sha256().hashBytes(IDENTITY.getCertificate().getEncoded()).toString();
    } catch (CertificateEncodingException e) {
      throw new IllegalStateException("a generated certificate has no encoding", e);
    }
  }

  /** Loads the native library and generates the key, which takes about a second. */
  static void prepareProcess() throws SSLException {
    ReferenceCountUtil.release(createEngine(/* isClient= */ false, getFingerprint()));
  }

  static TlsRecords runHandshake(SocketBuffers socket, boolean isClient, String peerFingerprint)
      throws IOException {
    TlsRecords records = new TlsRecords(socket, createEngine(isClient, peerFingerprint));
    try {
      records.exchangeHandshakeRecords();
      return records;
    } catch (IOException e) {
      records.close();
      throw e;
    }
  }

  @Override
  public void readFully(ByteBuffer target) throws IOException {
    if (earlyData.hasRemaining()) {
      SocketBuffers.copyBytes(earlyData, target);
    }
    while (target.hasRemaining()) {
      unwrapRecords(target);
    }
  }

  @Override
  public void write(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      wrapRecords(source);
    }
  }

  @Override
  public void flush() throws IOException {
    socket.write(output.flip());
    output.clear();
    socket.flush();
  }

  @Override
  public boolean detectsCorruption() {
    return true;
  }

  /** The engine refuses later calls of other threads. */
  @Override
  public void close() {
    socket.close();
    ReferenceCountUtil.release(engine);
  }

  private static KeyManagerFactory createKeyManagers() {
    try {
      char[] password = new char[0];
      KeyStore store = KeyStore.getInstance("PKCS12");
      store.load(null, null);
      store.setKeyEntry("key", IDENTITY.getPrivateKey(), password, IDENTITY.getCertificateChain());
      // Unlike PKIX, this algorithm decrypts the key only once.
      KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
      factory.init(store, password);
      return factory;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("a key store refuses a generated key", e);
    }
  }

  private static SSLEngine createEngine(boolean isClient, String peerFingerprint)
      throws SSLException {
    SslContextBuilder builder =
        isClient
            ? SslContextBuilder.forClient().keyManager(KEY_MANAGERS)
            : SslContextBuilder.forServer(KEY_MANAGERS).clientAuth(ClientAuth.REQUIRE);
    SslContext context;
    try {
      context =
          builder
              .sslProvider(SslProvider.OPENSSL_REFCNT)
              .protocols("TLSv1.3")
              .option(OpenSslContextOption.USE_TASKS, false)
              .endpointIdentificationAlgorithm(null)
              .trustManager(
                  FingerprintTrustManagerFactory.builder("SHA-256")
                      .fingerprints(peerFingerprint)
                      .build())
              .build();
    } catch (IllegalArgumentException e) {
      throw new SSLException("the peer's fingerprint '" + peerFingerprint + "' is malformed", e);
    }
    try {
      // Only the engine of a handler processes many records in one call.
      return context.newHandler(ByteBufAllocator.DEFAULT).engine();
    } finally {
      ReferenceCountUtil.release(context);
    }
  }

  private void exchangeHandshakeRecords() throws IOException {
    engine.beginHandshake();
    while (engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
      if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        wrapRecords(EMPTY);
        flush();
      } else {
        unwrapRecords(earlyData);
      }
    }
    earlyData.flip();
    isEstablished = true;
  }

  /** Decrypts what has arrived, up to the end of {@code target}, or waits for more. */
  private void unwrapRecords(ByteBuffer target) throws IOException {
    SSLEngineResult result = engine.unwrap(input, target);
    // The engine throws for an invalid record only after its alert has been wrapped.
    if (isEstablished && result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
      throw new SSLException("received an invalid record");
    }
    if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
      throw new SSLException("the TLS session is closed");
    }
    if (result.bytesConsumed() == 0
        && result.bytesProduced() == 0
        && (isEstablished || result.getHandshakeStatus() == HandshakeStatus.NEED_UNWRAP)) {
      socket.readAvailable(input.compact());
      input.flip();
    }
  }

  private void wrapRecords(ByteBuffer source) throws IOException {
    if (output.remaining() < MAX_RECORD_BYTES) {
      flush();
    }
    // The engine expects the overhead of a single record, however many it writes.
    int length = Math.min(source.remaining(), output.remaining() / MAX_RECORD_BYTES * RECORD_BYTES);
    SSLEngineResult result = engine.wrap(source.slice(source.position(), length), output);
    if (result.getStatus() != SSLEngineResult.Status.OK) {
      throw new SSLException("cannot write a record: " + result.getStatus());
    }
    source.position(source.position() + result.bytesConsumed());
  }
}
