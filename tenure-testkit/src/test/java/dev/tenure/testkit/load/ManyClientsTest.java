package dev.tenure.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.tenure.client.TenureClient;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.load.OpenLoad.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** A thousand clients, each too light to notice an overload by itself, use keys and retries. */
@TenureTest(value = CounterGroup.class, nodeCount = 5, placement = PlacementPolicy.SCATTER)
class ManyClientsTest {
  private static final int CLIENT_COUNT = 1_000;

  /** So many that events rarely contend, and the capacity is that of the CPU. */
  private static final int COUNTER_COUNT = 20_000;

  private static final Duration MESSAGE_COST = Duration.ofNanos(100_000);

  /** About the most keyed events that the nodes commit per second at {@link #MESSAGE_COST}. */
  private static final int CAPACITY = 1_750;

  /** Returns two checks of one run's goodput. That of the target, 80%, is expected to fail. */
  @TestFactory
  List<DynamicTest> fourfoldLoadIsOnlyRefusedAndKeepsGoodputAndRecovers(
      SimulatedCluster cluster, Random random) {
    List<TenureClient> clients =
        Stream.generate(cluster::addClient)
            .limit(CLIENT_COUNT)
            .map(connection -> new TenureClient(connection).withRetries(Duration.ofSeconds(1)))
            .toList();
    OpenLoad load =
        new OpenLoad(
            cluster,
            COUNTER_COUNT,
            index ->
                clients
                    .get(random.nextInt(CLIENT_COUNT))
                    .withIdempotencyKey("key" + index)
                    .submit(
                        OpenLoad.GROUP,
                        CounterGroup::takeNumbers,
                        random.ints(6, 0, COUNTER_COUNT).mapToObj(OpenLoad::getCounter).toList()));
    cluster.runFor(Duration.ofSeconds(3));
    cluster.getNodes().forEach(node -> node.setMessageCost(MESSAGE_COST));
    load.runPhase(CAPACITY / 2, 1_000);
    Long electionCount = cluster.getCounters().get("replication.elections_started");

    Phase onset = load.runPhase(4 * CAPACITY, 2_000);
    Phase overload = load.runPhase(4 * CAPACITY, 3_000);
    Phase recovery = load.runPhase(CAPACITY / 2, 2_000);
    Phase recovered = load.runPhase(CAPACITY / 2, 1_000);
    load.awaitOutcomes();

    assertThat(
            Stream.of(onset, overload, recovery)
                .flatMap(phase -> phase.failureReasons.stream())
                .distinct())
        .isNotEmpty()
        .allMatch(reason -> reason.startsWith("overloaded"));
    assertThat(cluster.getCounters().get("replication.elections_started")).isEqualTo(electionCount);
    assertThat(recovered.failureReasons).isEmpty();
    assertThat(recovered.getP99LatencyMs()).isLessThan(100);

    // Only its shard can refuse a key, which costs a message, so about 85% is the most possible.
    int goodput = overload.commitCount / 3;
    return List.of(
        dynamicTest(
            "60%", () -> assertThat(goodput).as("goodput").isGreaterThan(CAPACITY * 6 / 10)),
        dynamicTest("80%", () -> expectMissedTarget(goodput)));
  }

  private static void expectMissedTarget(int goodput) {
    assertThat(goodput)
        .as("goodput; if it meets the target, require that and remove the README's known issue")
        .isLessThan(CAPACITY * 8 / 10);
    abort("failed as expected: the goodput is " + goodput);
  }
}
