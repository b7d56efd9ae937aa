package dev.tenure.server.security;

import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.transport.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import javax.security.auth.x500.X500Principal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the end of the validity of a node's certificates, after which no client can connect. */
public final class CertificateExpiry {
  public static final String GAUGE = "certificate.remaining_seconds";

  private static final Logger LOG = LoggerFactory.getLogger(CertificateExpiry.class);
  private static final Duration WARNING_PERIOD = Duration.ofDays(30);
  private static final Duration WARNING_INTERVAL = Duration.ofDays(1);

  private final Instant expiry;

  private CertificateExpiry(Instant expiry) {
    this.expiry = expiry;
  }

  /** Reads the earliest expiry in the chain from the node's certificate to its CA's. */
  public static CertificateExpiry read(Path directory) throws IOException {
    List<X509Certificate> chain =
        new ArrayList<>(readCertificates(directory.resolve(Credentials.NODE_CERTIFICATE_FILE)));
    X500Principal issuer = chain.getLast().getIssuerX500Principal();
    readCertificates(directory.resolve(Credentials.CA_CERTIFICATE_FILE)).stream()
        .filter(authority -> authority.getSubjectX500Principal().equals(issuer))
        .max(Comparator.comparing(CertificateExpiry::getExpiry))
        .ifPresent(chain::add);
    return new CertificateExpiry(
        chain.stream().map(CertificateExpiry::getExpiry).min(Instant::compareTo).orElseThrow());
  }

  /** Returns what an operator must know about a node whose gauge is {@code remainingSeconds}. */
  public static Optional<String> findProblem(long remainingSeconds) {
    if (remainingSeconds >= WARNING_PERIOD.toSeconds()) {
      return Optional.empty();
    }
    String state =
        remainingSeconds == 0
            ? "has expired"
            : "expires in " + Duration.ofSeconds(remainingSeconds).toDays() + " days";
    return Optional.of(
        "its certificate or its CA's " + state + "; renew them with 'tenure credentials create'");
  }

  /** Registers {@link #GAUGE}, and starts the daily check on the loop of {@code counters}. */
  public void startMonitoring(Scheduler scheduler, Counters counters) {
    counters.registerGauge(GAUGE, this::getRemainingSeconds);
    scheduler.execute(() -> logProblemDaily(scheduler));
  }

  long getRemainingSeconds() {
    return Math.max(0, Duration.between(Instant.now(), expiry).toSeconds());
  }

  private void logProblemDaily(Scheduler scheduler) {
    findProblem(getRemainingSeconds()).ifPresent(problem -> LOG.warn("This node: {}", problem));
    scheduler.schedule(WARNING_INTERVAL.toNanos(), () -> logProblemDaily(scheduler));
  }

  private static Instant getExpiry(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  private static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (CertificateException e) {
      throw new IOException("cannot read the certificates in " + file + ": " + e.getMessage(), e);
    }
  }
}
