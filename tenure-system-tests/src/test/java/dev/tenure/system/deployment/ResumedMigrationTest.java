package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.execution.Migration;
import dev.tenure.core.execution.Migration.Progress;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.MigrationStep;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.server.data.Migrator;
import dev.tenure.server.topology.ClusterStatus;
import dev.tenure.server.topology.RollingUpgrade;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Repeating a migration's command finishes its pass, and calls no context twice. */
class ResumedMigrationTest {
  private static final int ACCOUNT_COUNT = 12;
  private static final String MEMBERS =
      """
      int feeCount;
      boolean isFrozen;
      public void setFrozen(boolean isFrozen) { this.isFrozen = isFrozen; }
      public int getFeeCount() { return feeCount; }
      public void addFee() { if (isFrozen) throw new IllegalStateException("frozen"); feeCount++; }
      """;

  @TempDir Path directory;

  @Test
  void repetitionThatAnExceptionStopsInItsLastRoundIsResumed() throws IOException {
    CompiledVersion version = compileVersion("Account");
    SimulatedCluster cluster = startCluster(version);
    runMigration(cluster, version, false);
    version.call(cluster, "setFrozen, true");
    assertThatIOException().isThrownBy(() -> runMigration(cluster, version, true));
    version.call(cluster, "setFrozen, false");

    assertThat(runMigration(cluster, version, true)).isTrue();

    assertThat(readFeeCounts(cluster, version)).containsOnly(2);
  }

  @Test
  void repetitionThatIsInterruptedAfterItsLastCallIsResumed() throws IOException {
    CompiledVersion version = compileVersion("Account");
    SimulatedCluster cluster = startCluster(version);
    assertThatThrownBy(() ->
            createMigrator(cluster, version)
                .migrateContexts(
                    true,
                    contextCount -> {
                      if (contextCount == ACCOUNT_COUNT) {
                        throw new CancellationException();
                      }
                    }))
        .isInstanceOf(CancellationException.class);

    runMigration(cluster, version, true);
    assertThat(readFeeCounts(cluster, version)).containsOnly(1);

    runMigration(cluster, version, true);
    assertThat(readFeeCounts(cluster, version)).containsOnly(2);
  }

  @Test
  void passThatFormatEightEndedWithAPendingCallIsResumed() throws IOException {
    CompiledVersion version = compileVersion("Account");
    SimulatedCluster cluster = version.startCluster(1);
    version.call(cluster, "setFrozen, true");
    ClassModel model = loadSchema(version).getClassModel("Account");
    MethodModel method =
        model.getMethods().stream()
            .filter(candidate -> candidate.getName().equals("chargeFee"))
            .findFirst()
            .orElseThrow();
    Migration migration = new Migration(model.getRootId(), model.getId(), method.getId());
    SortedMap<Integer, Message> commands = new TreeMap<>();
    for (int index = 0; index < cluster.getShardLayout().hashShardCount(); index++) {
      int shard = index;
      List<String> ids = shard == 0 ? List.of("a") : List.of();
      Migration.Step step =
          new Migration.Step(migration, Progress.NONE, new Progress(1, null, ids.size()), ids);
      commands.put(shard, writer -> step.writeTo(writer.writeInt(shard)));
    }
    assertThat(new AdminConnection(cluster).runCommand(MigrationStep.COMMAND, commands).values())
        .allMatch(AdminResult::isSuccess);
    version.call(cluster, "setFrozen, false");

    runMigration(cluster, version, true);

    assertThat(version.call(cluster, "getFeeCount")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"Account,Billable", "Billable,Account", "Billable,Chargeable", "Billable,both"})
  void progressSurvivesAMoveOfTheMethod(String firstOwner, String secondOwner) throws IOException {
    CompiledVersion first = compileVersion(firstOwner);
    CompiledVersion second = compileVersion(secondOwner);
    SimulatedCluster cluster = startCluster(first);
    first.call(cluster, "setFrozen, true");
    assertThatIOException().isThrownBy(() -> runMigration(cluster, first, false));
    first.call(cluster, "setFrozen, false");

    second.deploy(cluster);
    assertThat(runMigration(cluster, second, false)).isTrue();
    assertThat(readFeeCounts(cluster, second)).containsOnly(1);

    assertThat(runMigration(cluster, second, true)).isTrue();
    first.deploy(cluster);
    assertThat(runMigration(cluster, first, false)).isFalse();
    assertThat(readFeeCounts(cluster, first)).containsOnly(2);
  }

  @Test
  void migrationIsRefusedWhileAMemberMayHaveThePreviousBuild() {
    CompiledVersion version = compileVersion("Account");
    ClusterMap map =
        SimulatedCluster.builder(() -> ApplicationJars.createRunner(version.getBundle()))
            .configureNodes(config -> config.setFoundingVersion(8))
            .start()
            .awaitLeader(0)
            .getNode()
            .getMap();

    RollingUpgrade.requireMigrationSupport(createStatus(map, 9, 9, 9));
    RollingUpgrade.requireMigrationSupport(createStatus(map.withActiveVersion(9), 9, 9));
    assertThatThrownBy(() -> RollingUpgrade.requireMigrationSupport(createStatus(map, 9, 9, 8)))
        .hasMessageContainingAll("no call was made", "has a build of version 8");
    assertThatThrownBy(() -> RollingUpgrade.requireMigrationSupport(createStatus(map, 9, 9)))
        .hasMessageContainingAll("no call was made", "does not answer");
  }

