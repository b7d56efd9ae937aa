package dev.tenure.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.server.TestApplication;
import dev.tenure.server.cli.Launcher;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The log, the stack traces and the metrics by method of a real node. */
class DiagnosticsIT {
  private static final String FRAME = "at " + Gradebook.class.getName() + ".computeMean(";
  private static final Ref<Gradebook> GRADEBOOK = Ref.of(Gradebook.class, "g1");

  @TempDir static Path directory;
  @AutoClose private static final HttpClient HTTP = HttpClient.newHttpClient();
  @AutoClose private static LocalCluster cluster;
  @AutoClose private static TenureClient client;
  private static LocalNode node;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            directory,
            LaunchSettings.of(1, TestApplication.writeJar(directory, List.of(Gradebook.class)))
                .withNodeOption("--slow-event-ms", "1"));
    node = cluster.getNodes().getFirst();
    client = TenureClient.connect(cluster.getDescriptorFile());
    client.create(Gradebook::new, "g1");
  }

  @Test
  void logHasTheApplicationsLinesOfEnabledLevels() {
    waitUntil(() ->
        assertThat(readLog())
            .containsPattern("INFO Gradebook - \\[.* on Gradebook/g1, request \\w+] opened g1\n")
            .doesNotContain("hidden line"));
  }

  @Test
  void logHasTheBugUnderTheClientsRequestId() {
    Throwable thrown = catchThrowable(() -> client.call(GRADEBOOK, Gradebook::computeMean));

    String requestId = Outcome.Rejected.findRequestId(thrown).orElseThrow();
    waitUntil(() ->
        assertThat(readLog()).contains("request " + requestId + "] " + thrown + "\n\t" + FRAME));
  }

  @Test
  void slowEventIsLoggedAndCountedByItsMethod() throws Exception {
    client.call(GRADEBOOK, Gradebook::sumNumbers, 1_000_000);

    waitUntil(() ->
        assertThat(readLog())
            .containsPattern(
                "WARN SlowEvent - \\[Gradebook.sumNumbers on Gradebook/g1, .*planning"));
    assertThat(sendRequest("GET", "/metrics"))
        .contains(
            "tenure_method_events_total{method=\"Gradebook.sumNumbers\",outcome=\"committed\"} 1.0",
            "tenure_method_undeclared_exceptions_total{method=\"Gradebook.sumNumbers\"} 0.0",
            "tenure_method_duration_seconds_count{method=\"Gradebook.sumNumbers\"} 1",
            "tenure_event_log_dropped_lines 0.0");
  }

  @Test
  void httpShowsTheStackTraceOnlyOnRequest() throws Exception {
    String path = "/v1/contexts/Gradebook/g1/computeMean";

    assertThat(sendRequest("POST", path)).contains("/ by zero").doesNotContain("Gradebook.java");
    JsonNode response = JsonCodec.MAPPER.readTree(sendRequest("POST", path + "?stack_trace=true"));
    assertThat(response.at("/exception/stack_trace").asString()).contains(FRAME);
    assertThat(sendRequest("POST", path + "?stack_trace=yes")).contains("expected stack_trace=");
  }

  @Test
  void commandShowsTheStackTraceOfADeadLetter() throws Exception {
    client.call(GRADEBOOK, Gradebook::computeMeanLater);

    waitUntil(() -> assertThat(runCommand("dead-letters list")).contains("Gradebook/g1"));
    String[] row = runCommand("dead-letters list").lines().toList().getLast().split(" +", -1);
    assertThat(runCommand("dead-letters show " + row[0] + " " + row[1])).contains(FRAME);
  }

  private static String readLog() throws IOException {
    return Files.readString(node.getLogFile());
  }

  private static void waitUntil(ThrowingRunnable assertion) {
    Awaitility.await().pollInSameThread().atMost(Duration.ofMinutes(5)).untilAsserted(assertion);
  }

  private static String runCommand(String arguments) throws Exception {
    return Launcher.runCommand(directory, 0, arguments + " --cluster cluster.json");
  }

  private static String sendRequest(String method, String path) throws Exception {
    String token =
        Files.readString(cluster.getCredentialsDirectory().resolve(Role.CLIENT.getTokenFileName()))
            .strip();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + node.getHttpAddress() + path))
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }
}
