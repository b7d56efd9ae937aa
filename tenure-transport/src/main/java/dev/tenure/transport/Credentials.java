package dev.tenure.transport;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.request.Caller;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.EnumMap;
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

  /** Grants only a node's metrics over HTTP. A node that lacks the file accepts no such token. */
  public static final String METRICS_TOKEN_FILE = "metrics.token";

  private static final int MIN_TOKEN_LENGTH = 32;

  private final Role role;
  private final Map<Role, byte[]> tokens = new EnumMap<>(Role.class);
  private byte @Nullable [] metricsToken;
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
      for (Role tokenRole : role.getHeldTokens()) {
        Path tokenFile = directory.resolve(tokenRole.getTokenFileName());
        credentials.tokens.put(tokenRole, readToken(tokenFile));
      }
      Path metricsTokenFile = directory.resolve(METRICS_TOKEN_FILE);
      if (role == Role.NODE && PrivateFiles.isPresent(metricsTokenFile)) {
        credentials.metricsToken = readToken(metricsTokenFile);
      }
      if (PrivateFiles.isPresent(directory.resolve(CA_CERTIFICATE_FILE))) {
        try {
          credentials.loadCertificates(directory);
        } catch (IllegalArgumentException e) {
          // This is how Netty reports a file that it cannot read or parse.
          throw new IOException(e.getMessage(), e);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot load the " + role + " credentials from " + directory + ": " + e, e);
    }
    return credentials;
  }

  /** Loads the client's credentials, or the administrator's if the directory has only those. */
  public static Credentials loadForEvents(Path directory) {
    return loadPreferring(directory, Role.CLIENT, Role.ADMIN);
  }

  /**
   * Loads the credentials of {@code preferred}, unless the directory has only those of {@code
   * other}.
   */
  public static Credentials loadPreferring(Path directory, Role preferred, Role other) {
    boolean hasOnlyOther =
        Files.notExists(directory.resolve(preferred.getTokenFileName()))
            && Files.exists(directory.resolve(other.getTokenFileName()));
    return load(directory, hasOnlyOther ? other : preferred);
  }

  /**
   * Creates a client's credentials, which use TLS if there is a {@code caCertificate}.
   *
   * @throws IllegalArgumentException if the token is too short, or the certificate is unreadable
   */
  public static Credentials createForClient(String token, @Nullable Path caCertificate) {
    if (token.strip().length() < MIN_TOKEN_LENGTH) {
      throw new IllegalArgumentException(
          "the token must be a named token or the content of client.token, which has at least "
              + MIN_TOKEN_LENGTH
              + " characters");
    }
    Credentials credentials = new Credentials(Role.CLIENT);
    credentials.tokens.put(Role.CLIENT, token.strip().getBytes(StandardCharsets.UTF_8));
    if (caCertificate != null) {
      try {
        credentials.initiatorTls = buildContext(createInitiator(), caCertificate.toFile());
      } catch (SSLException e) {
        throw new IllegalArgumentException("cannot use the certificate " + caCertificate, e);
      }
    }
    return credentials;
  }

  public Role getRole() {
    return role;
  }

  /**
   * Returns the token of {@code caller}. These must be an administrator's or a node's credentials.
   */
  public String createToken(Caller caller) {
    return caller.equals(Caller.SHARED)
        ? getToken(Role.CLIENT)
        : NamedToken.createToken(caller, Objects.requireNonNull(tokens.get(Role.ADMIN)));
  }

  /** Returns a client's credentials with these certificates and {@code token}. */
  public Credentials withClientToken(String token) {
    Credentials credentials = createForClient(token, /* caCertificate= */ null);
    credentials.initiatorTls = initiatorTls;
    return credentials;
  }

  /**
   * Returns the caller of {@code token}, or null if it is none of this node's cluster. It may be
   * revoked.
   */
  public @Nullable Caller authenticateToken(String token) {
    Caller named = NamedToken.findCaller(token);
    if (named != null) {
      byte[] expected = createToken(named).getBytes(StandardCharsets.UTF_8);
      return MessageDigest.isEqual(token.getBytes(StandardCharsets.UTF_8), expected) ? named : null;
    } else if (isValidToken(Role.ADMIN, token)) {
      return Caller.ADMIN;
    }
    return isValidToken(Role.CLIENT, token) ? Caller.SHARED : null;
  }

  /** Returns the caller of a client's named token, or null for any other credentials. */
  @Nullable Caller findNamedCaller() {
    return role == Role.CLIENT ? NamedToken.findCaller(getToken(Role.CLIENT)) : null;
  }

  private String getToken(Role tokenRole) {
    return new String(Objects.requireNonNull(tokens.get(tokenRole)), StandardCharsets.UTF_8);
  }

  public boolean usesTls() {
    return initiatorTls != null;
  }

  /** Compares in constant time. */
  private boolean isValidToken(Role tokenRole, String token) {
    return MessageDigest.isEqual(token.getBytes(StandardCharsets.UTF_8), tokens.get(tokenRole));
  }

  /** Compares in constant time. */
  public boolean isValidMetricsToken(String token) {
    return MessageDigest.isEqual(token.getBytes(StandardCharsets.UTF_8), metricsToken);
  }

  /** Returns the context with a node's certificate, or null without TLS. */
  public @Nullable SSLContext getServerTlsContext() {
    return acceptorTls == null ? null : ((JdkSslContext) acceptorTls).context();
  }

  /**
   * Verifies this node's certificate as a client would that connects to {@code address}. Nodes
   * accept a connection from any holder of a certificate, so a node that no client accepts could
   * otherwise join its cluster and lead shards.
   */
  public void verifyOwnCertificate(Address address) throws IOException {
    if (initiatorTls == null || acceptorTls == null) {
      return;
    }
    SslHandler handler =
        initiatorTls.newHandler(ByteBufAllocator.DEFAULT, address.host(), address.port());
    EmbeddedChannel client = new EmbeddedChannel(handler);
    EmbeddedChannel node = new EmbeddedChannel(acceptorTls.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!client.outboundMessages().isEmpty() || !node.outboundMessages().isEmpty()) {
        transferOutput(client, node);
        transferOutput(node, client);
      }
      handler.handshakeFuture().resultNow();
    } catch (DecoderException e) {
      throw new IOException(
          ("clients would reject %s at %s: %s. 'tenure credentials create DIRECTORY --hosts"
                  + " HOST,...' issues a certificate for further hosts")
              .formatted(NODE_CERTIFICATE_FILE, address, e.getMessage()),
          e);
    }
  }

  /**
   * Returns all tokens that {@code signerRole} holds. A node with a wrong client token, which no
   * client could use, therefore cannot connect to the other nodes either.
   */
  byte[] getSigningKey(Role signerRole, @Nullable Caller namedCaller) {
    ByteWriter key = new ByteWriter();
    if (namedCaller != null && role == Role.NODE) {
      return key.writeString(createToken(namedCaller)).toByteArray();
    }
    signerRole
        .getHeldTokens()
        .forEach(held -> key.writeBytes(Objects.requireNonNull(tokens.get(held))));
    return key.toByteArray();
  }

  @Nullable SslContext getInitiatorTls() {
    return initiatorTls;
  }

  @Nullable SslContext getAcceptorTls() {
    return acceptorTls;
  }

  private static void transferOutput(EmbeddedChannel source, EmbeddedChannel destination) {
    while (!source.outboundMessages().isEmpty()) {
      destination.writeInbound(source.<Object>readOutbound());
    }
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
    SslContextBuilder initiator = createInitiator();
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

  private static SslContextBuilder createInitiator() {
    return SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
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
