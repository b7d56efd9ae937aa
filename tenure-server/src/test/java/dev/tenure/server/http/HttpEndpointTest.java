package dev.tenure.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tenure.core.environment.Address;
import dev.tenure.server.http.RawConnection.Response;
import dev.tenure.server.security.CredentialsGenerator;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the framing of requests, and the bounds on connections, with routes that run no event. */
class HttpEndpointTest {
  private static final String HEALTH_REQUEST = "GET /health HTTP/1.1\r\n\r\n";

  private final AtomicInteger runCount = new AtomicInteger();
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private final List<RawConnection> connections = new ArrayList<>();
  private HttpEndpoint endpoint;
  private String token;

  @BeforeEach
  void startEndpoint(@TempDir Path credentials) throws IOException {
    CredentialsGenerator.createCredentials(credentials, List.of());
    token = Files.readString(credentials.resolve(Role.CLIENT.getTokenFileName())).strip();
    endpoint =
        new HttpEndpoint(new Address("127.0.0.1", 0), Credentials.load(credentials, Role.NODE));
    endpoint.addRoute(
        "POST",
        "/echo",
        Access.CLIENT,
        request -> {
          runCount.incrementAndGet();
          return RouteResponse.ofText(HttpStatus.OK, new String(request.getBody(), UTF_8));
        });
    endpoint.addRoute(
        "POST",
        "/wait",
        Access.CLIENT,
        _ -> {
          runCount.incrementAndGet();
          release.join();
          return RouteResponse.ofText(HttpStatus.OK, "released");
        });
    endpoint.addRoute(
        "POST",
        "/document",
        Access.CLIENT,
        _ -> RouteResponse.ofText(HttpStatus.OK, "x".repeat(3 << 20)));
    endpoint.addPublicRoute(
        "/health",
        () -> CompletableFuture.completedFuture(RouteResponse.ofText(HttpStatus.OK, "")));
    endpoint.start();
  }

