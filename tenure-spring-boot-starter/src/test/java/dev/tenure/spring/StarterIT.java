package dev.tenure.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.SpringBootVersion;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;

/** Runs {@link BankService} against a real node. Two modules run this, on Boot 3.5 and on 4. */
class StarterIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @AutoClose private final HttpClient http = HttpClient.newHttpClient();
  @TempDir Path directory;
  private String serviceUrl;

  @Test
  void serviceStartsDuringAnOutageAndWorksAfterIt() throws Exception {
    assertThat(SpringBootVersion.getVersion()).startsWith(System.getProperty("boot.version"));
    writeApplicationJar();
    startCluster();
    runClusterCommand("stop");
    try (ConfigurableApplicationContext service =
        SpringApplication.run(
            BankService.class,
            "--logging.level.root=warn",
            "--server.address=127.0.0.1",
            "--server.port=0",
            "--management.endpoints.web.exposure.include=health,metrics",
            "--management.endpoint.health.show-details=always",
            "--tenure.cluster-file=" + directory.resolve("data/cluster.json"),
            "--tenure.retry-timeout=2m")) {
      serviceUrl = "http://127.0.0.1:" + service.getEnvironment().getProperty("local.server.port");
      assertThat(sendGet("/actuator/health/tenure")).contains("DOWN", "no seed has answered");
      String transfer = "{\"payer\":\"a\",\"others\":[\"b\",null],\"shares\":{\"a\":1}}";
      assertThat(sendPost("/transfers", transfer)).isEqualTo(transfer);
      assertThat(sendPost("/transfers", "{\"payer\":{}}")).contains("\"status\":400");

      try {
        startCluster();
        assertThat(sendPost("/accounts/a", "")).isEqualTo("[\"a\"]");
        assertThat(sendPost("/accounts/a/deposits", "5")).isEqualTo("5");
        await().atMost(TIMEOUT).until(() -> sendGet("/actuator/health/tenure").contains("UP"));
        String timer = "/actuator/metrics/tenure.client.calls?tag=method:deposit";
        await()
            .atMost(TIMEOUT)
            .untilAsserted(
                () -> assertThat(sendGet(timer)).contains("\"COUNT\",\"value\":1.0", "committed"));
      } finally {
        runClusterCommand("stop");
      }
    }
  }

  @Test
  void missingPropertiesAreNamed() {
    assertThatThrownBy(() ->
            SpringApplication.run(
                BankService.class,
                "--logging.level.root=off",
                "--spring.main.web-application-type=none"))
        .hasRootCauseMessage("set the property tenure.seeds or tenure.cluster-file");
  }

  @Test
  void healthIndicatorFollowsTheDefaultAndItsOwnProperty() throws Exception {
    writeApplicationJar();
    startCluster();
    runClusterCommand("stop");
    String defaultsOff = "--management.health.defaults.enabled=false";
    assertThat(hasHealthIndicator(defaultsOff)).isFalse();
    assertThat(hasHealthIndicator(defaultsOff, "--management.health.tenure.enabled=true")).isTrue();
    assertThat(hasHealthIndicator("--management.health.tenure.enabled=false")).isFalse();
  }

  private boolean hasHealthIndicator(String... arguments) {
    try (ConfigurableApplicationContext service =
        new SpringApplicationBuilder(BankService.class)
            .properties(
                "logging.level.root=warn",
                "spring.main.web-application-type=none",
                "tenure.cluster-file=" + directory.resolve("data/cluster.json"))
            .run(arguments)) {
      return service.containsBean("tenureHealthIndicator");
    }
  }

  private void writeApplicationJar() throws IOException {
    try (JarOutputStream jar =
            new JarOutputStream(Files.newOutputStream(directory.resolve("app.jar")));
        InputStream classFile = Account.class.getResourceAsStream("Account.class")) {
      jar.putNextEntry(new JarEntry("dev/tenure/spring/Account.class"));
      classFile.transferTo(jar);
    }
  }

  private void startCluster() throws Exception {
    runClusterCommand("start", "--nodes", "1", "--app", "app.jar");
  }

  private void runClusterCommand(String... arguments) throws Exception {
    Path output = directory.resolve("command.out");
    ProcessBuilder builder =
        new ProcessBuilder(System.getProperty("tenure.home") + "/bin/tenure", "cluster");
    builder.command().addAll(List.of(arguments));
    builder.command().addAll(List.of("--data", "data"));
    Process process =
        builder
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    assertThat(process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    assertThat(process.exitValue()).as(Files.readString(output)).isZero();
  }

  private String sendGet(String path) throws Exception {
    return sendRequest(HttpRequest.newBuilder(URI.create(serviceUrl + path)));
  }

  private String sendPost(String path, String body) throws Exception {
    return sendRequest(
        HttpRequest.newBuilder(URI.create(serviceUrl + path))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private String sendRequest(HttpRequest.Builder request) throws Exception {
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
  }
}
