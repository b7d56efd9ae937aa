package dev.tenure.system.issues;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** The first seconds in which requests arrive faster than the nodes' CPU can serve them. */
class OverloadOnsetTest {
  @Context
  public static class Tallies {
    @Context
    public static class Tally {
      @Id final String id;
      long count;

      Tally(String id) {
        this.id = id;
      }
    }

    @Id final String id;
    private final List<Tally> tallies = new ArrayList<>();

    public Tallies(String id, int tallyCount) {
      this.id = id;
      for (int index = 0; index < tallyCount; index++) {
        tallies.add(new Tally("t" + index));
      }
    }

    public void incrementBoth(Tally first, Tally second) {
      first.count++;
      second.count++;
    }
  }

  private static final Ref<Tallies> TALLIES = Ref.of(Tallies.class, "tallies");
  private static final int TALLY_COUNT = 500;
  private static final Duration MESSAGE_COST = Duration.ofNanos(100_000);

  private final Random random = new Random(1);
  private final List<CompletableFuture<Outcome<Void>>> outcomes = new ArrayList<>();
  private SimulatedCluster cluster;

  /** The load is four fifths of the capacity. Only some seeds get refusals. */
  @Test
  @ExpectedFailure(message = "refusals after the slow second")
  void oneSecondAtAQuarterOfTheSpeedGetsNothingRefused() {
    int rate = 3_500;
    for (int seed = 2; seed < 10; seed++) {
      startCluster(seed, /* nodeCount= */ 8, "one-phase-commit");
      SimulatedNode hotNode = cluster.awaitLeader(getTally(0));
      hotNode.setMessageCost(MESSAGE_COST);
      assertRateIsSustained(rate, () -> 0);

      hotNode.setMessageCost(MESSAGE_COST.multipliedBy(4));
      sendRequests(rate, 1, () -> 0);
      hotNode.setMessageCost(MESSAGE_COST);
      sendRequests(rate, 3, () -> 0);

      assertThat(awaitRefusalCount()).as("refusals after the slow second, seed %d", seed).isZero();
    }
  }

  @Test
  @ExpectedFailure(message = "goodput of the first 3 s")
  void fourfoldLoadOnAllShardsKeepsFourFifthsOfTheGoodput() {
    int capacity = 10_000;
    startCluster(/* seed= */ 1, /* nodeCount= */ 5);
    cluster.getNodes().forEach(node -> node.setMessageCost(MESSAGE_COST));
    assertRateIsSustained(capacity, this::drawIndex);

    sendRequests(4 * capacity, 3, this::drawIndex);
    long commitCount = countOutcomes(Outcome.Committed.class);

    assertThat(awaitRefusalCount()).as("refusals in the overload").isPositive();
    assertThat(commitCount / 3).as("goodput of the first 3 s").isGreaterThan(capacity * 8 / 10);
  }

  private void startCluster(int seed, int nodeCount, String... disabledFeatures) {
    outcomes.clear();
    cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Tallies.class))
            .setSeed(seed)
            .setNodeCount(nodeCount)
            .configureNodes(config ->
                config
                    .setPlacement(PlacementPolicy.SCATTER)
                    .setProtocolOptions(ProtocolOptions.parse(List.of(disabledFeatures)))
                    .setBalancerEnabled(false))
            .start();
    cluster.getClient().create(Tallies::new, TALLIES.getId(), TALLY_COUNT);
    cluster.runFor(Duration.ofSeconds(3));
  }

  /** Shows that the capacity is at least {@code rate}, and forgets the outcomes. */
  private void assertRateIsSustained(int rate, IntSupplier secondIndex) {
    sendRequests(rate / 4, 1, secondIndex);
    sendRequests(rate, 2, secondIndex);
    assertThat(outcomes.size() - countOutcomes(Outcome.Committed.class))
        .as("requests that have not committed at the rate %d", rate)
        .isLessThan(rate / 10);
    assertThat(awaitRefusalCount()).as("refusals at the rate %d", rate).isZero();
    outcomes.clear();
  }

  private void sendRequests(int rate, int durationSeconds, IntSupplier secondIndex) {
    for (int count = 0; count < rate * durationSeconds; count++) {
      outcomes.add(
          cluster
              .getClient()
              .submit(
                  TALLIES,
                  Tallies::incrementBoth,
                  asContext(getTally(drawIndex())),
                  asContext(getTally(secondIndex.getAsInt()))));
      cluster.runFor(Duration.ofSeconds(1).dividedBy(rate));
    }
  }

  /** Requires that every other request commits. */
  private long awaitRefusalCount() {
    outcomes.forEach(cluster::await);
    long refusalCount = countOutcomes(Outcome.Refused.class);
    assertThat(countOutcomes(Outcome.Committed.class))
        .as("commits")
        .isEqualTo(outcomes.size() - refusalCount);
    return refusalCount;
  }

  private long countOutcomes(Class<?> type) {
    return outcomes.stream().filter(outcome -> type.isInstance(outcome.getNow(null))).count();
  }

  private int drawIndex() {
    return random.nextInt(1, TALLY_COUNT);
  }

  private static Ref<Tallies.Tally> getTally(int index) {
    return Ref.of(Tallies.Tally.class, "t" + index);
  }
}
