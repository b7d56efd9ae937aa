package dev.tenure.testkit;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.OwnershipException;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Address;
import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.history.Violation;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.state.ShardImage;
import dev.tenure.testkit.workload.graph.Vertex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatedClusterTest {
  private static final ApplicationCode GRAPH = ApplicationLoader.loadClasses(Vertex.class);

  /** Makes a vertex with at most two members select itself. */
  private static final int SELF = 5;

  private SimulatedCluster cluster;
  private TenureClient client;
  private final List<Ref<Vertex>> vertices = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void oneOfTwoEdgesThatTogetherCloseACycleIsRejected(long seed) {
    startCluster(seed, () -> new ApplicationRunner(GRAPH));
    List<Outcome<String>> outcomes = raceToCloseCycle();

    assertThat(outcomes).filteredOn(Outcome.Committed.class::isInstance).hasSize(1);
    assertThatThrownBy(() -> outcomes.forEach(Outcome::getOrThrow))
        .isInstanceOf(OwnershipException.class)
        .hasMessageContainingAll(vertices.stream().map(Ref::getId).toArray(String[]::new));
    cluster.checkInvariants();
  }

  @Test
  void detectsCycleWhenLevelsAreNotValidated() {
    startCluster(1, () -> PlantedBug.skipValidation(GRAPH));
    raceToCloseCycle();
    assertViolation("acyclicity");
  }

  @Test
  void detectsLevelThatWasNotRaised() {
    startCluster(
        1,
        () ->
            PlantedBug.loseEffects(
                GRAPH,
                (context, claim) ->
                    !context.isSystem()
                        && Arrays.equals(claim.key(), UnitKeys.HEADER)
                        && claim.guard() instanceof Guard.Exact));
    addEdge(0, 1);
    assertViolation("levels");
  }

  @Test
  void detectsEdgeThatTheMemberDoesNotRecord() {
    startCluster(
        1,
        () ->
            PlantedBug.loseEffects(
                GRAPH, (_, claim) -> UnitKeys.hasPrefix(claim.key(), UnitKeys.OWNERS)));
    addEdge(0, 1);
    assertViolation("ownership edges");
  }

  @Test
  void detectsStaleDominator() {
    startCluster(
        1,
        () ->
            PlantedBug.loseEffects(
                GRAPH, (_, claim) -> UnitKeys.hasPrefix(claim.key(), UnitKeys.DOMINANCE)));
    addEdge(0, 2);
    addEdge(1, 2);
    assertViolation("dominators");
  }

  @Test
  void detectsUnitsWithoutDirectoryEntry() {
    startCluster(
        1,
        () ->
            PlantedBug.loseEffects(
                GRAPH, (_, claim) -> Arrays.equals(claim.key(), UnitKeys.HEADER)));
    assertViolation("directory");
  }

  @Test
  void detectsDecisionThatIsNeverApplied() {
    startCluster(1, () -> new ApplicationRunner(GRAPH));
    PacketFilter commits =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.findShardMessage() instanceof ShardMessage.Commit);
    addEdge(0, 1);
    assertViolation("progress");

    commits.releasePackets();
    cluster.checkInvariants();
  }

  @Test
  void detectsReplicasThatDiffer() {
    Map<Address, ShardImage> replicas = new TreeMap<>();
    for (int port = 1; port <= 3; port++) {
      Unit unit = new Unit(UnitKeys.FIELDS, CounterCodec.encode(port / 3));
      replicas.put(
          new Address("node", port),
          new ShardImage(Map.of(new ContextKey(1000, "a"), List.of(unit))));
    }
    assertThatThrownBy(() -> ShardImage.requireEqualReplicas(0, replicas))
        .hasMessageContaining("differs between node:1 and node:3");
  }

  /** Starts a cluster with four vertices, each on its own shard. */
  private void startCluster(long seed, Supplier<EventRunner> runnerFactory) {
    cluster =
        SimulatedCluster.builder(runnerFactory)
            .setSeed(seed)
            .setNodeCount(4)
            .configureNodes(config -> config.setShardCount(4))
            .start();
    client = cluster.getClient();
    for (int number = 0; vertices.size() < 4; number++) {
      if (cluster.findHomeShard(Ref.of(Vertex.class, "v" + number)) == vertices.size()) {
        vertices.add(client.create(Vertex::new, "v" + number, number));
      }
    }
  }

  /**
   * With B owning C and D owning A, has A to B and C to D both planned before either is prepared.
   */
  private List<Outcome<String>> raceToCloseCycle() {
    addEdge(1, 2);
    addEdge(3, 0);
    PacketFilter prepares =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.findShardMessage() instanceof ShardMessage.Prepare);
    List<CompletableFuture<Outcome<String>>> futures = List.of(submitEdge(0, 1), submitEdge(2, 3));
    cluster.runUntil(
        () -> prepares.getPackets().stream().map(Packet::sender).distinct().count() == 2,
        "both events have planned");
    prepares.releasePackets();
    return futures.stream().map(cluster::await).toList();
  }

  private void addEdge(int owner, int member) {
    cluster.await(submitEdge(owner, member)).getOrThrow();
    cluster.runFor(Duration.ofSeconds(1));
  }

  private CompletableFuture<Outcome<String>> submitEdge(int owner, int member) {
    return client.submit(
        vertices.get(owner), Vertex::addEdge, asContext(vertices.get(member)), SELF);
  }

  private void assertViolation(String property) {
    assertThatThrownBy(cluster::checkInvariants)
        .isInstanceOf(Violation.class)
        .hasMessageStartingWith(property);
  }
}
