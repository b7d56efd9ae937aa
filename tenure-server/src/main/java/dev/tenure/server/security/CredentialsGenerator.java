package dev.tenure.server.security;

import dev.tenure.server.security.CertificateAuthority.Identity;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.PrivateFiles;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;

/** Creates the files that {@link Credentials} loads. */
public final class CredentialsGenerator {
  public static final String CA_KEY_FILE = "ca.key";

  private static final int TOKEN_BYTES = 32;

  private CredentialsGenerator() {}

  /**
   * Creates the tokens that {@code directory} lacks. Unless {@code hosts} is empty, also creates a
   * CA if there is none, and replaces the node certificate with one for {@code hosts}. Credentials
   * from earlier calls stay valid.
   */
  public static void createCredentials(Path directory, List<String> hosts) throws IOException {
    PrivateFiles.createDirectories(directory);
    for (Role role : Role.values()) {
      createTokenIfAbsent(directory.resolve(role.getTokenFileName()));
    }
    createTokenIfAbsent(directory.resolve(Credentials.METRICS_TOKEN_FILE));
    if (!hosts.isEmpty()) {
      try {
        createCertificates(directory, hosts);
      } catch (GeneralSecurityException e) {
        throw new IOException("cannot create certificates in " + directory + ": " + e, e);
      }
    }
  }

  private static void createTokenIfAbsent(Path file) throws IOException {
    if (Files.notExists(file)) {
      byte[] token = new byte[TOKEN_BYTES];
      new SecureRandom().nextBytes(token);
      PrivateFiles.replaceFile(file, HexFormat.of().formatHex(token) + "\n");
    }
  }

  private static void createCertificates(Path directory, List<String> hosts)
      throws IOException, GeneralSecurityException {
    Path certificateFile = directory.resolve(Credentials.CA_CERTIFICATE_FILE);
    Path keyFile = directory.resolve(CA_KEY_FILE);
    boolean hasAuthority = Files.exists(certificateFile);
    Identity authority =
        hasAuthority
            ? Identity.read(certificateFile, keyFile)
            : CertificateAuthority.createAuthority();
    writeIdentity(
        CertificateAuthority.issueNodeIdentity(authority, hosts),
        directory.resolve(Credentials.NODE_CERTIFICATE_FILE),
        directory.resolve(Credentials.NODE_KEY_FILE));
    if (!hasAuthority) {
      writeIdentity(authority, certificateFile, keyFile);
    }
  }

  private static void writeIdentity(Identity identity, Path certificateFile, Path keyFile)
      throws IOException {
    PrivateFiles.replaceFile(keyFile, identity.encodeKey());
    PrivateFiles.replaceFile(certificateFile, identity.encodeCertificate());
  }
}
