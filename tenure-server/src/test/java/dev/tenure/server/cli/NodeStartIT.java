package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tenure.core.environment.Address;
import dev.tenure.server.local.PortReservations;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory, the seeds and the health checks of a node that an operator starts. */
final class NodeStartIT {
  @TempDir Path directory;

  @Test
  void nodeIsHealthyButNotReadyWhileItReadsItsData() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 1);
        HttpClient client = HttpClient.newHttpClient()) {
      cluster.foundCluster();
      cluster.awaitHealth();
      cluster.killNode(0);
      // The recovery blocks when it opens this pipe, until the pipe has a writer.
      Path pipe = directory.resolve("node-0/log-2026");
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      Address httpAddress = PortReservations.reserveAddress(directory);
      cluster.startNode(0, Map.of("--http", httpAddress.toString()));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.readString(cluster.getLogFile(0)).contains("is starting from"));

      assertThat(sendGet(client, httpAddress, "/ready").body()).isEqualTo("not ready\n");
      assertThat(sendGet(client, httpAddress, "/health").statusCode()).isEqualTo(200);

      try (var _ = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> sendGet(client, httpAddress, "/ready").statusCode() == 200);
      }
    }
  }

  @Test
  void founderWithoutOtherSeedsAdmitsNoNodeAndFailsTheCheckOfAGrownCluster() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 2)) {
      Address founder = cluster.addresses.getFirst();
      cluster.writeDescriptor(List.of(founder));
      cluster.startNode(0, Map.of("--seeds", founder.toString(), "--initial-nodes", "1"));
      cluster.runCommand(0, "found");
      cluster.awaitHealth();

      cluster.startNode(1, Map.of("--initial-nodes", "0"));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.readString(cluster.getLogFile(1)).contains("would lead alone"));
      cluster.startNode(0, Map.of("--initial-nodes", "0"));
      cluster.awaitStatus("the join", status -> status.map().getProcesses().size() == 2);
      cluster.awaitHealth();

      cluster.startNode(0, Map.of("--seeds", founder.toString(), "--initial-nodes", "1"));
      cluster.awaitStatus("the restart", status -> status.nodes().size() == 2);
      assertThat(cluster.runCommand(1, "status --check"))
          .contains("node " + founder + ": its --seeds name no other node");

      cluster.startNode(0, Map.of("--initial-nodes", "0"));
      cluster.awaitHealth();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "300, a node needs 320 MiB of memory",
    "512, -XX:MaxHeapSize=335544320 ",
    "2560, -XX:MaxHeapSize=1879048192 "
  })
  void defaultHeapLeavesMemoryForTheRestOfTheProcess(int memoryMib, String expectedOutput)
      throws Exception {
    String launcher = Path.of(System.getProperty("tenure.home"), "bin/tenure").toString();
    ProcessBuilder builder =
        new ProcessBuilder(launcher, "node", "--help").redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("TENURE_"));
    builder.environment().put("JAVA_TOOL_OPTIONS", "-XX:MaxRAM=" + memoryMib + "m");
    builder.environment().put("TENURE_JAVA_OPTIONS", "-XX:+PrintCommandLineFlags");

    byte[] output = builder.start().getInputStream().readAllBytes();

    assertThat(new String(output, StandardCharsets.UTF_8)).contains(expectedOutput);
  }

  private static HttpResponse<String> sendGet(HttpClient client, Address address, String path)
      throws IOException, InterruptedException {
    return client.send(
        HttpRequest.newBuilder(URI.create("http://" + address + path)).build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
