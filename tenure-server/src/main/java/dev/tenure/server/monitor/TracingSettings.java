package dev.tenure.server.monitor;

import java.net.URI;
import java.util.List;

/**
 * Where a node exports spans, and for which fraction of its events.
 *
 * @param endpoint an OTLP/HTTP traces URL
 */
public record TracingSettings(URI endpoint, double sampleRatio) {
  public TracingSettings {
    if (endpoint.getHost() == null
        || !List.of("http", "https").contains(String.valueOf(endpoint.getScheme()))) {
      throw new IllegalArgumentException(
          "--otlp-endpoint must be an http or https URL, got " + endpoint);
    }
    if (!(sampleRatio > 0 && sampleRatio <= 1)) {
      throw new IllegalArgumentException(
          "--trace-sample-ratio must be above 0 and at most 1, got " + sampleRatio);
    }
  }
}
