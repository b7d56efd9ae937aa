package dev.tenure.server.security;

import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.SignatureException;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;

/** A cluster's private certificate authority, which issues certificates to nodes only. */
final class CertificateAuthority {

  private static final X500Name NODE_NAME = new X500Name("CN=Tenure node");
  static final Duration VALIDITY = Duration.ofDays(3650);
  private static final Duration MIN_AUTHORITY_VALIDITY = Duration.ofDays(365);
  private static final Duration CLOCK_SKEW_TOLERANCE = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_BITS = 127;

  /** A certificate with its private key. */
  record Identity(X509CertificateHolder certificate, PrivateKey key) {
    static Identity read(Path certificateFile, Path keyFile) throws IOException {
      return new Identity(
          readPem(certificateFile, X509CertificateHolder.class),
          new JcaPEMKeyConverter().getPrivateKey(readPem(keyFile, PrivateKeyInfo.class)));
    }

    boolean isIssuedBy(Identity authority) throws GeneralSecurityException {
      JcaX509CertificateConverter converter = new JcaX509CertificateConverter();
      PublicKey authorityKey = converter.getCertificate(authority.certificate).getPublicKey();
      try {
        converter.getCertificate(certificate).verify(authorityKey);
        return true;
      } catch (SignatureException | InvalidKeyException _) {
        return false;
      }
    }

    KeyPair getKeys() throws IOException {
      return new KeyPair(
          new JcaPEMKeyConverter().getPublicKey(certificate.getSubjectPublicKeyInfo()), key);
    }

    String encodeCertificate() throws IOException {
      return encodePem(certificate);
    }

    String encodeKey() throws IOException {
      return encodePem(new JcaPKCS8Generator(key, null));
    }
  }

  private final Instant now;

  /** Issues certificates that are valid from {@code now}. */
  CertificateAuthority(Instant now) {
    this.now = now;
  }

  Identity createAuthority() throws IOException, GeneralSecurityException {
    return signAuthority(
        new X500Name("CN=Tenure CA " + UUID.randomUUID()), generateSerialNumber(), generateKeys());
  }

  /**
   * Returns {@code authority}, with a new validity period if it expires within a year. Node
   * certificates name its key, subject and serial number, so those stay, and either version
   * verifies them all.
   */
  Identity renewIfExpiring(Identity authority) throws IOException, GeneralSecurityException {
    X509CertificateHolder certificate = authority.certificate();
    return certificate.getNotAfter().toInstant().isAfter(now.plus(MIN_AUTHORITY_VALIDITY))
        ? authority
        : signAuthority(
            certificate.getSubject(), certificate.getSerialNumber(), authority.getKeys());
  }

  /**
   * Issues a certificate for both ends of a connection, valid for each of {@code hosts}. It keeps
   * the key and the hosts of {@code previous}.
   */
  Identity issueNodeIdentity(Identity authority, @Nullable Identity previous, List<String> hosts)
      throws IOException, GeneralSecurityException {
    KeyPair keys = previous == null ? generateKeys() : previous.getKeys();
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    GeneralName[] names =
        Stream.concat(streamHosts(previous), hosts.stream().map(CertificateAuthority::parseHost))
            .distinct()
            .toArray(GeneralName[]::new);
    X509v3CertificateBuilder certificate =
        startCertificate(
                authority.certificate().getSubject(),
                generateSerialNumber(),
                NODE_NAME,
                keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority.certificate()));
    return new Identity(signCertificate(certificate, authority.key()), keys.getPrivate());
  }

  private Identity signAuthority(X500Name name, BigInteger serialNumber, KeyPair keys)
      throws IOException, GeneralSecurityException {
    X509v3CertificateBuilder certificate =
        startCertificate(name, serialNumber, name, keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new Identity(signCertificate(certificate, keys.getPrivate()), keys.getPrivate());
  }

  private static Stream<GeneralName> streamHosts(@Nullable Identity identity) {
    GeneralNames names =
        identity == null
            ? null
            : GeneralNames.fromExtensions(
                identity.certificate().getExtensions(), Extension.subjectAlternativeName);
    return names == null ? Stream.empty() : Stream.of(names.getNames());
  }

  private static BigInteger generateSerialNumber() {
    return new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom());
  }

  private static GeneralName parseHost(String host) {
    if (IPAddress.isValid(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*")) {
      throw new IllegalArgumentException(
          "expected a host name or an IP address without a port, got '" + host + "'");
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private X509v3CertificateBuilder startCertificate(
      X500Name issuer, BigInteger serialNumber, X500Name subject, PublicKey key)
      throws IOException, GeneralSecurityException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            serialNumber,
            Date.from(now.minus(CLOCK_SKEW_TOLERANCE)),
            Date.from(now.plus(VALIDITY)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder certificate, PrivateKey key) throws GeneralSecurityException {
    try {
      return certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("cannot sign with the CA's key: " + e.getMessage(), e);
    }
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (Reader reader = Files.newBufferedReader(file)) {
      Object content = new PEMParser(reader).readObject();
      if (!type.isInstance(content)) {
        throw new IOException(file + " does not hold a PEM-encoded " + type.getSimpleName());
      }
      return type.cast(content);
    }
  }

  private static String encodePem(Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }
}
