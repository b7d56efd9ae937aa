package dev.tenure.benchmarks.tarantool;

import static java.util.Objects.requireNonNull;

import dev.tenure.benchmarks.harness.LoopbackPorts;
import dev.tenure.benchmarks.harness.Measurement;
import dev.tenure.benchmarks.harness.PeerRun;
import dev.tenure.benchmarks.harness.ProcessTrees;
import dev.tenure.benchmarks.harness.ServerUsage;
import dev.tenure.benchmarks.harness.ShutdownAction;
import dev.tenure.benchmarks.harness.Subprocess;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.harness.TemporaryDirectory;
import dev.tenure.load.OpenLoopDriver;
import dev.tenure.load.Recording;
import dev.tenure.load.RequestSender;
import dev.tenure.load.Workload;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.msgpack.value.Value;

/** A fresh Tarantool primary with two replicas on loopback, which run {@code registration.lua}. */
public final class TarantoolCluster implements Closeable {
  private static final String PROGRAM = "registration.lua";
  private static final int SERVER_COUNT = 3;
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Few enough that the responses to one batch fit the socket's buffers while it is sent. */
  private static final int MAX_BULK_REQUEST_COUNT = 1_000;

  private final TemporaryDirectory directory;
  private final ShutdownAction shutdown;
  private final List<Process> servers = new ArrayList<>();
  private final int primaryPort = LoopbackPorts.findFreePort();

  private TarantoolCluster(SystemOptions options) throws IOException {
    directory = options.createTemporaryDirectory();
    shutdown = new ShutdownAction(this::stopServers);
  }

  /** Starts the servers. If that fails, those that have started stop when the JVM exits. */
  public static TarantoolCluster start(SystemOptions options)
      throws IOException, InterruptedException {
    TarantoolCluster cluster = new TarantoolCluster(options);
    try (InputStream program =
        requireNonNull(TarantoolCluster.class.getResourceAsStream(PROGRAM))) {
      Files.copy(program, cluster.directory.resolve(PROGRAM));
    }
    while (cluster.servers.size() < SERVER_COUNT) {
      cluster.startServer();
    }
    return cluster;
  }

  public static String readVersion() throws IOException {
    return Subprocess.of("tarantool", "--version").run().lines().findFirst().orElseThrow();
  }

  /** Executes {@code requests}, each a list of words, and returns their replies. */
  public List<Value> executeRequests(List<List<String>> requests) throws IOException {
    List<Value> replies = new ArrayList<>();
    try (TarantoolConnection connection = new TarantoolConnection(primaryPort)) {
      for (int start = 0; start < requests.size(); start += MAX_BULK_REQUEST_COUNT) {
        replies.addAll(
            connection.callFunction(
                "execute_requests",
                requests.subList(
                    start, Math.min(requests.size(), start + MAX_BULK_REQUEST_COUNT))));
      }
    }
    return replies;
  }

  public PeerRun runWorkload(
      Workload workload, Function<ConnectionPool, RequestSender> createSender)
      throws IOException, InterruptedException {
    try (ConnectionPool pool = new ConnectionPool(primaryPort, "ignore_requests")) {
      OpenLoopDriver.runDry(workload, createSender.apply(pool));
    }
    try (ConnectionPool pool = new ConnectionPool(primaryPort, "execute_requests")) {
      List<Long> pids = servers.stream().map(Process::pid).toList();
      long initialCpuMs = ProcessTrees.readCpuMs(pids);
      long initialSnapshotCount = countSnapshots();
      Recording recording =
          OpenLoopDriver.run(
              workload, List.of(createSender.apply(pool)), Measurement.createProgressWriter());
      long cpuMs = ProcessTrees.readCpuMs(pids) - initialCpuMs;
      if (countReplicas() != SERVER_COUNT - 1) {
        directory.retainFiles();
        throw new IOException("a Tarantool replica stopped following during the run");
      }
      return new PeerRun(
          recording, new ServerUsage(cpuMs, null, countSnapshots() - initialSnapshotCount));
    }
  }

  @Override
  public void close() throws IOException {
    shutdown.close();
  }

  private void startServer() throws IOException, InterruptedException {
    Path data = Files.createDirectory(directory.resolve("server-" + servers.size()));
    Path log = Path.of(data + ".log");
    Subprocess command = Subprocess.of("tarantool", directory.resolve(PROGRAM));
    command =
        servers.isEmpty()
            ? command.withArguments(primaryPort)
            : command.withArguments(LoopbackPorts.findFreePort(), primaryPort);
    servers.add(
        new ProcessBuilder(command.command())
            .directory(data.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start());
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    while (!isServing()) {
      if (!servers.getLast().isAlive() || Instant.now().isAfter(deadline)) {
        throw new IOException("Tarantool did not start:\n" + Files.readString(log));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private boolean isServing() {
    try {
      return countReplicas() == servers.size() - 1;
    } catch (IOException _) {
      return false; // The primary does not listen yet, or has not defined its functions.
    }
  }

  private int countReplicas() throws IOException {
    try (TarantoolConnection connection = new TarantoolConnection(primaryPort)) {
      return connection
          .callFunction("count_replicas", List.of(List.of()))
          .getFirst()
          .asIntegerValue()
          .asInt();
    }
  }

  private long countSnapshots() throws IOException {
    try (Stream<Path> files = Files.walk(directory.getPath())) {
      return files.filter(file -> file.toString().endsWith(".snap")).count();
    }
  }

  private void stopServers() throws IOException {
    servers.forEach(server -> server.destroyForcibly().onExit().join());
    directory.close();
  }
}
