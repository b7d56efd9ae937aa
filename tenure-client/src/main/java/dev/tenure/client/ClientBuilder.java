package dev.tenure.client;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.transport.ClusterDescriptor;
import dev.tenure.transport.Credentials;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Configures a {@link TenureClient} that connects in the background. */
public final class ClientBuilder {
  private List<Address> seeds = List.of();
  private @Nullable String token;
  private @Nullable Path caCertificate;
  private @Nullable Path credentialsDirectory;
  private @Nullable Path clusterFile;

  ClientBuilder() {}

  /** Sets the {@code host:port} addresses of some nodes, spelled as their {@code --address}. */
  public ClientBuilder seeds(String... addresses) {
    return seeds(List.of(addresses));
  }

  /** Like {@link #seeds(String...)}. */
  public ClientBuilder seeds(Collection<String> addresses) {
    seeds = addresses.stream().map(String::strip).map(Address::parse).toList();
    return this;
  }

  /** Sets a named token, or the content of the cluster's {@code client.token}. */
  public ClientBuilder token(String clientToken) {
    token = Objects.requireNonNull(clientToken, "the token must not be null");
    return this;
  }

  /** Sets the cluster's {@code ca.crt}, which switches TLS on. It goes with a {@link #token}. */
  public ClientBuilder caCertificate(Path file) {
    caCertificate = file;
    return this;
  }

  /** Sets a directory with {@code client.token}, and with {@code ca.crt} for TLS. */
  public ClientBuilder credentials(Path directory) {
    credentialsDirectory = directory;
    return this;
  }

  /**
   * Sets a {@code cluster.json}, which gives the seeds, the token and the CA certificate unless
   * those are set.
   */
  public ClientBuilder clusterFile(Path file) {
    clusterFile = file;
    return this;
  }

  /**
   * Returns a client at once, which keeps trying to connect until it is closed.
   *
   * <p>Until a seed has answered, a call waits for up to 6 s, and is then refused. If every seed
   * rejects the credentials, it is refused at once. A call with an idempotency key is unknown
   * instead, and a watch or a listing throws.
   *
   * @throws IllegalArgumentException if the settings are incomplete, conflicting or invalid
   * @throws UncheckedIOException if the cluster file or the credentials cannot be read
   */
  public TenureClient build() {
    NettyVersion.requireSupportedVersion(TenureClient.class.getClassLoader());
    ClusterDescriptor descriptor = clusterFile == null ? null : ClusterDescriptor.read(clusterFile);
    List<Address> addresses =
        seeds.isEmpty() && descriptor != null ? descriptor.getAddresses() : seeds;
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("set the seeds or the cluster file of the Tenure client");
    }
    return new TenureClient(
        SocketConnection.openLazily(
            addresses,
            descriptor == null ? ClusterMap.NO_CLUSTER : descriptor.clusterId(),
            loadCredentials(descriptor)));
  }

  private @Nullable Path findCaCertificate(@Nullable ClusterDescriptor descriptor) {
    if (caCertificate != null || descriptor == null) {
      return caCertificate;
    }
    Path file = descriptor.credentialsDirectory().resolve(Credentials.CA_CERTIFICATE_FILE);
    // A file that cannot be read is an error, since the token must not go out without TLS.
    return Files.notExists(file, LinkOption.NOFOLLOW_LINKS) ? null : file;
  }

  private Credentials loadCredentials(@Nullable ClusterDescriptor descriptor) {
    if (token != null && credentialsDirectory != null) {
      throw new IllegalArgumentException("set the token or the credentials directory, not both");
    } else if (token != null) {
      return Credentials.createForClient(token, findCaCertificate(descriptor));
    } else if (caCertificate != null) {
      throw new IllegalArgumentException("the CA certificate needs a token");
    } else if (credentialsDirectory != null) {
      return Credentials.loadForEvents(credentialsDirectory);
    } else if (descriptor != null) {
      return descriptor.loadEventCredentials();
    }
    throw new IllegalArgumentException(
        "set the token, the credentials directory or the cluster file of the Tenure client");
  }
}
