package dev.mover.runtime.tls;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/** The layout of a node's {@code tlsDirectory}. */
public record TlsDirectory(Path path) {
  /** Has the name that qemu and libnbd expect, so that clients can use the directory too. */
  public Path getCaFile() {
    return path.resolve("ca-cert.pem");
  }

  public Path getCertificateFile() {
    return path.resolve("node-cert.pem");
  }

  public Path getKeyFile() {
    return path.resolve("node-key.pem");
  }

  /** Loads the context for mutual TLS between nodes, which trusts only the cluster's CA. */
  public SSLContext loadNodeContext() throws IOException {
    return TlsContexts.loadMutualContext(getCertificateFile(), getKeyFile(), getCaFile());
  }

  /** Returns {@code gateway-cert.pem} if it exists, else the node's certificate file. */
  public Path getGatewayCertificateFile() {
    Path file = path.resolve("gateway-cert.pem");
    return Files.exists(file, LinkOption.NOFOLLOW_LINKS) ? file : getCertificateFile();
  }

  /** Loads the context for HTTP and NBD. */
  public SSLContext loadGatewayContext() throws IOException {
    Path certificateFile = getGatewayCertificateFile();
    Path keyFile =
        certificateFile.equals(getCertificateFile())
            ? getKeyFile()
            : path.resolve("gateway-key.pem");
    return TlsContexts.loadServerContext(certificateFile, keyFile);
  }
}
