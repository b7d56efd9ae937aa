package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Events that take numbers from two sequences on different shards. */
@TenureTest(value = ColocationTest.Issuer.class, nodeCount = 5, placement = PlacementPolicy.SCATTER)
class ColocationTest {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final Ref<Issuer> ISSUER = Ref.of(Issuer.class, "issuer");
  private static final Ref<Sequence> FIRST = Ref.of(Sequence.class, "first");
  private static final Ref<Sequence> SECOND = Ref.of(Sequence.class, "other");

  /** A counter whose exact value every event reads. */
  @Context
  public static class Sequence {
    @Id final String id;
    final List<byte[]> blocks = new ArrayList<>();
    long count;

    Sequence(String id) {
      this.id = id;
    }
  }

  /** The owner of both sequences. */
  @Context
  public static class Issuer {
    @Id final String id;
    private final Sequence first;
    private final Sequence second;

    public Issuer(String id) {
      this.id = id;
      this.first = new Sequence("first");
      this.second = new Sequence("other");
    }

    public void addBlocks() {
      first.blocks.add(new byte[BLOCK_BYTES]);
      second.blocks.add(new byte[BLOCK_BYTES]);
    }

    public long takeNumbers() {
      return ++first.count + ++second.count;
    }
  }

  @BeforeEach
  void createContexts(SimulatedCluster cluster) {
    cluster.getClient().create(Issuer::new, ISSUER.getId());
    assertThat(cluster.findHomeShard(FIRST)).isNotEqualTo(cluster.findHomeShard(SECOND));
  }

  @Test
  void contendedSequencesMoveToOneShard(SimulatedCluster cluster) {
    takeNumbers(cluster, 2_000, Duration.ofMillis(1));
    assertThat(cluster.findHomeShard(FIRST)).isEqualTo(cluster.findHomeShard(SECOND));
  }

  @Test
  void contendedSequencesStayApartWithoutTheBalancer() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Issuer.class, Sequence.class))
            .setNodeCount(5)
            .configureNodes(
                config -> config.setPlacement(PlacementPolicy.SCATTER).setBalancerEnabled(false))
            .start();
    createContexts(cluster);

    submitEvents(cluster, 500, Duration.ofMillis(1)).forEach(cluster::await);

    assertThat(cluster.findHomeShard(FIRST)).isNotEqualTo(cluster.findHomeShard(SECOND));
  }

  @Test
  void uncontendedSequencesStayApart(SimulatedCluster cluster) {
    takeNumbers(cluster, 100, Duration.ofMillis(50));
    assertThat(cluster.findHomeShard(FIRST)).isNotEqualTo(cluster.findHomeShard(SECOND));
  }

  @Test
  void moveThatExceedsTheByteLimitIsRetriedOnlyAfterADelay(SimulatedCluster cluster) {
    for (int count = 0; count <= Transaction.MAX_BYTES / BLOCK_BYTES; count++) {
      cluster.getClient().call(ISSUER, Issuer::addBlocks);
    }

    submitBurst(cluster);
    long attemptCount = countColocations(cluster);
    assertThat(attemptCount).as("at most one per shard").isBetween(1L, 2L);
    submitBurst(cluster);
    assertThat(countColocations(cluster)).isEqualTo(attemptCount);

    cluster.runFor(Duration.ofSeconds(10));
    submitBurst(cluster);
    assertThat(countColocations(cluster)).isGreaterThan(attemptCount);
    assertThat(cluster.findHomeShard(FIRST)).isNotEqualTo(cluster.findHomeShard(SECOND));
  }

  private static void submitBurst(SimulatedCluster cluster) {
    submitEvents(cluster, 300, Duration.ofMillis(1))
        .forEach(outcome -> cluster.await(outcome).getOrThrow());
  }

  private static long countColocations(SimulatedCluster cluster) {
    return cluster.getCounters().getOrDefault("event.colocations", 0L);
  }

  private static void takeNumbers(SimulatedCluster cluster, int eventCount, Duration interval) {
    List<CompletableFuture<Outcome<Long>>> outcomes = submitEvents(cluster, eventCount, interval);
    assertThat(outcomes.stream().map(outcome -> cluster.await(outcome).getOrThrow()))
        .doesNotHaveDuplicates()
        .contains(2L * eventCount);
    cluster.checkInvariants();
  }

  private static List<CompletableFuture<Outcome<Long>>> submitEvents(
      SimulatedCluster cluster, int eventCount, Duration interval) {
    List<CompletableFuture<Outcome<Long>>> outcomes = new ArrayList<>();
    for (int index = 0; index < eventCount; index++) {
      outcomes.add(cluster.getClient().submit(ISSUER, Issuer::takeNumbers));
      cluster.runFor(interval);
    }
    return outcomes;
  }
}
