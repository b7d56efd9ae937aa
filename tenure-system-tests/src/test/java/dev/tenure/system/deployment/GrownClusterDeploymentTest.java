package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.cache.NodeState;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.deployment.ApplicationKeys;
import dev.tenure.core.deployment.ApplicationVersion;
import dev.tenure.core.deployment.Deployer;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.execution.TokenEdit;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.core.request.Caller;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrownClusterDeploymentTest {
  private static final int GROWN_SHARD_COUNT = 12;
  private static final String MEMBERS =
      """
      public void fill() { for (int index = 0; index < 50; index++) { new Account("b" + index); } }
      public int getVersion() { return %d; }
      """;

  private static CompiledVersion first;
  private static CompiledVersion second;

  @BeforeAll
  static void compileVersions(@TempDir Path directory) {
    first = new CompiledVersion(directory, "", MEMBERS.formatted(1) + "int count = 1;", "");
    second = new CompiledVersion(directory, "", MEMBERS.formatted(2), "");
  }

  @Test
  void addedShardsRunTheDeployedVersionWithItsHistory() {
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");
    second.deploy(cluster, "Account.count");

    addShards(cluster);
    awaitOpening(cluster);

    assertThat(listVersionNumbers(cluster)).containsOnly(2);
    assertThat(
            second.evaluate(
                cluster,
                "client.listContexts(Account.class).mapToInt(ref -> client.call(ref, Account::getVersion)).sum()"))
        .isEqualTo(2 * 51);
  }

  @Test
  void addedShardsHaveTheTokensBeforeTheyOpen() {
    SimulatedCluster cluster = first.startCluster(1);
    Caller caller = Caller.createNamed("portal", 1, List.of(), false);
    SimulatedNode primary = cluster.awaitLeader(0);
    byte[] edit = SystemEvents.encodeTokenEdit(new TokenEdit(List.of(caller), List.of()));
    primary.execute(() -> primary.getNode().getShardHost().submitSystemEvent(0, edit, _ -> {}));
    cluster.runFor(Duration.ofSeconds(1));

    addShards(cluster);
    cluster.runUntil(
        () -> cluster.getShardLayout().openShardCount() == GROWN_SHARD_COUNT,
        "the shards are open");

    assertThat(IntStream.range(0, GROWN_SHARD_COUNT))
        .allMatch(shard -> getStore(cluster, shard).getAllUnits(SystemContexts.TOKENS).size() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 700, 1_200, 1_700, 2_500})
  void deploymentDuringGrowthReachesEveryShardOrNone(int delayMs) {
    SimulatedCluster cluster = first.startCluster(delayMs);
    first.call(cluster, "fill");
    addShards(cluster);
    cluster.runFor(Duration.ofMillis(delayMs));

    String failure = second.tryDeploy(cluster, "Account.count");
    awaitOpening(cluster);

    assertThat(listVersionNumbers(cluster)).containsOnly(failure.isEmpty() ? 2 : 1);
    second.deploy(cluster, "Account.count");
    cluster.checkInvariants();
    assertThat(listVersionNumbers(cluster)).containsOnly(2);
  }

  /** It would leave the added shards on the old version. */
  @Test
  void switchOnANodeThatLacksTheAddedShardsIsRejected() {
    SimulatedCluster cluster = first.startCluster(1);
    ShardLayout staleLayout = cluster.getShardLayout();
    addShards(cluster);
    awaitOpening(cluster);
    byte[] payload = stageAndCaptureSwitch(cluster, staleLayout);
    NodeState staleNode = new NodeState(staleLayout.hashShardCount(), false, 1 << 20);
    IntStream.range(0, staleLayout.shardCount())
        .forEach(shard -> staleNode.setLedStore(shard, getStore(cluster, shard)));

    RunResult result =
        ApplicationJars.createRunner(first.getBundle())
            .runEvent(
                new EventInput(EventInput.Origin.SYSTEM, payload, 0, 0, 1 << 20, false),
                new PlanningView(staleNode, 0));

    assertThat(new String(((RunResult.Planned) result).result(), StandardCharsets.UTF_8))
        .contains("the cluster is adding shards");
  }

  /** The switch is the command that follows one staging for each shard. */
  private static byte[] stageAndCaptureSwitch(SimulatedCluster cluster, ShardLayout layout) {
    Deployer.CommandSender sender = ApplicationJars.createCommandSender(cluster);
    List<byte[]> commands = new ArrayList<>();
    var _ =
        new Deployer(
                (shard, command, arguments) -> {
                  commands.add(arguments.encode());
                  return commands.size() <= layout.shardCount()
                      ? sender.sendToLeader(shard, command, arguments)
                      : new CompletableFuture<AdminResult>();
                },
                layout)
            .deployBundle(second.getBundle(), List.of("Account.count"));
    cluster.runUntil(() -> commands.size() > layout.shardCount(), "the bundle is staged");
    ByteReader arguments = new ByteReader(commands.getLast());
    arguments.readInt();
    return arguments.readBytes();
  }

  private static void addShards(SimulatedCluster cluster) {
    cluster.await(
        ApplicationJars.createCommandSender(cluster)
            .sendToLeader(
                ClusterMap.METADATA_SHARD,
                MapEditRequest.COMMAND,
                new MapEditRequest.AddShards(GROWN_SHARD_COUNT)));
  }

  private static void awaitOpening(SimulatedCluster cluster) {
    cluster.runUntil(
        () -> cluster.getShardLayout().openShardCount() == GROWN_SHARD_COUNT,
        "the shards are open");
    cluster.checkInvariants();
  }

  /** Also requires the units that each shard's version names, apart from the descriptor. */
  private static List<Integer> listVersionNumbers(SimulatedCluster cluster) {
    List<Integer> numbers = new ArrayList<>();
    for (int shard = 0; shard < GROWN_SHARD_COUNT; shard++) {
      UnitStore store = getStore(cluster, shard);
      byte[] version = store.getValue(SystemContexts.APPLICATION, ApplicationKeys.VERSION);
      assertThat(ApplicationKeys.listVersionKeys(version))
          .filteredOn(key -> !Arrays.equals(key, ApplicationKeys.DESCRIPTOR))
          .allMatch(key -> store.getValue(SystemContexts.APPLICATION, key) != null);
      numbers.add(ApplicationVersion.decode(version).number());
    }
    return numbers;
  }

  private static UnitStore getStore(SimulatedCluster cluster, int shard) {
    return cluster.awaitLeader(shard).getNode().getShardHost().getStore(shard);
  }
}
