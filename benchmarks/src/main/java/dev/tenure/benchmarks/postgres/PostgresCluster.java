package dev.tenure.benchmarks.postgres;

import static java.util.Objects.requireNonNull;

import dev.tenure.benchmarks.harness.LoopbackPorts;
import dev.tenure.benchmarks.harness.Measurement;
import dev.tenure.benchmarks.harness.PeerRun;
import dev.tenure.benchmarks.harness.PostgresVariant;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * A fresh PostgreSQL primary with two streaming standbys, on loopback ports and with a random
 * password. PostgreSQL refuses to run as root, so under root the servers run as {@code nobody}.
 */
public final class PostgresCluster implements Closeable {
  private static final String UNPRIVILEGED_USER = "nobody";
  private static final String ROLE = "benchmark";
  private static final String HOST = "127.0.0.1";
  private static final int SPARE_CONNECTION_COUNT = 20;

  private final SystemOptions options;
  private final PostgresVariant variant;
  private final Path binaries;
  private final TemporaryDirectory directory;
  private final ShutdownAction shutdown;
  private final boolean isRoot = "root".equals(System.getProperty("user.name"));
  private final String password = UUID.randomUUID().toString();
  private final List<Path> runningServers = new ArrayList<>();
  private int primaryPort;

  private PostgresCluster(SystemOptions options) throws IOException {
    this.options = options;
    variant = requireNonNull(options.postgresVariant);
    binaries =
        options.postgresBinaries == null
            ? Path.of(Subprocess.of("pg_config", "--bindir").run())
            : options.postgresBinaries.toAbsolutePath();
    if (!Files.isExecutable(binaries.resolve("initdb"))) {
      throw new IllegalArgumentException(
          binaries + " has no initdb; install the PostgreSQL server and set --postgres-bin");
    }
    if (options.connectionCount < 1) {
      throw new IllegalArgumentException(
          "--connections must be positive, got " + options.connectionCount);
    }
    directory = options.createTemporaryDirectory();
    shutdown = new ShutdownAction(this::stopServers);
  }

  /** Starts the servers. If that fails, those that have started stop when the JVM exits. */
  public static PostgresCluster start(SystemOptions options) throws IOException {
    PostgresCluster cluster = new PostgresCluster(options);
    cluster.startPrimary();
    cluster.startStandby("standby-1");
    cluster.startStandby("standby-2");
    return cluster;
  }

  /** Opens a session for loading or checking data, with {@code benchmark.stripes} set. */
  public SqlSession openSession() throws SQLException {
    SqlSession session =
        new SqlSession(
            DriverManager.getConnection(
                "jdbc:postgresql://" + HOST + ":" + primaryPort + "/postgres?prepareThreshold=1",
                ROLE,
                password));
    session.execute("SET benchmark.stripes = " + variant.getStripeCount());
    return session;
  }

  /** Vacuums and checkpoints the loaded data, waits for a standby, and runs {@code workload}. */
  public PeerRun runWorkload(Workload workload, IntFunction<SqlCall> calls)
      throws IOException, SQLException, InterruptedException {
    try (SqlSession session = openSession()) {
      session.execute("VACUUM (FREEZE, ANALYZE)");
      session.execute("CHECKPOINT");
      session.execute("SET synchronous_commit = remote_apply");
      session.flushLog();
    }
    try (SessionPool pool = SessionPool.open(this, variant, options.connectionCount)) {
      OpenLoopDriver.runDry(workload, index -> pool.submitCall(calls.apply(index).toDryRunCall()));
      RequestSender sender = index -> pool.submitCall(calls.apply(index));
      List<Long> pids = readProcessIds();
      long initialCpuMs = ProcessTrees.readCpuMs(pids);
      long initialCheckpointCount = countCheckpoints();
      Recording recording =
          OpenLoopDriver.run(
              new SqlWorkload(workload), List.of(sender), Measurement.createProgressWriter());
      long cpuMs = ProcessTrees.readCpuMs(pids) - initialCpuMs;
      return new PeerRun(
          recording, new ServerUsage(cpuMs, null, countCheckpoints() - initialCheckpointCount));
    }
  }

