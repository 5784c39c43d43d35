package dev.mover.runtime.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.net.InetAddresses;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.text.Addresses;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A cluster's private CA. It issues P-256 certificates that are valid for servers and clients. */
public final class CertificateAuthority {
  public static final Duration CA_VALIDITY = Duration.ofDays(3650);
  public static final Duration NODE_VALIDITY = Duration.ofDays(730);

  /** Certificates are backdated by this much, so that a host with a slow clock accepts them. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

  private static final int MAX_COMMON_NAME_LENGTH = 64;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path caFile;
  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(Path caFile, Path keyFile) throws IOException {
    this.caFile = caFile;
    certificate = PemFiles.readCertificates(caFile).getFirst();
    key = PemFiles.readPrivateKey(keyFile, certificate);
  }

  /** Creates a CA only if {@code directory} has neither its certificate nor its key. */
  public static CertificateAuthority openOrCreate(Path directory) throws IOException {
    Path caFile = new TlsDirectory(directory).getCaFile();
    Path keyFile = directory.resolve("ca-key.pem");
    if (!Files.exists(caFile) && !Files.exists(keyFile)) {
      KeyPair keys = generateKeyPair();
      X500Principal subject = new X500Principal("CN=mover CA " + UUID.randomUUID());
      X509v3CertificateBuilder builder =
          createBuilder(subject, subject, keys, CA_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      DurableFiles.createDirectories(directory);
      writePem(keyFile, "PRIVATE KEY", keys.getPrivate().getEncoded());
      writePem(caFile, "CERTIFICATE", signCertificate(builder, keys.getPrivate()));
    }
    return new CertificateAuthority(caFile, keyFile);
  }

  /**
   * Writes a new key and certificate for {@code hostNames} to {@code target}, replacing old ones.
   */
  public void issueCertificate(TlsDirectory target, List<String> hostNames, Duration validity)
      throws IOException {
    KeyPair keys = generateKeyPair();
    GeneralName[] names =
        hostNames.stream()
            .map(Addresses::validateHost)
            .map(
                name ->
                    new GeneralName(
                        InetAddresses.isInetAddress(name)
                            ? GeneralName.iPAddress
                            : GeneralName.dNSName,
                        name))
            .toArray(GeneralName[]::new);
    X500Principal subject =
        new X500Principal("CN=" + Ascii.truncate(hostNames.getFirst(), MAX_COMMON_NAME_LENGTH, ""));
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        createBuilder(certificate.getSubjectX500Principal(), subject, keys, validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new BcX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(toKeyInfo(certificate.getPublicKey())));
    DurableFiles.createDirectories(target.path());
    DurableFiles.replace(target.getCaFile(), Files.readAllBytes(caFile));
    writePem(target.getKeyFile(), "PRIVATE KEY", keys.getPrivate().getEncoded());
    writePem(target.getCertificateFile(), "CERTIFICATE", signCertificate(builder, key));
  }

  /** Returns a new key, with a certificate that peers can trust only by its fingerprint. */
  public static KeyStore.PrivateKeyEntry createSelfSignedKey() {
    KeyPair keys = generateKeyPair();
    X500Principal subject = new X500Principal("CN=mover");
    try {
      byte[] encoded =
          signCertificate(createBuilder(subject, subject, keys, CA_VALIDITY), keys.getPrivate());
      Certificate certificate =
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(encoded));
      return new KeyStore.PrivateKeyEntry(keys.getPrivate(), new Certificate[] {certificate});
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a P-256 certificate", e);
    }
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, KeyPair keys, Duration validity)
      throws IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(128, RANDOM),
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(validity)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new BcX509ExtensionUtils().createSubjectKeyIdentifier(toKeyInfo(keys.getPublic())));
  }

  private static SubjectPublicKeyInfo toKeyInfo(PublicKey publicKey) {
    return SubjectPublicKeyInfo.getInstance(publicKey.getEncoded());
  }

  private static byte[] signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
      throws IOException {
    try {
      return builder
          .build(
              new JcaContentSignerBuilder(PemFiles.getSignatureAlgorithm(issuerKey))
                  .build(issuerKey))
          .getEncoded();
    } catch (OperatorCreationException e) {
      throw new IOException("cannot sign with the CA's key: " + e.getMessage(), e);
    }
  }

  private static KeyPair generateKeyPair() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK does not support P-256", e);
    }
  }

  private static void writePem(Path file, String label, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(label, content));
    }
    DurableFiles.replace(file, text.toString().getBytes(UTF_8));
  }
}
