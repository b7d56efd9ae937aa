package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.server.Account;
import dev.tenure.server.TestApplication;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpShutdownIT {
  private final AtomicLong acknowledgedCount = new AtomicLong();

  @Test
  void sigtermFailsReadinessAndAnswersEveryWrite(@TempDir Path directory) throws Exception {
    List<Class<?>> classes = new ArrayList<>(List.of(Gallery.class.getNestMembers()));
    classes.add(Account.class);
    LaunchSettings settings = LaunchSettings.of(3, TestApplication.writeJar(directory, classes));
    try (LocalCluster cluster = LocalCluster.start(directory, settings);
        TenureClient client = TenureClient.connect(cluster.getDescriptorFile());
        ExecutorService executor = Executors.newCachedThreadPool();
        ClusterHttpClient http = new ClusterHttpClient(cluster)) {
      Ref<Account> account = client.create(Account::new, "a");
      client.create(Gallery::new, "g");
      for (LocalNode node : cluster.getNodes()) {
        // Until its response is read, this request keeps the node from exiting.
        RawConnection slowReader = new RawConnection(node.getHttpAddress().port());
        slowReader
            .sendText(
                RawConnection.formatPost(
                    "/v1/contexts/Gallery/g/getImage", http.token, "[1000000]"))
            .awaitResponse();
        List<Future<?>> writers = new ArrayList<>();
        for (int index = 0; index < 16; index++) {
          writers.add(executor.submit(() -> sendDeposits(http, node)));
        }
        long targetCount = acknowledgedCount.get() + 200;
        await().atMost(Duration.ofSeconds(60)).until(() -> acknowledgedCount.get() > targetCount);

        Future<?> stop = executor.submit(() -> cluster.stopNode(node));
        try (slowReader) {
          await()
              .pollInterval(Duration.ofMillis(10))
              .until(() -> http.sendGet(node, "/ready").statusCode() == 503);
          assertThat(slowReader.readResponse().body().length()).isGreaterThan(1_333_333);
        }
        stop.get();
        for (Future<?> writer : writers) {
          writer.get();
        }

        assertThat(client.call(account, Account::deposit, 0L)).isEqualTo(acknowledgedCount.get());
        cluster.startNode(node);
      }
    }
  }

  private Void sendDeposits(ClusterHttpClient http, LocalNode node) throws InterruptedException {
    while (true) {
      try {
        int status = http.sendEvent(node, "Account/a/deposit", "[1]", null).statusCode();
        assertThat(status).isIn(200, 502, 503);
        acknowledgedCount.addAndGet(status == 200 ? 1 : 0);
      } catch (IOException _) {
        return null;
      }
    }
  }
}
