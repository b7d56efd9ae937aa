package dev.tenure.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.RefusalCode;
import dev.tenure.client.ClientBuilder;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client from the builder is created while its cluster is down. */
class LazyClientIT {
  private static final Ref<Account> ACCOUNT = Ref.of(Account.class, "a");
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  @Test
  void worksOnceItsClusterIsUp(@TempDir Path directory) throws Exception {
    LaunchSettings settings = LaunchSettings.of(1, TestApplication.writeJar(directory)).withTls();
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), settings)) {
      try (TenureClient client =
          TenureClient.builder().clusterFile(cluster.getDescriptorFile()).build()) {
        client.withRetries(RETRY_TIMEOUT).withIdempotencyKey("a").create(Account::new, "a");
      }
      cluster.killAllNodes();
      Path credentials = cluster.getCredentialsDirectory();
      ClientBuilder builder =
          TenureClient.builder()
              .seeds(cluster.getNodes().getFirst().getAddress().toString())
              .caCertificate(credentials.resolve("ca.crt"))
              .token(Files.readString(credentials.resolve("client.token")));
      try (TenureClient client = builder.build();
          TenureClient misconfigured = builder.token("x".repeat(32)).build()) {
        var unkeyed = client.submit(ACCOUNT, Account::deposit, 1L);
        var keyed = client.withIdempotencyKey("lost").submit(ACCOUNT, Account::deposit, 10L);
        TenureClient retrying = client.withRetries(RETRY_TIMEOUT);
        var retried = retrying.withIdempotencyKey("kept").submit(ACCOUNT, Account::deposit, 100L);
        assertThat(client.checkHealth().problem()).contains("no seed has answered");
        assertRefused(unkeyed.join(), RefusalCode.DEADLINE_EXCEEDED);
        Outcome.Unknown<Long> unknown = (Outcome.Unknown<Long>) keyed.join();
        TenureClient closed = builder.build();
        var abandoned = closed.submit(ACCOUNT, Account::deposit, 1L);
        closed.close();
        assertRefused(abandoned.join(), RefusalCode.CLOSED);

        cluster.startStoppedNodes();

        assertThat(retried.join().getOrThrow()).isEqualTo(100);
        assertRefused(client.lookUpOutcome(unknown).join(), RefusalCode.ABORTED);
        assertThat(retrying.withIdempotencyKey("lost").call(ACCOUNT, Account::deposit, 10L))
            .isEqualTo(110);
        assertRefused(
            misconfigured.withRetries(RETRY_TIMEOUT).submit(ACCOUNT, Account::deposit, 1L).join(),
            RefusalCode.NOT_CONNECTED);
      }
    }
  }

  private static void assertRefused(Outcome<?> outcome, RefusalCode expected) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refused -> assertThat(refused.code()).isEqualTo(expected));
  }
}
