package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tenure.server.TestApplication;
import dev.tenure.server.http.RawConnection.Response;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives each bound of the HTTP endpoint far past its limit, on a node with a small heap. */
class HttpOverloadIT {
  private static LocalCluster cluster;
  private static LocalNode node;
  private static ClusterHttpClient client;

  private final List<RawConnection> connections = new ArrayList<>();

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    Path jar = TestApplication.writeJar(directory, List.of(Gallery.class.getNestMembers()));
    cluster =
        LocalCluster.start(
            directory,
            LaunchSettings.of(1, jar)
                .withJvmOption("-Xmx256m")
                .withJvmOption("-XX:MaxDirectMemorySize=128m"));
    node = cluster.getNode(0);
    client = new ClusterHttpClient(cluster);
    assertThat(client.sendEvent(node, "Gallery", "[\"g\"]", null).statusCode()).isEqualTo(200);
  }

  @AfterAll
  static void stopNode() {
    client.close();
    cluster.close();
  }

  /** The health check runs under the test's load, and the large read after it. */
  @AfterEach
  void checkThatNodeServes() throws Exception {
    try {
      assertHealthy();
    } finally {
      for (RawConnection connection : connections) {
        connection.close();
      }
    }
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> sendEvent("getImage", "[3000000]").body().length() > 4_000_000);
  }

  @Test
  void unfinishedHeadsOnTwiceTheConnectionLimit() throws Exception {
    String head =
        "GET /%s HTTP/1.1\r\n%s"
            .formatted("p".repeat(8000), ("Name: " + "v".repeat(155) + "\r\n").repeat(99));
    for (int index = 0; index < 2 * HttpCapacity.MAX_CONNECTIONS; index++) {
      openConnection().sendText(head);
    }
    assertHealthy();
  }

  /**
   * The node reads the sockets in any order, so any 4 of the bodies may be the ones that fit into
   * its 16 MiB. Those get a 408 only after 30 s.
   */
  @Test
  void unfinishedBodies() throws Exception {
    String request = formatPost("countLabels", "x".repeat(RouteRequest.MAX_BODY_BYTES));
    for (int index = 0; index < 100; index++) {
      openConnection().sendText(request.substring(0, request.length() - 1));
    }
    await().atMost(Duration.ofSeconds(30)).until(() -> listAnsweredConnections().size() >= 96);
    for (RawConnection connection : listAnsweredConnections()) {
      assertThat(connection.readResponse().status()).isEqualTo(429);
    }
  }

  @Test
  void pipelinedRequestsWhoseResponsesAreNotRead() throws Exception {
    String requests = formatPost("listFrames", "[3000]") + "GET /x HTTP/1.1\r\n\r\n".repeat(4000);
    for (int index = 0; index < 500; index++) {
      openConnection().sendText(requests);
    }
    for (RawConnection connection : connections) {
      connection.awaitResponse();
    }
    assertThat(connections.getFirst().readResponse().status()).isIn(200, 503);
    assertThat(connections.getFirst().readResponse().status()).isEqualTo(404);
  }

  @Test
  void largeResultsThatAreNotRead() throws Exception {
    for (int index = 0; index < 100; index++) {
      openConnection().sendText(formatPost("getImage", "[3000000]")).awaitResponse();
    }
    Response refusal = connections.getLast().readResponse();
    assertThat(refusal.status()).isEqualTo(503);
    assertThat(refusal.body()).contains("overloaded");

    HttpResponse<String> write = sendEvent("visitImage", "[3000000]");
    assertThat(write.body()).contains("\"outcome\":\"committed\"", "decoding_error");
    assertThat(sendEvent("getVisitCount", "").body()).contains("\"result\":1,");
    assertThat(client.sendGet(node, "/metrics").statusCode()).isEqualTo(200);
  }

  @Test
  void concurrentLargeReadsAreAnsweredOrRefused() throws Exception {
    AtomicLong answeredCount = new AtomicLong();
    runConcurrently(
        200,
        () -> {
          HttpResponse<String> response = sendEvent("getImage", "[1000000]");
          if (response.statusCode() == 200) {
            assertThat(response.body().length()).isGreaterThan(1_333_333);
            return answeredCount.incrementAndGet();
          }
          return assertThat(response.body()).contains("\"refused\"");
        });
    assertThat(answeredCount).hasPositiveValue();
  }

  @Test
  void resultWhoseJsonExceedsTheHeap() throws Exception {
    assertThat(sendEvent("listFrames", "[1900000]").body())
        .contains("\"outcome\":\"committed\"", "the JSON exceeds the limit");
    assertThat(sendEvent("listFrames", "[200000]").body().length()).isGreaterThan(30_000_000);
  }

  @Test
  void bodiesThatGrowWhenParsedAndEncoded() throws Exception {
    String body = "[[" + "{},".repeat(490_000) + "{}]]";
    runConcurrently(
        20,
        () ->
            assertThat(sendEvent("countLabels", body).body())
                .containsAnyOf("exceed the limit", "overloaded"));
  }

  /** Runs {@code count} copies of {@code task}, and checks the node's health until they end. */
  private static void runConcurrently(int count, Callable<Object> task) throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Object> future :
          Collections.nCopies(count, task).stream().map(executor::submit).toList()) {
        assertHealthy();
        future.get();
      }
    }
  }

  private static void assertHealthy() throws IOException {
    try (RawConnection connection = new RawConnection(node.getHttpAddress().port())) {
      assertThat(connection.sendText("GET /health HTTP/1.1\r\n\r\n").readResponse().status())
          .isEqualTo(200);
    }
  }

  private static HttpResponse<String> sendEvent(String method, String body) throws Exception {
    return client.sendEvent(node, "Gallery/g/" + method, body, null);
  }

  private static String formatPost(String method, String body) {
    return RawConnection.formatPost("/v1/contexts/Gallery/g/" + method, client.token, body);
  }

  private List<RawConnection> listAnsweredConnections() throws IOException {
    List<RawConnection> answered = new ArrayList<>();
    for (RawConnection connection : connections) {
      if (connection.hasResponse()) {
        answered.add(connection);
      }
    }
    return answered;
  }

  private RawConnection openConnection() throws IOException {
    connections.add(new RawConnection(node.getHttpAddress().port()));
    return connections.getLast();
  }
}
