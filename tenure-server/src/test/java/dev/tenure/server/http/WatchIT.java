package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.client.Watch;
import dev.tenure.server.TestApplication;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WatchIT {
  private static final String PATH = "/v1/contexts/Vault/a/";

  @TempDir Path directory;
  @AutoClose private LocalCluster cluster;
  @AutoClose private ClusterHttpClient http;
  @AutoClose private TenureClient client;

  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES)
  void javaListenerAndEventStreamGetEachNewResult() throws Exception {
    cluster =
        LocalCluster.start(
            directory,
            LaunchSettings.of(1, TestApplication.writeJar(directory, List.of(Vault.class))));
    http = new ClusterHttpClient(cluster);
    client = TenureClient.connect(cluster.getDescriptorFile());
    Ref<Vault> vault = client.create(Vault::new, "a");
    BlockingQueue<Long> balances = new LinkedBlockingQueue<>();
    HttpResponse<Stream<String>> stream =
        http.openStream(cluster.getNode(0), PATH + "getBalance/watch");
    assertThat(stream.headers().firstValue("Content-Type")).contains("text/event-stream");
    Iterator<String> events = stream.body().filter(line -> line.startsWith("data: ")).iterator();

    try (Watch _ = client.watch(vault, Vault::getBalance, balances::add)) {
      for (long balance = 0; balance < 3; balance++) {
        assertThat(balances.poll(10, TimeUnit.SECONDS)).isEqualTo(balance);
        assertThat(events.next())
            .isEqualTo("data: {\"outcome\":\"committed\",\"result\":" + balance + "}");
        client.call(vault, Vault::deposit, 1L);
      }
    }

    HttpResponse<String> write =
        http.sendGet(cluster.getNode(0), PATH + "deposit/watch?arguments=%5B5%5D");
    assertThat(write.statusCode()).isEqualTo(403);
    assertThat(write.body()).contains("a watched method must not write");
    assertThat(http.sendGet(cluster.getNode(0), PATH + "absent/watch").statusCode()).isEqualTo(404);
    assertThat(client.call(vault, Vault::getBalance)).isEqualTo(3);
  }
}
