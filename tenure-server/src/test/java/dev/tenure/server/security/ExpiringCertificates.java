package dev.tenure.server.security;

import dev.tenure.server.security.CertificateAuthority.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Writes certificates for loopback that were issued almost ten years ago. */
final class ExpiringCertificates {
  static final List<String> HOSTS = List.of("127.0.0.1");

  private ExpiringCertificates() {}

  static void writeFiles(Path directory, Duration authorityValidity, Duration nodeValidity)
      throws IOException, GeneralSecurityException {
    Identity authority = createIssuer(authorityValidity).createAuthority();
    Identity node = createIssuer(nodeValidity).issueNodeIdentity(authority, null, HOSTS);
    Files.writeString(directory.resolve("ca.crt"), authority.encodeCertificate());
    Files.writeString(directory.resolve("ca.key"), authority.encodeKey());
    Files.writeString(directory.resolve("node.crt"), node.encodeCertificate());
    Files.writeString(directory.resolve("node.key"), node.encodeKey());
  }

  private static CertificateAuthority createIssuer(Duration remainingValidity) {
    return new CertificateAuthority(
        Instant.now().plus(remainingValidity).minus(CertificateAuthority.VALIDITY));
  }
}
