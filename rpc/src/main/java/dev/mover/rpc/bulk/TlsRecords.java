package dev.mover.rpc.bulk;

import com.google.common.hash.Hashing;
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

  /** A record's plaintext, header and authentication tag. */
  private static final int MAX_RECORD_BYTES = (16 << 10) + 256;

  private final SocketBuffers socket;
  private final SSLEngine engine;

  /** The unread part of a record that was too large for the reader's buffer. */
  private final ByteBuffer plaintext = ByteBuffer.allocate(MAX_RECORD_BYTES).flip();

  private boolean isEstablished;

  private TlsRecords(SocketBuffers socket, SSLEngine engine) {
    this.socket = socket;
    this.engine = engine;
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
    while (target.hasRemaining()) {
      if (plaintext.hasRemaining()) {
        SocketBuffers.copyBytes(plaintext, target);
      } else if (target.remaining() >= MAX_RECORD_BYTES) {
        unwrapRecord(target);
      } else {
        unwrapIntoPlaintext();
      }
    }
  }

  @Override
  public void write(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      wrapRecord(source);
    }
  }

  @Override
  public void flush() throws IOException {
    socket.flush();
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
      return context.newEngine(ByteBufAllocator.DEFAULT);
    } finally {
      ReferenceCountUtil.release(context);
    }
  }

  private void exchangeHandshakeRecords() throws IOException {
    engine.beginHandshake();
    while (engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
      if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        wrapRecord(EMPTY);
        socket.flush();
      } else {
        unwrapIntoPlaintext();
      }
    }
    isEstablished = true;
  }

  private void unwrapIntoPlaintext() throws IOException {
    try {
      unwrapRecord(plaintext.compact());
    } finally {
      plaintext.flip();
    }
  }

  private void unwrapRecord(ByteBuffer target) throws IOException {
    if (!socket.getInput().hasRemaining()) {
      socket.fillInput();
    }
    SSLEngineResult result = engine.unwrap(socket.getInput(), target);
    // The engine throws for an invalid record only after its alert has been wrapped.
    if (isEstablished && result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
      throw new SSLException("received an invalid record");
    }
    SSLEngineResult.Status status = result.getStatus();
    switch (status) {
      case OK -> {}
      case BUFFER_UNDERFLOW -> socket.fillInput();
      case BUFFER_OVERFLOW, CLOSED -> throw new SSLException("cannot read a record: " + status);
    }
  }

  private void wrapRecord(ByteBuffer source) throws IOException {
    switch (engine.wrap(source, socket.getOutput()).getStatus()) {
      case OK -> {}
      case BUFFER_OVERFLOW -> socket.flush();
      case BUFFER_UNDERFLOW, CLOSED -> throw new SSLException("the TLS session is closed");
    }
  }
}
