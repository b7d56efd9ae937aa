package dev.tenure.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The secrets of one party, loaded from a credentials directory.
 *
 * <p>Each {@link Role} has a token. A client or administrator needs only its own; a node needs all
 * three, to verify the others. If the directory holds the cluster's CA certificate then every
 * connection uses TLS, and a node also needs the node certificate and its key.
 */
public final class Credentials {
  public static final String CA_CERTIFICATE_FILE = "ca.crt";
  public static final String NODE_CERTIFICATE_FILE = "node.crt";
  public static final String NODE_KEY_FILE = "node.key";

  private static final int MIN_TOKEN_LENGTH = 32;

  private final Role role;
  private final Map<Role, byte[]> tokens = new EnumMap<>(Role.class);
  private @Nullable SslContext initiatorTls;
  private @Nullable SslContext acceptorTls;

  private Credentials(Role role) {
    this.role = role;
  }

  /**
   * Loads the files of {@code directory} that {@code role} needs.
   *
   * @throws UncheckedIOException if one is missing or invalid
   */
  public static Credentials load(Path directory, Role role) {
    Credentials credentials = new Credentials(role);
    try {
      for (Role tokenRole : role == Role.NODE ? List.of(Role.values()) : List.of(role)) {
        Path tokenFile = directory.resolve(tokenRole.getTokenFileName());
        credentials.tokens.put(tokenRole, readToken(tokenFile));
      }
      if (Files.exists(directory.resolve(CA_CERTIFICATE_FILE))) {
        credentials.loadCertificates(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot load the " + role + " credentials from " + directory + ": " + e, e);
    }
    return credentials;
  }

  public Role getRole() {
    return role;
  }

  public boolean usesTls() {
    return initiatorTls != null;
  }

  /** Compares in constant time. */
  public boolean isValidToken(Role tokenRole, String token) {
    return MessageDigest.isEqual(token.getBytes(StandardCharsets.UTF_8), tokens.get(tokenRole));
  }

  /** Returns the context with a node's certificate, or null without TLS. */
  public @Nullable SSLContext getServerTlsContext() {
    return acceptorTls == null ? null : ((JdkSslContext) acceptorTls).context();
  }

  byte[] getToken(Role tokenRole) {
    return Objects.requireNonNull(tokens.get(tokenRole));
  }

  @Nullable SslContext getInitiatorTls() {
    return initiatorTls;
  }

  @Nullable SslContext getAcceptorTls() {
    return acceptorTls;
  }

  private static byte[] readToken(Path file) throws IOException {
    String token = Files.readString(file).strip();
    if (token.length() < MIN_TOKEN_LENGTH) {
      throw new IOException(file + " must hold at least " + MIN_TOKEN_LENGTH + " characters");
    }
    return token.getBytes(StandardCharsets.UTF_8);
  }

  private void loadCertificates(Path directory) throws SSLException {
    File authority = directory.resolve(CA_CERTIFICATE_FILE).toFile();
    SslContextBuilder initiator =
        SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    if (role == Role.NODE) {
      File certificate = directory.resolve(NODE_CERTIFICATE_FILE).toFile();
      File key = directory.resolve(NODE_KEY_FILE).toFile();
      initiator.keyManager(certificate, key);
      // Clients share the port and have no certificate. Handshake requires one of the NODE role.
      SslContextBuilder acceptor =
          SslContextBuilder.forServer(certificate, key).clientAuth(ClientAuth.OPTIONAL);
      acceptorTls = buildContext(acceptor, authority);
    }
    initiatorTls = buildContext(initiator, authority);
  }

  private static SslContext buildContext(SslContextBuilder builder, File authority)
      throws SSLException {
    return builder
        .sslProvider(SslProvider.JDK)
        .protocols("TLSv1.3")
        .trustManager(authority)
        .build();
  }
}
