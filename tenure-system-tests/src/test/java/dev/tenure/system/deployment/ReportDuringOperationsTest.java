package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Outcome;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.system.backup.SimulatedBackups;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Backups and a deployment, while reports on snapshots and transfers overlap without a gap. */
class ReportDuringOperationsTest {
  private static final String MEMBERS =
      """
      final List<Cell> cells = new ArrayList<>();
      public void addCells(int count) {
        for (int index = 0; index < count; index++) cells.add(new Cell("cell" + index));
      }
      public void transferUnit() {
        cells.get(Tenure.getRandom().nextInt(cells.size())).value--;
        cells.get(Tenure.getRandom().nextInt(cells.size())).value++;
      }
      public String createReport() {
        long sum = 0;
        for (Cell cell : cells) sum += cell.value;
        return "version %d, sum " + sum;
      }
      """;

  private static final String CELL =
      "@Context class Cell { @Id final String id; long value; Cell(String id) { this.id = id; } }";

  private final List<Object> earlyReports = new ArrayList<>();
  private final List<Object> lateReports = new ArrayList<>();
  private boolean isDeployed;

  @ParameterizedTest
  @EnumSource(PlacementPolicy.class)
  void everyReportIsConsistentAndUsesTheDeployedVersion(
      PlacementPolicy placement, @TempDir Path directory) throws IOException {
    CompiledVersion first = new CompiledVersion(directory, "", MEMBERS.formatted(1), CELL);
    CompiledVersion second = new CompiledVersion(directory, "", MEMBERS.formatted(2), CELL);
    SimulatedCluster cluster = first.startCluster(1, placement);
    first.call(cluster, "addCells, 200");
    cluster.getNodes().forEach(node -> node.setWorkerDuration(Duration.ofMillis(10)));
    for (int senderIndex = 0; senderIndex < 4; senderIndex++) {
      repeatCall(cluster, first, "transferUnit");
      repeatCall(cluster, first, "createReport");
      cluster.runFor(Duration.ofMillis(5));
    }

    assertThat(SimulatedBackups.takeBackup(cluster, new AdminConnection(cluster))).isNotEmpty();
    second.deploy(cluster);
    isDeployed = true;
    assertThat(SimulatedBackups.takeBackup(cluster, new AdminConnection(cluster))).isNotEmpty();
    cluster.runUntil(() -> lateReports.size() >= 50, "reports continue");

    assertThat(earlyReports).isSubsetOf("version 1, sum 0", "version 2, sum 0").isNotEmpty();
    assertThat(lateReports).containsOnly("version 2, sum 0");
    assertThat(cluster.getCounters().get("read.snapshot_results"))
        .isGreaterThanOrEqualTo(earlyReports.size() + lateReports.size());
  }

  /** Calls {@code method} again whenever a call has committed, and throws if one does not. */
  private void repeatCall(SimulatedCluster cluster, CompiledVersion version, String method) {
    List<Object> reports = isDeployed ? lateReports : earlyReports;
    Consumer<Object> onOutcome =
        outcome ->
            cluster
                .getSimulation()
                .schedule(
                    0,
                    () -> {
                      if (((Outcome<?>) outcome).getOrThrow() instanceof String report) {
                        reports.add(report);
                      }
                      repeatCall(cluster, version, method);
                    });
    String call = "client.submit(Ref.of(Account.class, \"a\"), Account::" + method + ")";
    var _ = ((CompletableFuture<?>) version.evaluate(cluster, call)).thenAccept(onOutcome);
  }
}
