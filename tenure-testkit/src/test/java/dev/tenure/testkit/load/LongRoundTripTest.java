package dev.tenure.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.load.CounterGroup.Counter;
import dev.tenure.testkit.load.OpenLoad.Phase;
import dev.tenure.testkit.simulation.NetworkConditions;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The loops are idle, so a round trip of 75 ms must not limit the rate. */
@TenureTest(
    value = CounterGroup.class,
    nodeCount = 5,
    placement = PlacementPolicy.SCATTER,
    disabledFeatures = "shares")
class LongRoundTripTest {
  private static final int RATE = 8_000;

  private SimulatedCluster cluster;
  private Random random;

  @BeforeEach
  void setFields(SimulatedCluster cluster, Random random) {
    this.cluster = cluster;
    this.random = random;
  }

  @Test
  void preparesForOneShardAreNotRefused() {
    assertNothingRefused(
        new OpenLoad(
            cluster,
            _ ->
                cluster
                    .getClient()
                    .submit(
                        OpenLoad.GROUP,
                        CounterGroup::incrementBoth,
                        drawCounter(),
                        OpenLoad.getCounter(0))));
  }

  @Test
  void eventsForOneContendedUnitAreNotRefused() {
    assertNothingRefused(
        new OpenLoad(
            cluster,
            _ ->
                cluster
                    .getClient()
                    .submit(
                        OpenLoad.GROUP,
                        CounterGroup::takeNumbers,
                        List.of(OpenLoad.getCounter(0)))));
  }

  private Counter drawCounter() {
    return OpenLoad.getCounter(random.nextInt(1, OpenLoad.COUNTER_COUNT));
  }

  private void assertNothingRefused(OpenLoad load) {
    cluster.runFor(Duration.ofSeconds(3));
    cluster
        .getNetwork()
        .setConditions(new NetworkConditions(Duration.ofMillis(50), 0, 0, 0, Duration.ZERO));
    load.runPhase(RATE / 20, 1_500);
    Phase peak = load.runPhase(RATE, 3_500);
    load.awaitOutcomes();

    assertThat(peak.failureReasons.stream().distinct()).isEmpty();
  }
}
