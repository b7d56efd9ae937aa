package dev.tenure.benchmarks.scenario;

import static java.util.Objects.requireNonNull;

import dev.tenure.benchmarks.harness.LoadOptions;
import dev.tenure.benchmarks.harness.Measurement;
import dev.tenure.benchmarks.harness.PeerRun;
import dev.tenure.benchmarks.harness.Result;
import dev.tenure.benchmarks.harness.ResultLog;
import dev.tenure.benchmarks.harness.ServerUsage;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.harness.TenureCluster;
import dev.tenure.benchmarks.harness.Verdict;
import dev.tenure.benchmarks.postgres.PostgresCluster;
import dev.tenure.benchmarks.postgres.SqlSession;
import dev.tenure.client.TenureClient;
import dev.tenure.load.ClusterLoad;
import dev.tenure.load.OpenLoopDriver;
import dev.tenure.load.Recording;
import dev.tenure.load.Summary;
import dev.tenure.load.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;

/** Loads, measures and checks scenarios one after another on one fresh cluster. */
public final class ScenarioRunner {
  private static final Duration RESOLVE_TIMEOUT = Duration.ofMinutes(2);

  private interface Check {
    void checkHistory(History history) throws SQLException;
  }

  private record Schedule(Scenario scenario, long[] arrivalsUs) implements Workload {
    @Override
    public int getRequestCount() {
      return arrivalsUs.length;
    }

    @Override
    public long getScheduledUs(int index) {
      return arrivalsUs[index];
    }

    @Override
    public String getOperationName(int index) {
      return scenario.getOperationName(index);
    }
  }

  private final SystemOptions system;
  private final LoadOptions load;
  private final ResultLog results;
  private final PrintWriter progress = Measurement.createProgressWriter();

  public ScenarioRunner(SystemOptions system, LoadOptions load, ResultLog results) {
    this.system = system;
    this.load = load;
    this.results = results;
  }

  /** Runs the scenarios in order. On PostgreSQL, each must be a {@link SqlScenario}. */
  public void runScenarios(Map<String, Scenario> scenariosByName)
      throws IOException, InterruptedException, SQLException {
    if (system.usesTarantool) {
      throw new IllegalArgumentException("--tarantool runs only registration workloads");
    }
    if (system.isTenure()) {
      try (TenureCluster cluster = TenureCluster.start(system, SystemOptions.getOwnJar())) {
        for (Map.Entry<String, Scenario> entry : scenariosByName.entrySet()) {
          runOnTenure(cluster, entry.getKey(), entry.getValue());
        }
      }
    } else {
      try (PostgresCluster cluster = PostgresCluster.start(system)) {
        for (Map.Entry<String, Scenario> entry : scenariosByName.entrySet()) {
          runOnPostgres(cluster, entry.getKey(), (SqlScenario) entry.getValue());
        }
      }
    }
  }

  private void runOnTenure(TenureCluster cluster, String name, Scenario scenario)
      throws IOException, InterruptedException, SQLException {
    Schedule schedule = createSchedule(scenario);
    Path descriptor = cluster.getDescriptorFile();
    try (TenureClient client = TenureClient.connect(descriptor);
        ClusterLoad clients =
            ClusterLoad.connect(descriptor, OpenLoopDriver.computeSenderCount(schedule))) {
      long startNs = System.nanoTime();
      scenario.loadData(client);
      progress.printf("Loaded %s in %.1f s.%n", name, (System.nanoTime() - startNs) / 1e9);
      Map<String, Long> initialCounters = cluster.fetchCounters();
      Recording recording = clients.run(schedule, scenario::submitEvent, RESOLVE_TIMEOUT, progress);
      Map<String, Long> changes = cluster.fetchChanges(initialCounters);
      Summary summary = Summary.of(recording);
      summary.printTo(progress);
      Measurement measurement =
          new Measurement(
              name, summary, ServerUsage.ofCounters(changes), cluster.describeUsage(changes));
      Verdict verdict =
          runCheck(history -> scenario.checkResults(client, history), schedule, recording);
      results.appendResult(system, new Result(measurement, verdict));
    }
  }

  private void runOnPostgres(PostgresCluster cluster, String name, SqlScenario scenario)
      throws IOException, InterruptedException, SQLException {
    Schedule schedule = createSchedule(scenario);
    try (SqlSession session = cluster.openSession()) {
      scenario.loadTables(session);
      PeerRun run = cluster.runWorkload(schedule, scenario::createCall);
      Measurement measurement = run.toMeasurement(name, cluster.describeServers());
      Verdict verdict =
          runCheck(history -> scenario.checkTables(session, history), schedule, run.recording());
      results.appendResult(system, new Result(measurement, verdict));
    }
  }

  private Schedule createSchedule(Scenario scenario) {
    return new Schedule(scenario, load.sampleArrivalsUs(new SplittableRandom(load.seed)));
  }

  private static Verdict runCheck(Check check, Schedule schedule, Recording recording)
      throws SQLException {
    try {
      History history = History.of(recording, schedule.getRequestCount());
      check.checkHistory(history);
      return new Verdict(
          true,
          "checked %,d commits and %,d rejections"
              .formatted(history.commits().size(), history.rejections().size()));
    } catch (ViolationException e) {
      return new Verdict(false, requireNonNull(e.getMessage()));
    }
  }
}
