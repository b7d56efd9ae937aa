package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tenure.Ref;
import dev.tenure.RefusalCode;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.server.TestApplication;
import dev.tenure.server.cli.Launcher;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Named tokens from {@code tenure tokens}, in a Java client and over HTTP. */
class TokensIT {
  private static final Ref<Vault> VAULT = Ref.of(Vault.class, "v");

  @TempDir Path directory;
  @AutoClose private LocalCluster cluster;

  @Test
  void tokensAreCreatedRotatedAndRevokedWithoutARestart() throws Exception {
    cluster =
        LocalCluster.start(
            directory,
            LaunchSettings.of(1, TestApplication.writeJar(directory, List.of(Vault.class))));
    String desk = runTokens(0, "create desk --role teller").strip();
    String reports = runTokens(0, "create reports --role teller --read-only").strip();
    String admin = Files.readString(cluster.getCredentialsDirectory().resolve("admin.token"));
    String shared = Files.readString(cluster.getCredentialsDirectory().resolve("client.token"));
    assertThat(runTokens(1, "create desk")).contains("tenure tokens rotate");

    try (TenureClient client = connect(desk);
        TenureClient forger = connect(reports.replace(".ro.", ".rw."))) {
      client.call(client.create(Vault::new, "v"), Vault::visit);
      assertThat(send(reports, "POST", "contexts/Vault/v/getLastVisitor").body())
          .contains("\"desk\"");
      assertThat(send(reports, "GET", "contexts/Vault?field=lastVisitor&value=desk").body())
          .contains("[\"v\"]");
      assertStatus(403, reports, "POST", "contexts/Vault/v/visit");
      assertStatus(403, shared, "POST", "contexts/Vault/v/visit");
      assertStatus(403, desk, "GET", "subscriptions");
      assertStatus(401, reports.replace(".ro.", ".rw."), "POST", "contexts/Vault/v/visit");
      assertStatus(200, admin, "POST", "contexts/Vault/v/visit");
      assertThat(client.call(VAULT, Vault::getLastVisitor)).isEqualTo("admin");
      assertThatExceptionOfType(RefusedException.class)
          .isThrownBy(() -> forger.call(VAULT, Vault::visit))
          .withMessageContaining("is damaged");

      List<String> rotation = runTokens(0, "rotate desk").lines().toList();
      assertStatus(200, desk, "POST", "contexts/Vault/v/visit");
      runTokens(0, rotation.getLast().replaceFirst(".* tenure tokens ", ""));
      runTokens(0, "revoke client");

      assertThatExceptionOfType(RefusedException.class)
          .isThrownBy(() -> client.call(VAULT, Vault::getLastVisitor))
          .matches(refusal -> refusal.getCode() == RefusalCode.FORBIDDEN);
      for (String revoked : List.of(desk, shared)) {
        assertStatus(403, revoked, "POST", "contexts/Vault/v/getLastVisitor");
        assertStatus(403, revoked, "GET", "contexts/Vault");
        assertStatus(403, revoked, "GET", "openapi.json");
      }
      try (ClusterHttpClient scraper = new ClusterHttpClient(shared.strip())) {
        assertThat(scraper.sendRequest(cluster.getNode(0), "GET", "/metrics").statusCode())
            .isEqualTo(403);
      }
      assertStatus(200, rotation.getFirst(), "POST", "contexts/Vault/v/visit");
      assertThat(runTokens(0, "list").lines().map(line -> line.split("[. ]", 2)[0]))
          .containsExactly("TOKEN", "desk", "reports");
    }
  }

  @Test
  void restoreUnderNewCredentialsKeepsTheSharedTokenRevoked() throws Exception {
    LaunchSettings settings =
        LaunchSettings.of(1, TestApplication.writeJar(directory, List.of(Vault.class)));
    Path backup = directory.resolve("revoked.backup");
    try (LocalCluster source = LocalCluster.start(directory.resolve("source"), settings)) {
      String option = " --cluster " + source.getDescriptorFile();
      Launcher.runCommand(directory, 0, "tokens revoke client" + option);
      Launcher.runCommand(directory, 0, "backup --max-pause-ms 1000 " + backup + option);
    }
    cluster = LocalCluster.start(directory.resolve("target"), settings);
    String shared = Files.readString(cluster.getCredentialsDirectory().resolve("client.token"));

    String output =
        Launcher.runCommand(
            directory, 0, "restore " + backup + " --cluster " + cluster.getDescriptorFile());

    assertStatus(403, shared, "GET", "contexts/Vault");
    assertThat(output).contains("reinstate-client");
    runTokens(0, "reinstate-client");
    assertStatus(200, shared, "GET", "contexts/Vault");
  }

  private TenureClient connect(String token) {
    return TenureClient.builder().clusterFile(cluster.getDescriptorFile()).token(token).build();
  }

  private String runTokens(int expectedExitCode, String arguments) throws Exception {
    return Launcher.runCommand(
        directory,
        expectedExitCode,
        "tokens " + arguments + " --cluster " + cluster.getDescriptorFile());
  }

  private void assertStatus(int expected, String token, String method, String path)
      throws Exception {
    HttpResponse<String> response = send(token, method, path);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expected);
  }

  private HttpResponse<String> send(String token, String method, String path) throws Exception {
    try (ClusterHttpClient http = new ClusterHttpClient(token.strip())) {
      return http.sendRequest(cluster.getNode(0), method, "/v1/" + path);
    }
  }
}
