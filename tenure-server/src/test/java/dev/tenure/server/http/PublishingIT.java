package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.Subscription;
import dev.tenure.client.TenureClient;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.server.TestApplication;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.StatusDocument;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class PublishingIT {
  private static final int METER_COUNT = 8;
  private static final int ROUND_COUNT = 40;
  private static final String PATH = "/v1/topics/readings/subscriptions/web";

  @TempDir Path directory;
  @AutoClose private LocalCluster cluster;
  @AutoClose private ClusterHttpClient http;
  @AutoClose private TenureClient client;
  private OpenApiValidator pollValidator;

  /** The first deliveries of one subscription. */
  private static final class Deliveries {
    private final Set<String> ids = new HashSet<>();
    private final Map<String, List<Integer>> numbersByKey = new TreeMap<>();

    synchronized void addDelivery(String id, String key, int number) {
      if (ids.add(id)) {
        numbersByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(number);
      }
    }

    synchronized boolean isComplete() {
      return ids.size() >= METER_COUNT * ROUND_COUNT;
    }
  }

  @BeforeEach
  void startCluster() throws Exception {
    Path jar = TestApplication.writeJar(directory, List.of(Meter.class.getNestMembers()));
    cluster = LocalCluster.start(directory, LaunchSettings.of(3, jar));
    http = new ClusterHttpClient(cluster);
    client = TenureClient.connect(cluster.getDescriptorFile());
    for (int index = 0; index < METER_COUNT; index++) {
      String id = "m" + index;
      // A rejection shows that an earlier try has created it.
      waitUntil(() ->
          switch (client.submitCreate(Meter::new, id).join()) {
            case Outcome.Committed<?> _, Outcome.Rejected<?> _ -> true;
            default -> false;
          });
    }
    waitUntil(() -> sendRequest("PUT", PATH).statusCode() == 200);
    pollValidator =
        new OpenApiValidator(
            OpenApiDocument.describeApplication(ApplicationLoader.loadJar(jar).getSchema())
                .toString(),
            "/v1/topics/{topic}/subscriptions/{name}/poll");
  }

  @Test
  void javaAndHttpSubscribersGetEveryMessageInOrderDespiteAKilledNode() throws Exception {
    Deliveries javaDeliveries = new Deliveries();
    Deliveries httpDeliveries = new Deliveries();
    try (Subscription _ = subscribe(javaDeliveries);
        Subscription _ = subscribe(javaDeliveries)) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        if (round == ROUND_COUNT / 2) {
          cluster.getNode(0).kill();
        }
        for (int index = 0; index < METER_COUNT; index++) {
          publishReading("m" + index, round, /* paddingLength= */ 0);
        }
        pollOnce(httpDeliveries);
      }
      waitUntil(() -> pollOnce(httpDeliveries));
      waitUntil(javaDeliveries::isComplete);
    }

    List<Integer> expectedNumbers = IntStream.range(0, ROUND_COUNT).boxed().toList();
    for (Deliveries deliveries : List.of(javaDeliveries, httpDeliveries)) {
      assertThat(deliveries.numbersByKey.values())
          .hasSize(METER_COUNT)
          .containsOnly(expectedNumbers);
    }
    assertThat(javaDeliveries.ids).isEqualTo(httpDeliveries.ids);
  }

  @Test
  void fullBacklogIsVisibleAndBadRequestsAreExplained() throws Exception {
    waitUntil(() -> sendRequest("PUT", PATH + "?max_backlog_mib=1").statusCode() == 200);
    publishReading("m0", 0, /* paddingLength= */ 1_000_000);
    waitUntil(() -> sendRequest("GET", "/v1/subscriptions").body().contains("\"message_count\":1"));
    waitUntil(() ->
        http.sendEvent(getNode(), "Meter/m0/publishReading", "[1, 0]", null)
            .body()
            .contains("the backlog of subscription 'web' of topic 'readings'"));
    try (AdminSession session = new AdminSession(cluster.getDescriptor())) {
      waitUntil(() ->
          StatusDocument.of(new ClusterOperator(session).fetchStatus()).problems().stream()
              .anyMatch(problem -> problem.contains("tenure subscriptions list")));
    }

    assertError("POST", PATH + "/acknowledge?cuont=1", 400, "this path takes receipt, count");
    assertError("POST", PATH + "/poll?limit=0", 400, "limit must be from 1 to 10000, got 0");
    assertError("POST", PATH + "/poll?wait_seconds=9", 400, "wait_seconds must be from 0 to 8");
    assertError("POST", PATH + "/acknowledge?receipt=x", 400, "must be from a poll of");
    assertError("PUT", "/v1/topics/a%20b/subscriptions/s", 400, "topic must have 1 to 100");
    assertError("POST", PATH + "x/poll", 404, "subscription 'webx' of topic 'readings' does not");
    waitUntil(() -> List.of(200, 404).contains(sendRequest("DELETE", PATH).statusCode()));
    assertError("DELETE", PATH, 404, "does not exist");
    publishReading("m0", 1, /* paddingLength= */ 0);
  }

  private Subscription subscribe(Deliveries deliveries) {
    return client.subscribe(
        "readings",
        "java",
        Meter.Reading.class,
        message ->
            deliveries.addDelivery(message.getId(), message.getKey(), message.getValue().number()));
  }

  /** Leaves the last of several messages unprocessed. Returns whether all have been delivered. */
  private boolean pollOnce(Deliveries deliveries) throws Exception {
    HttpResponse<String> response =
        sendRequest("POST", PATH + "/poll?limit=6&wait_seconds=1&lease_seconds=5");
    assertThat(response.statusCode()).as(response.body()).isIn(200, 502);
    if (response.statusCode() == 200) {
      pollValidator.assertValidResponse(response);
      JsonNode body = JsonMapper.shared().readTree(response.body());
      int messageCount = body.path("messages").size();
      assertThat(messageCount).isLessThanOrEqualTo(6);
      int count = messageCount > 1 ? messageCount - 1 : messageCount;
      for (int index = 0; index < count; index++) {
        JsonNode message = body.path("messages").path(index);
        deliveries.addDelivery(
            message.path("id").asString(),
            message.path("key").asString(),
            message.at("/value/number").intValue());
      }
      String query = "?count=" + count + "&receipt=" + body.path("receipt").asString();
      assertThat(sendRequest("POST", PATH + "/acknowledge" + query).statusCode()).isIn(200, 502);
    }
    return deliveries.isComplete();
  }

  private void publishReading(String id, int number, int paddingLength) throws Exception {
    waitUntil(() ->
        client.submit(Ref.of(Meter.class, id), Meter::publishReading, number, paddingLength).join()
            instanceof Outcome.Committed);
  }

  private void assertError(String method, String path, int expectedStatus, String expectedText)
      throws Exception {
    waitUntil(() -> {
      HttpResponse<String> response = sendRequest(method, path);
      if (response.statusCode() == 502) {
        return false;
      }
      assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
      assertThat(response.body()).contains(expectedText);
      return true;
    });
  }

  private HttpResponse<String> sendRequest(String method, String path) throws Exception {
    return http.sendRequest(getNode(), method, path);
  }

  private LocalNode getNode() {
    return cluster.getNodes().stream().filter(LocalNode::isRunning).findFirst().orElseThrow();
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long startNs = System.nanoTime();
    while (!condition.call()) {
      assertThat(System.nanoTime() - startNs).isLessThan(TimeUnit.MINUTES.toNanos(2));
      Thread.sleep(10);
    }
  }
}
