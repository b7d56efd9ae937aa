package dev.tenure.server.monitor;

import static dev.tenure.server.monitor.BackgroundLoad.runUnderLoad;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.server.TestApplication;
import dev.tenure.server.cli.Launcher;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.security.CertificateExpiry;
import dev.tenure.transport.Role;
import io.opentelemetry.proto.trace.v1.Span;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The commands, metrics and traces of monitoring, on three real nodes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MonitoringIT {
  private static final String MARKUP_ID = "<img src=x> & 100%/#";
  private static final List<String> SHELF_IDS =
      List.of("007", "9007199254740993", MARKUP_ID, "a", "b");

  @TempDir static Path directory;
  @AutoClose private static final HttpClient HTTP = HttpClient.newHttpClient();
  @AutoClose private static SpanCollector collector;
  @AutoClose private static LocalCluster cluster;
  @AutoClose private static TenureClient client;
  private static Ref<Warehouse> warehouse;

  @BeforeAll
  static void startCluster() throws IOException {
    collector = new SpanCollector();
    LaunchSettings settings =
        LaunchSettings.of(
            3, TestApplication.writeJar(directory, List.of(Warehouse.class, Shelf.class)));
    // Without these features an event holds the warehouse's counter while its shelves prepare.
    cluster =
        LocalCluster.start(
            directory,
            settings
                .withNodeOption("--placement", "scatter")
                .withNodeOption("--disable", "hand-down,own-units-last")
                .withNodeOption("--balancer", "false")
                .withNodeOption("--otlp-endpoint", collector.getEndpoint())
                .withNodeOption("--trace-sample-ratio", "0.2"));
    client = TenureClient.connect(cluster.getDescriptorFile());
    warehouse = client.create(Warehouse::new, "north");
    SHELF_IDS.forEach(id -> client.call(warehouse, Warehouse::addShelf, id));
  }

  @Test
  void hotCommandNamesHolderWaiterAndSourceLine() throws IOException {
    Path source = Path.of("src/test/java", Warehouse.class.getName().replace('.', '/') + ".java");
    int expectedLine = Files.readAllLines(source).indexOf("    return deliveryCount;") + 1;
    runUnderLoad(
        MonitoringIT::restockShelves,
        () ->
            waitUntil(() ->
                assertThat(runCommand(0, "hot --seconds 1 --limit 1"))
                    .contains("Warehouse/north deliveryCount")
                    .containsPattern("exact read at .*Warehouse.java:" + expectedLine + "\\b")
                    .containsPattern(
                        "holder 1 of 1: exclusive, .* Warehouse.restockShelves on Warehouse/north")
                    .containsPattern("waiter 1 of [1-7]: exclusive, .* Warehouse.restockShelves")));
  }

  @Test
  void hotCommandNamesEventsOfOtherNodes() {
    runUnderLoad(
        MonitoringIT::restockShelves,
        () ->
            waitUntil(() ->
                assertThat(runCommand(0, "hot --seconds 0.5"))
                    .containsPattern("(?s)(itemCount\\n  holder 1 .*){3}")
                    .doesNotContain("unknown event")));
  }

  @Test
  void hotCommandReportsNoExactReadForEscrowCounter() {
    restockShelves();
    runUnderLoad(
        () -> client.call(warehouse, Warehouse::recordDeliveries, 1),
        () ->
            waitUntil(() -> {
              HotReport report =
                  JsonCodec.MAPPER.readValue(
                      runCommand(0, "hot --seconds 0.3 --json"), HotReport.class);
              assertThat(report.units())
                  .singleElement()
                  .satisfies(unit -> {
                    assertThat(unit.name()).isEqualTo("deliveryCount");
                    assertThat(unit.claims().escrow()).isPositive();
                    assertThat(unit.waitNs()).isZero();
                    assertThat(unit.exactReadSites()).isEmpty();
                  });
            }));
  }

  @Test
  void explainCommandShowsTheAccessOfACallAndChangesNothing() throws Exception {
    Ref<Shelf> shelf = Ref.of(Shelf.class, "a");
    long itemCount = client.call(shelf, Shelf::getItemCount);

    assertThat(runCommand(0, "explain Warehouse/north restockShelves"))
        .contains("Dry run of Warehouse.restockShelves on Warehouse/north. Nothing was changed.")
        .contains("it would be committed")
        .containsPattern("(?s)deliveryCount +exclusive .*Shelf/a .*itemCount ");
    assertThat(client.call(shelf, Shelf::getItemCount)).isEqualTo(itemCount);
    assertThat(runCommand(0, "explain Warehouse/north recordDeliveries [-1] --json"))
        .contains("count must not be negative");
    assertThat(runCommand(1, "explain Warehouse/north restock"))
        .contains("has no public method 'restock'");
  }

  @Test
  void rejectsInvalidOptions() throws Exception {
    assertThat(runCommand(1, "hot --seconds 0")).contains("the duration must be from 100");
    assertThat(
            Launcher.runCommand(
                directory,
                1,
                "cluster start --nodes 1 --app application.jar --data unused --otlp-endpoint invalid"))
        .contains("--otlp-endpoint must be an http or https URL");
  }

  @Test
  void spansSeparatePlanningWaitingAndReplicating() {
    runUnderLoad(
        MonitoringIT::restockShelves,
        () ->
            waitUntil(() ->
                assertThat(collector.getTraces())
                    .filteredOn(
                        trace -> trace.getLast().getName().equals("Warehouse.restockShelves"))
                    .anySatisfy(trace -> {
                      assertThat(trace)
                          .extracting(Span::getName)
                          .containsSubsequence("planning", "waiting", "replicating");
                      assertThat(trace.subList(0, trace.size() - 1))
                          .extracting(Span::getParentSpanId)
                          .containsOnly(trace.getLast().getSpanId());
                      assertThat(trace.getLast().getAttributesList())
                          .extracting(attribute -> attribute.getValue().getStringValue())
                          .containsExactlyInAnyOrder("Warehouse/north", "committed");
                    })));
  }

  @Test
  void metricsCountRequestsAndReportGauges() throws Exception {
    double initialCommitCount = sumMetric("tenure_reply_committed_total");
    double initialDurationCount = sumMetric("tenure_request_duration_seconds_bucket{le=\"+Inf\"}");
    for (int index = 0; index < 5; index++) {
      restockShelves();
    }

    assertThat(sumMetric("tenure_reply_committed_total"))
        .isGreaterThanOrEqualTo(initialCommitCount + 5);
    assertThat(sumMetric("tenure_request_duration_seconds_count"))
        .isGreaterThanOrEqualTo(initialDurationCount + 5);
    JsonNode gauges = JsonCodec.MAPPER.readTree(runCommand(0, "status --json")).get("gauges");
    for (String name : List.of("heap.used_bytes", "log.size_bytes", "store.outcome_records")) {
      assertThat(gauges.get(name).asLong()).as(name).isPositive();
      assertThat(sumMetric("tenure_" + name.replace('.', '_'))).as(name).isPositive();
    }
  }

  @Test
  void nodeHasEveryMetricOfTheAlertsAndTheDashboard() throws Exception {
    Path monitoringDirectory = Path.of("../deploy/monitoring");
    String queries =
        Files.readString(monitoringDirectory.resolve("alerts.yml"))
            + JsonCodec.MAPPER.readTree(monitoringDirectory.resolve("dashboard.json"));
    List<String> names =
        Pattern.compile("tenure_\\w+")
            .matcher(queries)
            .results()
            .map(MatchResult::group)
            // This cluster has no TLS.
            .filter(name -> !name.equals("tenure_" + CertificateExpiry.GAUGE.replace('.', '_')))
            .toList();
    StringBuilder metrics = new StringBuilder();
    for (LocalNode node : cluster.getNodes()) {
      metrics.append(sendRequest(node, "/metrics", readToken(Role.CLIENT)).body());
    }

    assertThat(metrics.toString().lines().map(line -> line.split("[ {]", 2)[0])).containsAll(names);
    assertThat(sumMetric("tenure_disk_free_bytes"))
        .isPositive()
        .isLessThan(sumMetric("tenure_disk_size_bytes"));
  }

  @Test
  void backupSetsItsGaugeAndAFailedOneDoesNot() throws Exception {
    runCommand(1, "backup missing/first.backup");
    assertThat(sumMetric("tenure_backup_last_time_seconds")).isZero();

    long startSeconds = Instant.now().getEpochSecond();
    runCommand(0, "backup first.backup");
    waitUntil(() ->
        assertThat(sumMetric("tenure_backup_last_time_seconds"))
            .isGreaterThanOrEqualTo((double) startSeconds));
  }

  @Test
  void statusShowsTheVersionThatTheCommandPrints() throws Exception {
    String output = Launcher.runCommand(directory, 0, "--version").strip();
    assertThat(output).matches("tenure \\d+\\.\\d+\\.\\d+\\S*");
    assertThat(
            JsonCodec.MAPPER.readTree(runCommand(0, "status --json")).findValuesAsString("version"))
        .hasSize(3)
        .containsOnly(output.substring("tenure ".length()));
  }

  @Test
  void grantAndDecisionGaugesReturnToZero() {
    for (String name : List.of("tenure_participant_grants", "tenure_store_decision_records")) {
      runUnderLoad(
          MonitoringIT::restockShelves,
          () -> waitUntil(() -> assertThat(sumMetric(name)).as(name).isPositive()));
      waitUntil(() -> assertThat(sumMetric(name)).as(name).isZero());
    }
  }

  @Test
  void routesRequireTheirTokens() throws Exception {
    LocalNode node = cluster.getNode(0);
    assertThat(sendRequest(node, "/metrics", "").statusCode()).isEqualTo(401);
    for (String path : List.of("/", "/status", "/status/", "/status/main.js")) {
      assertThat(sendRequest(node, path, "").statusCode()).as(path).isEqualTo(200);
    }
    for (String query : List.of("summary", "hot", "graph?context=Warehouse/north")) {
      String path = "/status/api/" + query;
      assertThat(sendRequest(node, path, "").statusCode()).as(path).isEqualTo(401);
      assertThat(sendRequest(node, path, readToken(Role.CLIENT)).statusCode())
          .as(path)
          .isEqualTo(403);
      assertThat(sendRequest(node, path, readToken(Role.ADMIN)).statusCode())
          .as(path)
          .isEqualTo(200);
    }
    assertThat(sendRequest(node, "/status/..%2Fpage%2Fmain.js", readToken(Role.ADMIN)).statusCode())
        .isEqualTo(404);
    assertThat(sendRequest(node, "/status/api/graph", readToken(Role.ADMIN)).statusCode())
        .isEqualTo(400);
  }

  /** Runs last, because it stops the cluster. */
  @Test
  @Order(Integer.MAX_VALUE)
  void nodeRestartedWithoutMajorityIsHealthyButNotReady() throws Exception {
    LocalNode node = cluster.getNode(0);
    waitUntil(() -> assertThat(sendRequest(node, "/ready", "").statusCode()).isEqualTo(200));
    cluster.killAllNodes();
    cluster.launchNodes(List.of(node));
    waitUntil(() -> assertThat(sendRequest(node, "/ready", "").statusCode()).isEqualTo(503));
    assertThat(sendRequest(node, "/health", "").statusCode()).isEqualTo(200);
  }

  private static void restockShelves() {
    client.call(warehouse, Warehouse::restockShelves);
  }

  private static void waitUntil(ThrowingRunnable assertion) {
    Awaitility.await()
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .ignoreExceptionsInstanceOf(IOException.class)
        .atMost(Duration.ofMinutes(5))
        .untilAsserted(assertion);
  }

  private static String runCommand(int expectedExitCode, String arguments) throws Exception {
    return Launcher.runCommand(directory, expectedExitCode, arguments + " --cluster cluster.json");
  }

  private static String readToken(Role role) throws IOException {
    return Files.readString(cluster.getCredentialsDirectory().resolve(role.getTokenFileName()))
        .strip();
  }

  private static double sumMetric(String name) throws Exception {
    double sum = 0;
    for (LocalNode node : cluster.getNodes()) {
      String metrics = sendRequest(node, "/metrics", readToken(Role.CLIENT)).body();
      String sample =
          metrics
              .lines()
              .filter(line -> line.startsWith(name + " "))
              .findFirst()
              .orElseThrow(() -> new AssertionError("no " + name + " in " + metrics));
      sum += Double.parseDouble(sample.substring(name.length()));
    }
    return sum;
  }

  private static HttpResponse<String> sendRequest(LocalNode node, String path, String token)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://" + node.getHttpAddress() + path));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