  /** Returns the server's version, and how many standbys take part in the commit quorum. */
  public Map<String, Object> describeServers() throws SQLException {
    try (SqlSession session = openSession()) {
      return session
          .queryRows(
              "SELECT current_setting('server_version'), count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'",
              row ->
                  Map.<String, Object>of(
                      "version",
                      row.getString(1),
                      "quorum_standbys",
                      row.getInt(2),
                      "connections",
                      options.connectionCount))
          .getFirst();
    }
  }

  @Override
  public void close() throws IOException {
    shutdown.close();
  }

  private List<Long> readProcessIds() throws IOException {
    List<Long> pids = new ArrayList<>();
    for (Path data : runningServers) {
      pids.add(Long.valueOf(Files.readAllLines(data.resolve("postmaster.pid")).getFirst()));
    }
    return pids;
  }

  /** Counts in the primary's log, because the view with this count differs between versions. */
  private long countCheckpoints() throws IOException {
    try (Stream<String> lines = Files.lines(directory.resolve("primary.log"))) {
      return lines.filter(line -> line.contains("checkpoint starting")).count();
    }
  }

  private void startPrimary() throws IOException {
    Path passwordFile = Files.writeString(directory.resolve("password"), password);
    Files.writeString(directory.resolve("pgpass"), "*:*:*:*:" + password);
    Files.setPosixFilePermissions(
        directory.resolve("pgpass"), Set.of(PosixFilePermission.OWNER_READ));
    if (isRoot) {
      Subprocess.of("chown", "-R", UNPRIVILEGED_USER, directory.getPath()).run();
    }
    Path data = directory.resolve("primary");
    createCommand("initdb", data)
        .withArguments("--username", ROLE, "--pwfile", passwordFile, "--auth=scram-sha-256")
        .withArguments("--locale=C", "--encoding=UTF8")
        .run();
    List<String> settings = new ArrayList<>();
    settings.add(SqlSession.readResource(PostgresCluster.class, "postgresql.conf"));
    settings.add("max_connections = " + (options.connectionCount + SPARE_CONNECTION_COUNT));
    settings.addAll(options.postgresSettings);
    Files.write(data.resolve("postgresql.conf"), settings, StandardOpenOption.APPEND);
    primaryPort = startServer(data);
  }

  private void startStandby(String name) throws IOException {
    Path data = directory.resolve(name);
    createCommand("pg_basebackup", data)
        .withArguments("--host", HOST, "--port", primaryPort, "--username", ROLE)
        .withArguments("--write-recovery-conf", "--checkpoint=fast", "--no-password")
        .run();
    startServer(data);
  }

  /** Returns the port on which the server listens. */
  private int startServer(Path data) throws IOException {
    int port = LoopbackPorts.findFreePort();
    Path log = Path.of(data + ".log");
    try {
      createCommand("pg_ctl", data).withArguments("--log", log, "-o", "-p " + port, "start").run();
    } catch (IOException e) {
      throw new IOException("PostgreSQL did not start:\n" + Files.readString(log), e);
    }
    runningServers.add(data);
    return port;
  }

  private Subprocess createCommand(String program, Path data) {
    Subprocess prefix =
        isRoot ? Subprocess.of("runuser", "-u", UNPRIVILEGED_USER, "--") : Subprocess.of();
    return prefix
        .withArguments(
            "env", "--chdir", directory.getPath(), "PGPASSFILE=" + directory.resolve("pgpass"))
        .withArguments(binaries.resolve(program), "--pgdata", data);
  }

  private void stopServers() throws IOException {
    for (Path data : runningServers.reversed()) {
      // A server that has crashed must not prevent the others from being stopped.
      createCommand("pg_ctl", data)
          .withArguments("--mode=immediate", "--silent", "stop")
          .runForStatus(System.err::println);
    }
    directory.close();
  }
}
