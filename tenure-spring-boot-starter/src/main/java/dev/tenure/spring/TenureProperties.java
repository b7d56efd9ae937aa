package dev.tenure.spring;

import dev.tenure.client.ClientBuilder;
import dev.tenure.client.TenureClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;

/**
 * The {@code tenure.*} properties, which are those of {@link ClientBuilder}. Paths are strings,
 * since Spring would look for a {@link Path} on the class path first.
 *
 * @param retryTimeout the argument of {@link TenureClient#withRetries}
 */
@ConfigurationProperties("tenure")
public record TenureProperties(
    @DefaultValue List<String> seeds,
    @Nullable String token,
    @Nullable String caCertificate,
    @Nullable String credentials,
    @Nullable String clusterFile,
    @DefaultValue("0s") Duration retryTimeout) {
  ClientBuilder createBuilder() {
    if (seeds.isEmpty() && clusterFile == null) {
      throw new IllegalArgumentException("set the property tenure.seeds or tenure.cluster-file");
    }
    ClientBuilder builder = TenureClient.builder().seeds(seeds);
    if (token != null) {
      builder.token(token);
    }
    if (caCertificate != null) {
      builder.caCertificate(Path.of(caCertificate));
    }
    if (credentials != null) {
      builder.credentials(Path.of(credentials));
    }
    return clusterFile == null ? builder : builder.clusterFile(Path.of(clusterFile));
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "TenureProperties[seeds=" + seeds + ", clusterFile=" + clusterFile + "]";
  }
}
