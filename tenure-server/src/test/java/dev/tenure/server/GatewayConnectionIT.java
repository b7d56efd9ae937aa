package dev.tenure.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;

import dev.tenure.client.Connection;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.routing.RoutingService;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.server.http.EventRoutes;
import dev.tenure.server.http.HttpEndpoint;
import dev.tenure.server.http.SchemaCache;
import dev.tenure.server.http.SchemaCache.PinnedSchema;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.PortReservations;
import dev.tenure.server.security.CredentialsGenerator;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.EventLoop;
import dev.tenure.transport.Role;
import dev.tenure.transport.TcpNetwork;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node opens its connection during its first HTTP request, whose deadline is already running. */
class GatewayConnectionIT {
  /** The seed sends the map and answers no probe. A wait for its shard sends 20 probes in 2 s. */
  @Test
  void openingWaitsForNoShard(@TempDir Path directory) throws Exception {
    CredentialsGenerator.createCredentials(directory, List.of());
    Address seed = PortReservations.reserveAddress(directory);
    AtomicInteger probeCount = new AtomicInteger();
    try (EventLoop loop = new EventLoop("seed", failure -> fail("the seed failed", failure))) {
      TcpNetwork network =
          TcpNetwork.createForNode(
              loop, seed, Credentials.load(directory, Role.NODE), new Counters());
      network.listen(seed);
      loop.execute(() -> serveMap(loop, network, probeCount));

      long startNs = System.nanoTime();
      try (TenureClient _ =
          new TenureClient(Connection.open(seed, Credentials.load(directory, Role.CLIENT)))) {
        long openingProbeCount = probeCount.get();
        // An idle connection probes a shard at most once in 2 s.
        assertThat(openingProbeCount)
            .isLessThanOrEqualTo(
                1 + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs) / 2);
        await().atMost(Duration.ofMinutes(1)).until(() -> probeCount.get() > 0);
      }
    }
  }

  private static void serveMap(EventLoop loop, TcpNetwork network, AtomicInteger probeCount) {
    Address seed = network.getLocalAddress();
    Assignment assignment = new Assignment(List.of(seed), List.of(), 1, 1, 0);
    ClusterMap map =
        new ClusterMap(
            /* clusterId= */ 1,
            /* version= */ 1,
            PlacementPolicy.SCATTER,
            /* replicationFactor= */ 1,
            List.of(new Member(seed, "", "", "", Member.State.ACTIVE)),
            List.of(assignment, assignment));
    network.updateMap(map);
    new RoutingService(loop, network, new SplittableRandom(), new Counters()).updateMap(map);
    network.registerHandler(
        Channel.CLIENT,
        (_, reader) -> {
          reader.skipBytes(reader.getRemaining());
          probeCount.incrementAndGet();
        });
  }

  @Test
  void failureOfTheLoopEndsEverySubmission(@TempDir Path directory) throws Exception {
    LaunchSettings settings = LaunchSettings.of(1, TestApplication.writeJar(directory));
    try (LocalCluster cluster = LocalCluster.start(directory, settings)) {
      Credentials credentials = cluster.getDescriptor().loadCredentials(Role.CLIENT);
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
          _ -> CompletableFuture.supplyAsync(() -> connection, slowOpener).join());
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
}
