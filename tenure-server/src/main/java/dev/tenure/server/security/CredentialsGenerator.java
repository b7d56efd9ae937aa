package dev.tenure.server.security;

import dev.tenure.server.security.CertificateAuthority.Identity;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.PrivateFiles;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Creates the files that {@link Credentials} loads. */
public final class CredentialsGenerator {
  public static final String CA_KEY_FILE = "ca.key";

  private static final int TOKEN_BYTES = 32;

  /** The files of a certificate and its key. */
  private record IdentityFiles(Path certificateFile, Path keyFile) {
    /** Returns null if both files are absent. */
    @Nullable Identity readIdentity() throws IOException {
      boolean hasCertificate = PrivateFiles.isPresent(certificateFile);
      if (hasCertificate != PrivateFiles.isPresent(keyFile)) {
        throw new IOException(
            "%s exists, but %s does not; put it back, or delete the first if nothing needs it"
                .formatted(
                    hasCertificate ? certificateFile : keyFile,
                    hasCertificate ? keyFile : certificateFile));
      }
      return hasCertificate ? Identity.read(certificateFile, keyFile) : null;
    }

    void addChanges(@Nullable Identity stored, Identity updated, Map<Path, String> contents)
        throws IOException {
      if (stored == null) {
        contents.put(keyFile, updated.encodeKey());
      }
      if (!updated.equals(stored)) {
        contents.put(certificateFile, updated.encodeCertificate());
      }
    }
  }

  private CredentialsGenerator() {}

  /**
   * Creates the tokens that {@code directory} lacks. Unless {@code hosts} is empty, also creates a
   * CA if there is none, and issues the node certificate for {@code hosts} and those that it named
   * before. No token or key is replaced, and certificates from earlier calls stay valid.
   */
  public static void createCredentials(Path directory, List<String> hosts) throws IOException {
    PrivateFiles.createDirectories(directory);
    // Nothing is written until every existing file has been read.
    Map<Path, String> contents = new LinkedHashMap<>();
    for (Role role : Role.values()) {
      addTokenIfAbsent(directory.resolve(role.getTokenFileName()), contents);
    }
    addTokenIfAbsent(directory.resolve(Credentials.METRICS_TOKEN_FILE), contents);
    if (!hosts.isEmpty()) {
      try {
        addCertificates(directory, hosts, contents);
      } catch (GeneralSecurityException e) {
        throw new IOException(
            "cannot create certificates in " + directory + ": " + e.getMessage(), e);
      }
    }
    for (Map.Entry<Path, String> file : contents.entrySet()) {
      PrivateFiles.replaceFile(file.getKey(), file.getValue());
    }
  }

  /** Replaces the token of {@code role} in {@code directory} with a new one, atomically. */
  public static void replaceToken(Path directory, Role role) throws IOException {
    PrivateFiles.replaceFile(directory.resolve(role.getTokenFileName()), generateTokenLine());
  }

  private static String generateTokenLine() {
    byte[] token = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(token);
    return HexFormat.of().formatHex(token) + "\n";
  }

  private static void addTokenIfAbsent(Path file, Map<Path, String> contents) throws IOException {
    if (!PrivateFiles.isPresent(file)) {
      contents.put(file, generateTokenLine());
    }
  }

  private static void addCertificates(
      Path directory, List<String> hosts, Map<Path, String> contents)
      throws IOException, GeneralSecurityException {
    IdentityFiles authorityFiles =
        new IdentityFiles(
            directory.resolve(Credentials.CA_CERTIFICATE_FILE), directory.resolve(CA_KEY_FILE));
    IdentityFiles nodeFiles =
        new IdentityFiles(
            directory.resolve(Credentials.NODE_CERTIFICATE_FILE),
            directory.resolve(Credentials.NODE_KEY_FILE));
    Identity oldAuthority = authorityFiles.readIdentity();
    Identity oldNode = nodeFiles.readIdentity();
    CertificateAuthority issuer = new CertificateAuthority(Instant.now());
    Identity authority =
        oldAuthority == null ? issuer.createAuthority() : issuer.renewIfExpiring(oldAuthority);
    if (oldNode != null && !oldNode.isIssuedBy(authority)) {
      throw new IOException(
          "%s was not issued by %s; put its CA back, or move it and its key away"
              .formatted(nodeFiles.certificateFile(), authorityFiles.certificateFile()));
    }
    Identity node = issuer.issueNodeIdentity(authority, oldNode, hosts);
    if (!node.isIssuedBy(authority)) {
      throw new IOException(
          authorityFiles.keyFile() + " is not the key of " + authorityFiles.certificateFile());
    }
    nodeFiles.addChanges(oldNode, node, contents);
    // The CA's certificate switches TLS on, so it comes last.
    authorityFiles.addChanges(oldAuthority, authority, contents);
  }
}
