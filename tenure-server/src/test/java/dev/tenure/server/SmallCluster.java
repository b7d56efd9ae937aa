package dev.tenure.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Three nodes that run {@link Depot} with the smallest supported heap. */
final class SmallCluster implements AutoCloseable {
  final LocalCluster processes;
  final TenureClient client;

  SmallCluster(Path directory) throws IOException {
    this(directory, Depot.class, UnaryOperator.identity());
  }

  /** Runs {@code contextClass} instead, with the settings that {@code change} returns. */
  SmallCluster(Path directory, Class<?> contextClass, UnaryOperator<LaunchSettings> change)
      throws IOException {
    Path jar = TestApplication.writeJar(directory, List.of(contextClass.getNestMembers()));
    processes =
        LocalCluster.start(
            directory,
            change
                .apply(LaunchSettings.of(3, jar))
                .withNodeOption("--balancer", "false")
                .withJvmOption("-Xmx160m")
                .withJvmOption("-XX:TieredStopAtLevel=1"));
    client = TenureClient.connect(processes.getDescriptorFile());
  }

  /** Submits all requests at once, and counts their outcomes by {@link #classifyOutcome}. */
  static Map<String, Long> submitBurst(
      int requestCount, IntFunction<CompletableFuture<? extends Outcome<?>>> request) {
    return IntStream.range(0, requestCount)
        .mapToObj(index -> request.apply(index).thenApply(SmallCluster::classifyOutcome))
        .toList()
        .stream()
        .collect(
            Collectors.groupingBy(CompletableFuture::join, TreeMap::new, Collectors.counting()));
  }

  /** Returns "committed", the first words of a refusal's reason, or the whole outcome. */
  static String classifyOutcome(Outcome<?> outcome) {
    if (outcome instanceof Outcome.Refused<?> refused) {
      return refused.reason().replaceAll("(:| while| before|,).*", "");
    }
    return outcome instanceof Outcome.Unknown<?> unknown
        ? "unknown: " + unknown.reason()
        : outcome instanceof Outcome.Committed ? "committed" : outcome.toString();
  }

  /** Repeats a request that is safe to repeat until it commits, for at most a minute. */
  static void repeatUntilCommitted(Supplier<CompletableFuture<? extends Outcome<?>>> request) {
    long deadlineNs = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    for (String kind = "";
        !kind.equals("committed");
        kind = classifyOutcome(request.get().join())) {
      assertThat(System.nanoTime())
          .as("the time, after the outcome %s", kind)
          .isLessThan(deadlineNs);
    }
  }

  void assertNodesAnswer() throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (LocalNode node : processes.getNodes()) {
        String log = Files.readString(node.getLogFile());
        assertThat(node.isRunning()).as("%s runs; its log:%n%s", node, log).isTrue();
        assertThat(log).doesNotContain("OutOf");
        HttpRequest request =
            HttpRequest.newBuilder(URI.create("http://" + node.getHttpAddress() + "/health"))
                .timeout(Duration.ofSeconds(10))
                .build();
        assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
            .isEqualTo(200);
      }
    }
  }

  @Override
  public void close() {
    client.close();
    processes.close();
  }
}
