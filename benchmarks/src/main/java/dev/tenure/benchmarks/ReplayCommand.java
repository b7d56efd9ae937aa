package dev.tenure.benchmarks;

import dev.tenure.benchmarks.fault.FaultKind;
import dev.tenure.benchmarks.fault.PacketFilter;
import dev.tenure.benchmarks.harness.ResultLog;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.registration.Disruption;
import dev.tenure.benchmarks.registration.HotLeaderFault;
import dev.tenure.benchmarks.registration.Pause;
import dev.tenure.benchmarks.registration.PeriodicReports;
import dev.tenure.benchmarks.registration.RegistrationBenchmark;
import dev.tenure.benchmarks.registration.ReplayOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code benchmark replay}. */
@Command(name = "replay", description = "Replay a registration workload on a fresh cluster.")
final class ReplayCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "WORKLOAD_DIRECTORY",
      description = "Has catalog/ and trace.csv or trace.csv.gz.")
  Path workloadDirectory;

  @Mixin SystemOptions system = new SystemOptions();
  @Mixin ReplayOptions replay = new ReplayOptions();
  @Mixin ResultLog results = new ResultLog();

  @Option(
      names = "--pause-node",
      paramLabel = "INDEX",
      description = "Pause this node for 5 s with SIGSTOP.")
  @Nullable Integer pausedNodeIndex;

  @Option(names = "--pause-at", paramLabel = "SECOND", description = "When the pause begins.")
  int pauseSecond = 10;

  @Option(
      names = "--fault",
      paramLabel = "KIND",
      description =
          "Degrade the node that leads the hot department: ${COMPLETION-CANDIDATES}. A network fault needs root and nft.")
  @Nullable FaultKind faultKind;

  @Option(
      names = "--fault-at",
      paramLabel = "SECOND",
      description = "When the fault begins. It lasts until the trace ends.")
  int faultSecond = 10;

  @Option(
      names = "--report-every",
      paramLabel = "SECONDS",
      description = "Send a report over all students at this interval.")
  @Nullable Integer reportIntervalSeconds;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    Disruption disruption =
        pausedNodeIndex == null ? null : new Pause(pausedNodeIndex, pauseSecond);
    if (faultKind != null) {
      if (disruption != null) {
        throw new IllegalArgumentException("give either --fault or --pause-node");
      }
      disruption = new HotLeaderFault(faultKind, faultSecond);
      if (faultKind.dropsPackets()) {
        PacketFilter.requireIsolation();
        system.separatesNodeGroups = true;
      }
    }
    if (reportIntervalSeconds != null) {
      if (disruption != null) {
        throw new IllegalArgumentException("give --report-every without --fault and --pause-node");
      }
      disruption = new PeriodicReports(reportIntervalSeconds);
    }
    results.appendResult(
        system,
        new RegistrationBenchmark(system, replay).runWorkload(workloadDirectory, disruption));
    return results.getExitStatus();
  }
}
