package dev.tenure.server.http;

import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.time.Duration;
import java.util.stream.Stream;

/** Sends HTTP requests with the client token to the nodes of a local cluster. */
final class ClusterHttpClient implements AutoCloseable {
  final String token;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  ClusterHttpClient(LocalCluster cluster) throws IOException {
    this(
        Files.readString(cluster.getCredentialsDirectory().resolve(Role.CLIENT.getTokenFileName()))
            .strip());
  }

  ClusterHttpClient(String token) {
    this.token = token;
  }

  HttpResponse<String> sendGet(LocalNode node, String path)
      throws IOException, InterruptedException {
    return client.send(startRequest(node, path).build(), BodyHandlers.ofString());
  }

  /** Sends a request without a body. */
  HttpResponse<Stream<String>> openStream(LocalNode node, String path)
      throws IOException, InterruptedException {
    return client.send(startRequest(node, path).build(), BodyHandlers.ofLines());
  }

  HttpResponse<String> sendRequest(LocalNode node, String method, String path)
      throws IOException, InterruptedException {
    return client.send(
        startRequest(node, path).method(method, BodyPublishers.noBody()).build(),
        BodyHandlers.ofString());
  }

  /** Sends an event. {@code idempotencyKey} may be null. */
  HttpResponse<String> sendEvent(LocalNode node, String path, String body, String idempotencyKey)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        startRequest(node, "/v1/contexts/" + path).POST(BodyPublishers.ofString(body));
    if (idempotencyKey != null) {
      request.header("Idempotency-Key", idempotencyKey);
    }
    return client.send(request.build(), BodyHandlers.ofString());
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private HttpRequest.Builder startRequest(LocalNode node, String path) {
    return HttpRequest.newBuilder(URI.create("http://" + node.getHttpAddress() + path))
        .header("Authorization", "Bearer " + token)
        .timeout(Duration.ofSeconds(60));
  }
}