  @AfterEach
  void stopEndpoint() throws IOException {
    release.complete(null);
    for (RawConnection connection : connections) {
      connection.close();
    }
    endpoint.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Idempotency-Key: k\r\n\r\n",
        "Content-Length: 3\r\nIdempotency-Key: k\r\n\r\n[1]",
        "Transfer-Encoding: chunked\r\n\r\n2\r\n[1\r\n1\r\n]\r\n0\r\n\r\n"
      })
  void runsRequestOnlyWhenAllOfItHasArrived(String tail) throws IOException {
    String request = "POST /echo HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n" + tail;
    for (int length = 0; length < request.length(); length++) {
      assertThat(sendText(request.substring(0, length)).endOutput().readToEnd()).isEmpty();
    }
    assertThat(sendText(request).endOutput().readToEnd()).startsWith("HTTP/1.1 200");
    assertThat(runCount).hasValue(1);
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    StringBuilder requests = new StringBuilder();
    for (int index = 0; index < 300; index++) {
      requests.append(formatPost(index % 7 == 0 ? "/absent" : "/echo", "body " + index));
    }
    RawConnection connection = sendText(requests.toString()).endOutput();
    for (int index = 0; index < 300; index++) {
      Response response = connection.readResponse();
      assertThat(response.body()).contains(index % 7 == 0 ? "unknown path" : "body " + index);
    }
    assertThat(connection.readToEnd()).isEmpty();
  }

  @Test
  void lastResponseOfAConnectionArrivesWholeDespiteUnreadInput() throws IOException {
    String request =
        formatPost("/echo", "x".repeat(100_000)).replaceFirst("\r\n", "\r\nConnection: close\r\n");
    RawConnection connection = sendText(request + HEALTH_REQUEST.repeat(2000));
    connection.awaitResponse();
    // Most of the response is still in the node's socket when the node has finished with it.
    assertStatus(HEALTH_REQUEST, 200);
    assertStatus(HEALTH_REQUEST, 200);
    assertThat(connection.readResponse().body().length()).isEqualTo(100_000);
    assertThat(connection.readToEnd()).isEmpty();
  }

  @Test
  void refusalThatEndsAConnectionArrivesWhileTheClientKeepsSending() throws IOException {
    String request = formatPost("/absent", "").replaceFirst("\r\n", "\r\nConnection: close\r\n");
    RawConnection connection = sendText(request);
    connection.awaitResponse();
    assertThat(connection.sendText("x".repeat(4 << 20)).readResponse().status()).isEqualTo(404);
    assertThat(connection.readToEnd()).isEmpty();
  }

  @Test
  void asksForBodyOnlyIfRequestCanRun() throws IOException {
    String head = "POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n";
    assertThat(sendText(head + "\r\n").readResponse().status()).isEqualTo(401);
    RawConnection connection = sendText(head + "Authorization: Bearer " + token + "\r\n\r\n");
    assertThat(connection.readResponse().status()).isEqualTo(100);
    assertThat(connection.sendText("[]").readResponse()).isEqualTo(new Response(200, "[]"));
  }

  @Test
  void refusesHeadBeyondItsLimits() throws IOException {
    String line = "GET /health HTTP/1.1\r\n";
    String longText = "x".repeat(RequestDecoder.MAX_HEADER_BYTES);
    assertStatus("GET /" + longText + " HTTP/1.1\r\n\r\n", 414);
    assertStatus(line + "Cookie: " + longText + "\r\n\r\n", 431);
    assertStatus(line + "a:b\r\n".repeat(RequestDecoder.MAX_HEADER_COUNT + 1) + "\r\n", 431);
    assertStatus(line + "a:b\r\n".repeat(RequestDecoder.MAX_HEADER_COUNT) + "\r\n", 200);
  }

  @Test
  void refusesBodyBeyondItsLimitBeforeItArrives() throws IOException {
    String head = "POST /echo HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n";
    assertStatus(head + "Content-Length: 10000000000\r\n\r\n", 413);
    assertStatus(
        head + "Transfer-Encoding: chunked\r\n\r\n7fffffff\r\n" + "x".repeat(5 << 20), 413);
    assertStatus(head + "Transfer-Encoding: gzip\r\n\r\n", 400);
    assertThat(runCount).hasValue(0);
  }

  @Test
  void boundsBytesOfPendingBodies() throws IOException {
    String request = formatPost("/wait", "x".repeat(RouteRequest.MAX_BODY_BYTES));
    for (int index = 0; index < 4; index++) {
      sendText(request);
    }
    waitUntilRunning(4);
    assertStatus(request, 429);
    assertStatus(HEALTH_REQUEST, 200);
    release.complete(null);
    await().until(() -> sendText(request).readResponse().status() == 200);
  }

  @Test
  void boundsBytesOfUnreadResponses() throws IOException {
    RawConnection slowReader = sendText(formatPost("/document", ""));
    slowReader.awaitResponse();
    sendText(formatPost("/document", "")).awaitResponse();
    assertStatus(formatPost("/document", ""), 429);
    slowReader.close();
    await().until(() -> sendText(formatPost("/document", "")).readResponse().status() == 200);
  }

  @Test
  void answersHealthCheckWhileAllRequestsAndConnectionsAreInUse() throws IOException {
    for (int index = 0; index < HttpCapacity.MAX_RUNNING_REQUESTS; index++) {
      sendText(formatPost("/wait", ""));
    }
    List<RawConnection> running = List.copyOf(connections);
    waitUntilRunning(running.size());
    assertStatus(formatPost("/wait", ""), 429);
    RawConnection oldestIdle = sendText("");
    for (int index = 0; index < 200; index++) {
      sendText("GET /hea");
    }

    assertStatus(HEALTH_REQUEST, 200);
    assertThat(oldestIdle.readToEnd()).isEmpty();
    release.complete(null);
    for (RawConnection connection : running) {
      assertThat(connection.readResponse().status()).isEqualTo(200);
    }
  }

  @Test
  void drainingWaitsForRunningRequestsAndStartsNoOthers() throws IOException {
    RawConnection running = sendText(formatPost("/wait", ""));
    waitUntilRunning(1);
    CompletableFuture<Void> drain =
        CompletableFuture.runAsync(() -> endpoint.drainRequests(() -> {}));
    await().until(() -> sendText(formatPost("/echo", "")).readResponse().status() == 502);
    assertThat(drain).isNotDone();
    release.complete(null);
    drain.join();
    assertThat(running.readToEnd()).contains("Connection: close").endsWith("released");
  }

  private void waitUntilRunning(int count) {
    await().atMost(Duration.ofSeconds(30)).until(() -> runCount.get() == count);
  }

  private String formatPost(String path, String body) {
    return RawConnection.formatPost(path, token, body);
  }

  private RawConnection sendText(String text) throws IOException {
    RawConnection connection = new RawConnection(endpoint.getPort());
    connections.add(connection);
    return connection.sendText(text);
  }

  private void assertStatus(String request, int status) throws IOException {
    Response response = sendText(request).readResponse();
    assertThat(response.status()).as(response.body()).isEqualTo(status);
  }
}
