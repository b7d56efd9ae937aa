package dev.tenure.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keyed calls accumulate in a client whose network thread is blocked. */
class KeyedBackpressureIT {
  private static final int MAX_PENDING_COUNT = 16_384;
  private static final int EXCESS_CALL_COUNT = 1_000;

  @Test
  void callsBeyondTheLimitPauseTheirSubmitter(@TempDir Path directory) throws Exception {
    LaunchSettings settings = LaunchSettings.of(1, TestApplication.writeJar(directory));
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), settings);
        TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
      Ref<Account> account = Ref.of(Account.class, "a");
      CompletableFuture<Void> blocked = new CompletableFuture<>();
      CompletableFuture<Void> released = new CompletableFuture<>();
      // The pause keeps the call pending until it has its callback.
      cluster.getNodes().getFirst().pause();
      var _ =
          client
              .withDirectCallbacks()
              .submit(account, Account::getId)
              .thenRun(() -> {
                blocked.complete(null);
                released.join();
              });
      cluster.getNodes().getFirst().resume();
      blocked.join();
      try {
        long initialWaitCount = countWaits();
        for (int index = 0; index < MAX_PENDING_COUNT + EXCESS_CALL_COUNT; index++) {
          var _ = client.withIdempotencyKey("key" + index).submit(account, Account::getId);
        }

        assertThat(countWaits() - initialWaitCount).isGreaterThanOrEqualTo(EXCESS_CALL_COUNT);
      } finally {
        released.complete(null);
      }
    }
  }

  private static long countWaits() {
    return ManagementFactory.getThreadMXBean()
        .getThreadInfo(Thread.currentThread().threadId())
        .getWaitedCount();
  }
}
