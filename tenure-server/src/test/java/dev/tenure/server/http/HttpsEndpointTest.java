package dev.tenure.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.server.security.CredentialsGenerator;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the parts of a connection's life in which TLS holds input or output of its own. */
class HttpsEndpointTest {
  @AutoClose private HttpEndpoint endpoint;
  @AutoClose private RawConnection connection;
  private SocketFactory sockets;
  private String token;

  @BeforeEach
  void startEndpoint(@TempDir Path directory) throws IOException {
    CredentialsGenerator.createCredentials(directory, List.of("127.0.0.1"));
    token = Files.readString(directory.resolve(Role.CLIENT.getTokenFileName())).strip();
    Credentials credentials = Credentials.load(directory, Role.NODE);
    endpoint = new HttpEndpoint(new Address("127.0.0.1", 0), credentials);
    endpoint.addRoute(
        "POST",
        "/echo",
        Access.CLIENT,
        request -> RouteResponse.ofText(HttpStatus.OK, new String(request.getBody(), UTF_8)));
    endpoint.start();
    // The node's context trusts the cluster's CA.
    sockets = Objects.requireNonNull(credentials.getServerTlsContext()).getSocketFactory();
    connection = new RawConnection(sockets.createSocket(), endpoint.getPort());
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    connection.sendText(formatPost("a") + formatPost("b")).sendText(formatPost("c"));
    for (String body : List.of("a", "b", "c")) {
      assertThat(connection.readResponse().body()).isEqualTo(body);
    }
  }

  @Test
  void stalledReaderDelaysNobodyAndGetsItsLastResponseWhole() throws IOException {
    String body = "x".repeat(1 << 20);
    connection
        .sendText(formatPost(body).replaceFirst("\r\n", "\r\nConnection: close\r\n"))
        .sendText("x".repeat(50_000))
        .awaitResponse();
    try (RawConnection other = new RawConnection(sockets.createSocket(), endpoint.getPort())) {
      assertThat(other.sendText(formatPost("a")).readResponse().body()).isEqualTo("a");
    }
    assertThat(connection.readResponse().body().length()).isEqualTo(body.length());
    assertThat(connection.readToEnd()).isEmpty();
  }

  private String formatPost(String body) {
    return RawConnection.formatPost("/echo", token, body);
  }
}
