package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.server.TestApplication;
import dev.tenure.server.local.PortReservations;
import dev.tenure.server.security.CredentialsGenerator;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.ClusterStatus;
import dev.tenure.server.warmup.WarmUp;
import dev.tenure.transport.ClusterDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Processes of {@code tenure node} and a handwritten descriptor, as on separate machines. */
final class ManualCluster implements AutoCloseable {
  final Path directory;
  final List<Address> addresses = new ArrayList<>();
  private final Map<Integer, Process> processes = new TreeMap<>();

  ManualCluster(Path directory, int nodeCount) throws IOException {
    this.directory = directory;
    TestApplication.writeJar(directory);
    CredentialsGenerator.createCredentials(directory.resolve("secrets"), List.of());
    for (int index = 0; index < nodeCount; index++) {
      addresses.add(PortReservations.reserveAddress(directory));
    }
  }

  /** Writes a descriptor that names no cluster. */
  void writeDescriptor(List<Address> nodes) throws IOException {
    Files.writeString(
        getDescriptorFile(),
        nodes.stream()
            .map(address -> "{\"address\": \"" + address + "\"}")
            .collect(
                Collectors.joining(", ", "{\"credentials\": \"secrets\", \"nodes\": [", "]}")));
  }

  Path getDescriptorFile() {
    return directory.resolve("cluster.json");
  }

  String getClusterId() {
    return ClusterMap.formatClusterId(ClusterDescriptor.read(getDescriptorFile()).clusterId());
  }

  /** Starts all nodes, and founds a cluster. */
  void foundCluster() throws Exception {
    writeDescriptor(addresses);
    startAllNodes();
    assertThat(runCommand(0, "found")).contains("Founded cluster " + getClusterId());
  }

  void startAllNodes() throws IOException {
    for (int index = 0; index < addresses.size(); index++) {
      startNode(index, Map.of());
    }
  }

  /**
   * {@code overrides} has options of the node, and of its JVM if their names start with -D or -X.
   */
  void startNode(int index, Map<String, String> overrides) throws IOException {
    Map<String, String> options = new TreeMap<>();
    options.put("--address", addresses.get(index).toString());
    options.put(
        "--seeds", addresses.stream().map(Address::toString).collect(Collectors.joining(",")));
    options.put("--initial-nodes", String.valueOf(addresses.size()));
    options.put("--data", "node-" + index);
    options.put("--app", "application.jar");
    options.put("--credentials", "secrets");
    options.putAll(overrides);
    String launcher = Path.of(System.getProperty("tenure.home"), "bin/tenure").toString();
    List<String> command = new ArrayList<>(List.of(launcher, "node", "--exit-on-stdin-close"));
    List<String> jvmOptions = new ArrayList<>();
    options.forEach((name, value) ->
        (name.matches("-[DX].*") ? jvmOptions : command)
            .add(value.isEmpty() ? name : name + "=" + value));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(getLogFile(index).toFile());
    builder.environment().put("TENURE_JVM_PROFILE", "compact");
    builder
        .environment()
        .put(
            "TENURE_JAVA_OPTIONS",
            "-D" + WarmUp.EVENT_COUNT_PROPERTY + "=0 " + String.join(" ", jvmOptions));
    killNode(index);
    processes.put(index, builder.start());
  }

  void killNode(int index) {
    Process process = processes.remove(index);
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }

  long getProcessId(int index) {
    return processes.get(index).pid();
  }

  /** Waits for the node to fail, and returns its output. */
  String awaitFailure(int index) throws Exception {
    Process process = processes.get(index);
    assertThat(process.waitFor(1, TimeUnit.MINUTES)).as("node %d has exited", index).isTrue();
    assertThat(process.exitValue()).isNotZero();
    return Files.readString(getLogFile(index));
  }

  void awaitHealth() throws IOException {
    awaitStatus("the start", status -> status.getProblems().isEmpty());
  }

  void awaitStatus(String description, Predicate<ClusterStatus> condition) throws IOException {
    try (AdminSession session = new AdminSession(ClusterDescriptor.read(getDescriptorFile()))) {
      long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
      awaitFirstAnswer(session, deadlineNs);
      new ClusterOperator(session)
          .awaitStatus(description, Duration.ofNanos(deadlineNs - System.nanoTime()), condition);
    }
  }

  /** A session waits 10 s for a node, and starting one can take longer on a busy machine. */
  private void awaitFirstAnswer(AdminSession session, long deadlineNs) throws IOException {
    while (true) {
      try {
        session.awaitMap();
        return;
      } catch (IOException e) {
        boolean isStarting =
            e.getCause().getCause() instanceof TimeoutException
                && processes.values().stream().anyMatch(Process::isAlive);
        if (!isStarting || System.nanoTime() - deadlineNs > 0) {
          throw new IOException("no node has answered; their logs are in " + directory, e);
        }
      }
    }
  }

  String runCommand(int expectedExitCode, String arguments) throws Exception {
    return Launcher.runCommand(directory, expectedExitCode, arguments + " --cluster cluster.json");
  }

  @Override
  public void close() {
    List.copyOf(processes.keySet()).forEach(this::killNode);
  }

  Path getLogFile(int index) {
    return directory.resolve("node-" + index + ".log");
  }
}