  /** A node of version 8 finds no progress under the id of a method that has moved. */
  @Test
  void migrationStopsIfAShardLosesItsProgress() {
    CompiledVersion version = compileVersion("Account");
    SimulatedCluster cluster = startCluster(version);
    AtomicBoolean isRolledBack = new AtomicBoolean();
    AdminConnection connection =
        new AdminConnection(cluster) {
          @Override
          public SortedMap<Integer, AdminResult> runCommand(
              String name, SortedMap<Integer, Message> commands) {
            SortedMap<Integer, AdminResult> results = super.runCommand(name, commands);
            if (isRolledBack.getAndSet(false)) {
              results.replaceAll((_, _) ->
                  AdminResult.ofSuccess(new MigrationStep.Result(Progress.NONE, null).encode()));
            }
            return results;
          }
        };
    Migrator migrator =
        new Migrator(
            connection,
            cluster.getClients().getLast(),
            loadSchema(version),
            "Account.chargeFee",
            1);
    AtomicInteger roundCount = new AtomicInteger();

    assertThatIOException()
        .isThrownBy(() ->
            migrator.migrateContexts(
                false, _ -> isRolledBack.set(roundCount.getAndIncrement() == 0)))
        .withMessageContaining("less progress than before");
  }

  /** Only the first members answer, one for each of {@code supportedVersions}. */
  private static ClusterStatus createStatus(ClusterMap map, long... supportedVersions) {
    Map<Address, NodeStatus> nodes = new TreeMap<>();
    for (long supportedVersion : supportedVersions) {
      NodeStatus node = NodeStatus.ofProblem(map.getProcesses().get(nodes.size()), "");
      node.gauges().put("upgrade.supported_version", supportedVersion);
      nodes.put(node.address(), node);
    }
    return new ClusterStatus(map, nodes, Map.of());
  }

  @Test
  void classThatIsDroppedAndAddedAgainHasNoProgress() throws IOException {
    CompiledVersion first =
        new CompiledVersion(
            directory,
            "",
            "",
            "@Context class Card { @Id final String id; Card(String id) { this.id = id; } public void chargeFee() {} }");
    SimulatedCluster cluster = first.startCluster(1);
    assertThat(createMigrator(cluster, first, "Card").migrateContexts(false, _ -> {})).isTrue();
    new CompiledVersion(directory, "", "", "").deploy(cluster, "Card");
    first.deploy(cluster);

    assertThat(createMigrator(cluster, first, "Card").migrateContexts(false, _ -> {})).isTrue();
  }

  /** {@code owner} declares {@code chargeFee}: the class, an interface, or both. */
  private CompiledVersion compileVersion(String owner) {
    String method = "void chargeFee() { addFee(); }";
    String interfaceName = owner.equals("both") ? "Billable" : owner;
    String members = MEMBERS + (owner.matches("Account|both") ? "public " + method : "");
    return owner.equals("Account")
        ? new CompiledVersion(directory, "", members, "")
        : new CompiledVersion(
            directory,
            "implements " + interfaceName,
            members,
            "interface %s { void addFee(); default %s }".formatted(interfaceName, method));
  }

  private static SimulatedCluster startCluster(CompiledVersion version) {
    SimulatedCluster cluster = version.startCluster(1);
    version.evaluate(
        cluster,
        "java.util.stream.IntStream.range(1, %d).mapToObj(index -> client.create(Account::new, \"a\" + index)).toList()"
            .formatted(ACCOUNT_COUNT));
    return cluster;
  }

  private static List<Object> readFeeCounts(SimulatedCluster cluster, CompiledVersion version) {
    List<Object> counts =
        List.copyOf(
            (List<?>)
                version.evaluate(
                    cluster,
                    "client.listContexts(Account.class).toList().stream().map(ref -> client.call(ref, Account::getFeeCount)).toList()"));
    assertThat(counts).hasSize(ACCOUNT_COUNT);
    return counts;
  }

  private static boolean runMigration(
      SimulatedCluster cluster, CompiledVersion version, boolean isRepeated) throws IOException {
    return createMigrator(cluster, version).migrateContexts(isRepeated, _ -> {});
  }

  private static Migrator createMigrator(SimulatedCluster cluster, CompiledVersion version) {
    return createMigrator(cluster, version, "Account");
  }

  private static Migrator createMigrator(
      SimulatedCluster cluster, CompiledVersion version, String className) {
    return new Migrator(
        new AdminConnection(cluster),
        cluster.getClients().getLast(),
        loadSchema(version),
        className + ".chargeFee",
        16);
  }

  private static Schema loadSchema(CompiledVersion version) {
    return ApplicationJars.createRunner(version.getBundle()).getApplication().code().getSchema();
  }
}
