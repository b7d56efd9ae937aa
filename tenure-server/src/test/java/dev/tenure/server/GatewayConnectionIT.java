package dev.tenure.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tenure.client.Connection;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.environment.Address;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.server.http.EventRoutes;
import dev.tenure.server.http.HttpEndpoint;
import dev.tenure.server.http.SchemaCache;
import dev.tenure.server.http.SchemaCache.PinnedSchema;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node opens its connection during its first HTTP request, whose deadline is already running. */
class GatewayConnectionIT {
  @Test
  void openingWaitsForNoShard(@TempDir Path directory) throws Exception {
    LaunchSettings settings = LaunchSettings.of(1, TestApplication.writeJar(directory));
    try (LocalCluster cluster = LocalCluster.start(directory, settings);
        AdminSession session = new AdminSession(cluster.getDescriptor())) {
      Credentials credentials = cluster.getDescriptor().loadCredentials(Role.CLIENT);
      // A connection's periodic probes can precede the count, but awaited ones always would.
      boolean hasOpenedWithoutProbe = false;
      for (int index = 0; index < 100 && !hasOpenedWithoutProbe; index++) {
        long initialCount = countAnsweredProbes(session);
        try (TenureClient client =
            new TenureClient(Connection.open(cluster.getNode(0).getAddress(), credentials))) {
          hasOpenedWithoutProbe = countAnsweredProbes(session) == initialCount;
          client.create(Account::new, "a" + index);
          assertThat(countAnsweredProbes(session)).isGreaterThan(initialCount);
        }
      }
      assertThat(hasOpenedWithoutProbe).isTrue();
      checkFailureOfTheLoop(Connection.open(cluster.getNode(0).getAddress(), credentials));
    }
  }

  /** The loop fails in a callback, while more submissions wait for it than its queue holds. */
  private static void checkFailureOfTheLoop(Connection connection) {
    CompletableFuture<Void> callbackStart = new CompletableFuture<>();
    CompletableFuture<Void> failure = new CompletableFuture<>();
    connection.lookUpOutcome(
        RequestId.createAnonymous(Integer.MAX_VALUE),
        _ -> {
          callbackStart.complete(null);
          failure.join();
        });
    callbackStart.join();
    Submission submission =
        new Submission(new ContextKey(1000, "a"), new byte[4 << 20], false, null);
    List<Completion> completions = new CopyOnWriteArrayList<>();
    for (int index = 0; index < 100; index++) {
      connection.submit(submission, completions::add);
    }
    assertThat(completions)
        .hasSize(36)
        .allMatch(refusal -> refusal.getReason().startsWith("overloaded"));

    failure.completeExceptionally(new IllegalStateException("injected"));
    await().until(() -> completions.size() == 100);
    assertThat(completions).extracting(Completion::status).containsOnly(Completion.Status.REFUSED);
    assertThat(connection.isClosed()).isTrue();
  }

  @Test
  void timeoutIncludesTheWaitForTheConnection(@TempDir Path directory) throws Exception {
    LaunchSettings settings = LaunchSettings.of(1, TestApplication.writeJar(directory));
    try (LocalCluster cluster = LocalCluster.start(directory, settings);
        HttpClient client = HttpClient.newHttpClient();
        HttpEndpoint endpoint =
            new HttpEndpoint(
                new Address("127.0.0.1", 0), cluster.getDescriptor().loadCredentials(Role.NODE))) {
      Connection connection =
          Connection.open(
              cluster.getNode(0).getAddress(),
              cluster.getDescriptor().loadCredentials(Role.CLIENT));
      cluster.getNode(0).kill();
      Schema schema = Schema.of(List.of(Account.class));
      Executor slowOpener = CompletableFuture.delayedExecutor(4, TimeUnit.SECONDS);
      EventRoutes.addRoutes(
          endpoint,
          new SchemaCache(() -> new PinnedSchema(new VersionPin(1), schema), null),
          () -> CompletableFuture.supplyAsync(() -> connection, slowOpener).join());
      endpoint.start();
      Path tokenFile =
          cluster.getDescriptor().credentialsDirectory().resolve(Role.CLIENT.getTokenFileName());
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create("http://127.0.0.1:" + endpoint.getPort() + "/v1/contexts/Account"))
              .header("Authorization", "Bearer " + Files.readString(tokenFile).strip())
              .POST(BodyPublishers.ofString("[\"a\"]"))
              .build();

      long startNs = System.nanoTime();
      int status = client.send(request, BodyHandlers.discarding()).statusCode();
      Duration duration = Duration.ofNanos(System.nanoTime() - startNs);
      connection.close();

      assertThat(status).isEqualTo(503);
      assertThat(duration).isLessThan(Duration.ofSeconds(10));
    }
  }

  private static long countAnsweredProbes(AdminSession session) throws IOException {
    return new ClusterOperator(session).fetchStatus().sumCounters().getOrDefault("reply.ready", 0L);
  }
}
