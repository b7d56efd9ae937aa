package dev.tenure.check;

import dev.tenure.check.application.Cell;
import dev.tenure.check.application.Command;
import dev.tenure.check.application.Result;
import dev.tenure.check.application.Table;
import dev.tenure.check.history.Answer;
import dev.tenure.check.history.Answer.Status;
import dev.tenure.check.history.Interval;
import dev.tenure.server.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Makes one call or look-up over HTTP, and describes its outcome. */
final class HttpCaller implements AutoCloseable {
  /** Longer than the deadline plus a pause, so that a missing answer counts as a late one. */
  private static final Duration TIMEOUT = Duration.ofSeconds(25);

  private static final JsonMapper JSON = JsonMapper.shared();

  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final LocalCluster cluster;
  private final String token;

  HttpCaller(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    token = Files.readString(cluster.getCredentialsDirectory().resolve("client.token")).strip();
  }

  Answer sendCommand(int node, Command command, @Nullable String idempotencyKey) {
    String path =
        command.action() == Command.Action.READ_CELL
            ? "Cell/" + Cell.getRef(command.cell()).getId() + "/readRegisters"
            : "Table/" + Table.getRef(command.token()).getId() + "/execute";
    HttpRequest.Builder request =
        createRequest(node, "contexts/" + path)
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    JSON.writeValueAsString(List.of(command.toArgument()))));
    if (idempotencyKey != null) {
      request.header("Idempotency-Key", idempotencyKey);
    }
    return awaitAnswer(node, false, request.build());
  }

  Answer lookUpOutcome(int node, String requestId) {
    return awaitAnswer(node, true, createRequest(node, "outcomes/" + requestId).build());
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private HttpRequest.Builder createRequest(int node, String path) {
    return HttpRequest.newBuilder(
            URI.create("http://" + cluster.getNode(node).getHttpAddress() + "/v1/" + path))
        .timeout(TIMEOUT)
        .header("Authorization", "Bearer " + token);
  }

  private Answer awaitAnswer(int node, boolean isLookUp, HttpRequest request) {
    long startUs = Interval.getNowUs();
    try {
      HttpResponse<String> response =
          client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
      Interval interval = Interval.measureSince(startUs);
      JsonNode body = JSON.readTree(response.body());
      Status status = parseStatus(response.statusCode() + " " + body.path("outcome").asString(""));
      JsonNode resultNode =
          status == Status.COMMITTED ? body.path("result") : body.at("/exception/fields/result");
      Result result = resultNode.isObject() ? JSON.treeToValue(resultNode, Result.class) : null;
      String detail = result == null ? response.statusCode() + " " + response.body().strip() : "";
      return new Answer(
          interval,
          node,
          isLookUp,
          status,
          result,
          detail,
          body.path("request_id").stringValue(null));
    } catch (CompletionException | JacksonException e) {
      Status status = e instanceof JacksonException ? Status.ERROR : Status.NO_RESPONSE;
      return new Answer(
          Interval.measureSince(startUs), node, isLookUp, status, null, e.toString(), null);
    }
  }

  private static Status parseStatus(String codeAndOutcome) {
    return switch (codeAndOutcome.strip()) {
      case "200 committed" -> Status.COMMITTED;
      case "409 rejected" -> Status.REJECTED;
      case "503 refused" -> Status.REFUSED;
      case "504 unknown" -> Status.UNKNOWN;
      case "410 expired" -> Status.EXPIRED;
      case "422 key_mismatch" -> Status.KEY_MISMATCH;
      case "429", "502" -> Status.NOT_SENT;
      default -> Status.ERROR;
    };
  }
}
