package dev.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.transport.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The client's only seed never answers. */
class UnconnectedClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final ServerSocket seed = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final SocketConnection connection =
      SocketConnection.openLazily(
          List.of(new Address(seed.getInetAddress().getHostAddress(), seed.getLocalPort())),
          ClusterMap.NO_CLUSTER,
          Credentials.createForClient("t".repeat(32), /* caCertificate= */ null));
  private final CompletableFuture<Boolean> retry = new CompletableFuture<>();

  UnconnectedClientTest() throws IOException {}

  @AfterEach
  void closeSockets() throws IOException {
    connection.close();
    seed.close();
  }

  @Test
  void retryRunsWhileTheCommonPoolIsOccupied() {
    int threadCount = ForkJoinPool.getCommonPoolParallelism() + 2;
    Semaphore permits = new Semaphore(0);
    for (int index = 0; index < threadCount; index++) {
      ForkJoinPool.commonPool().execute(permits::acquireUninterruptibly);
    }
    try {
      connection.scheduleRetry(TimeUnit.MILLISECONDS.toNanos(200), () -> retry.complete(true));

      assertThat(retry).succeedsWithin(TIMEOUT);
    } finally {
      permits.release(threadCount);
    }
  }

  @Test
  void closingEndsTheBackoffOfARetry() {
    connection.scheduleRetry(TimeUnit.HOURS.toNanos(1), () -> retry.complete(true));

    connection.close();

    assertThat(retry).isCompleted();
  }

  @Test
  void subscriberWaitsInTheBackgroundUntilItOrItsClientIsClosed() {
    TenureClient client = new TenureClient(connection);
    Subscription first = client.subscribe("offers", "first", String.class, _ -> {});
    Subscription second = client.subscribe("offers", "second", String.class, _ -> {});

    first.close();
    assertThat(first.getTermination()).succeedsWithin(TIMEOUT);
    assertThat(second.getTermination()).isNotDone();
    client.close();

    assertThat(second.getTermination()).succeedsWithin(TIMEOUT);
  }
}
