package dev.tenure.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Member;
import dev.tenure.server.Account;
import dev.tenure.server.TestApplication;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.PortReservations;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.transport.ClusterDescriptor;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Runs one cluster with TLS, against callers with and without its credentials. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecureClusterIT {
  @TempDir static Path directory;

  /** Holds the cluster's certificates, but tokens of its own. */
  @TempDir static Path invalidCredentials;

  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            directory, LaunchSettings.of(3, TestApplication.writeJar(directory)).withTls());
    CredentialsGenerator.createCredentials(invalidCredentials, List.of());
    for (String name : List.of("ca.crt", "node.crt", "node.key")) {
      Files.copy(cluster.getCredentialsDirectory().resolve(name), invalidCredentials.resolve(name));
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void runsHttpsRequestOnceAcrossNodesAndLooksItUp() throws Exception {
    assertThat(postJson(0, "Account", "create-a", "[\"a\"]").body()).contains("\"result\":\"a\"");
    String requestId = "";
    for (int node = 0; node < 3; node++) {
      String body = postJson(node, "Account/a/deposit", "deposit-1", "{\"amount\": 5}").body();
      assertThat(body).contains("\"result\":5,");
      requestId = JsonMapper.shared().readTree(body).get("request_id").asString();
    }
    HttpRequest.Builder lookUp =
        startRequest(1, "/v1/outcomes/" + requestId, cluster.getCredentialsDirectory());
    assertThat(sendRequest(lookUp).body()).contains("\"result\":5,");

    HttpResponse<String> rejection = postJson(0, "Account/a/deposit", "deposit-2", "[-1]");
    assertThat(rejection.statusCode()).isEqualTo(409);
    assertThat(rejection.body()).contains("java.lang.IllegalArgumentException", "got -1");
    try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
      assertThat(client.call(Ref.of(Account.class, "a"), Account::deposit, 0L)).isEqualTo(5);
    }
  }

  @Test
  void refusesHttpsRequestWithInvalidToken() throws Exception {
    assertThat(sendRequest(startRequest(0, "/v1/contexts", invalidCredentials)).statusCode())
        .isEqualTo(401);
  }

  @Test
  void refusesClientAndAdministratorWithInvalidToken() throws IOException {
    ClusterDescriptor descriptor =
        new ClusterDescriptor(
            cluster.getDescriptor().nodes(),
            invalidCredentials,
            cluster.getDescriptor().clusterId());
    Path descriptorFile = invalidCredentials.resolve(ClusterDescriptor.FILE_NAME);
    descriptor.write(descriptorFile);
    assertThatIOException()
        .isThrownBy(() -> TenureClient.connect(descriptorFile))
        .withMessageContaining("client.token");
    try (AdminSession session = new AdminSession(descriptor)) {
      assertThatIOException().isThrownBy(session::awaitMap).withMessageContaining("admin.token");
    }
  }

  @Test
  void refusesNodeWithInvalidToken() throws Exception {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("tenure.home"), "bin/tenure").toString(),
                "node",
                "--address=" + PortReservations.reserveAddress(directory),
                "--seeds=" + cluster.getNode(0).getAddress(),
                "--app=" + TestApplication.writeJar(invalidCredentials),
                "--data=" + directory.resolve("refused-node"),
                "--credentials=" + invalidCredentials,
                "--exit-on-stdin-close")
            .redirectErrorStream(true)
            .start();
    try (AdminSession session = new AdminSession(cluster.getDescriptor())) {
      assertThat(
              node.inputReader(StandardCharsets.UTF_8)
                  .lines()
                  .filter(line -> line.contains("node.token"))
                  .findFirst())
          .isPresent();
      assertThat(session.awaitMap().members())
          .extracting(Member::address)
          .containsExactlyInAnyOrderElementsOf(cluster.getDescriptor().getAddresses());
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  private static HttpResponse<String> postJson(
      int node, String path, String idempotencyKey, String body) throws Exception {
    return sendRequest(
        startRequest(node, "/v1/contexts/" + path, cluster.getCredentialsDirectory())
            .header("Idempotency-Key", idempotencyKey)
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private static HttpRequest.Builder startRequest(int node, String path, Path credentials)
      throws IOException {
    Address address = cluster.getNode(node).getHttpAddress();
    return HttpRequest.newBuilder(URI.create("https://" + address + path))
        .timeout(Duration.ofSeconds(60))
        .header(
            "Authorization",
            "Bearer " + Files.readString(credentials.resolve("client.token")).strip());
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    // This context trusts the cluster's CA. The HTTP endpoint asks for no client certificate.
    var tls = cluster.getDescriptor().loadCredentials(Role.NODE).getServerTlsContext();
    try (HttpClient client = HttpClient.newBuilder().sslContext(tls).build()) {
      return client.send(request.build(), BodyHandlers.ofString());
    }
  }
}
