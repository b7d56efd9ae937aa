package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.value.StoredNames;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.system.deployment.ForcedRecoveries;
import dev.tenure.system.issues.SplitCounterReadTest.Counter;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.scenario.SplitCounters;
import org.junit.jupiter.api.Test;

/**
 * A forced recovery of shard 0 loses no client's write, but only the runtime's transfer of earlier
 * writes to that shard.
 */
class LostTransferTest {
  private final SimulatedCluster cluster =
      ForcedRecoveries.createBuilder(CodeBundle.of(ApplicationJars.readClassFiles(Counter.class)))
          .start();
  private final TenureClient client = cluster.getClient();

  @Test
  void splitCounterSurvivesARecovery() {
    Ref<Counter> counter = createSplitCounter();

    ForcedRecoveries.recoverWithout(cluster, 0, false, () -> {});

    assertThat(client.call(counter, Counter::getCount)).isOne();
  }

  @Test
  @ExpectedFailure(message = "the count after the recovery")
  void splitCounterSurvivesTheLossOfItsMerge() {
    Ref<Counter> counter = createSplitCounter();

    ForcedRecoveries.recoverWithout(
        cluster,
        0,
        false,
        () -> {
          for (int readCount = 0; readCount < 40; readCount++) {
            client.call(counter, Counter::getCount);
          }
        });

    assertThat(client.call(counter, Counter::getCount)).as("the count after the recovery").isOne();
  }

  @Test
  @ExpectedFailure(message = "does not exist")
  void contextSurvivesTheLossOfItsMove() {
    Ref<Counter> counter = createCounter(1);
    client.call(counter, Counter::incrementCount);

    ForcedRecoveries.recoverWithout(
        cluster,
        0,
        false,
        () -> ForcedRecoveries.moveContext(cluster, StoredNames.getContextKey(counter), 0));

    assertThat(client.call(counter, Counter::getCount)).isOne();
  }

  /** Its only addition is in the share of shard 1. */
  private Ref<Counter> createSplitCounter() {
    Ref<Counter> counter = createCounter(0);
    SplitCounters.splitCounter(
        cluster, StoredNames.getContextKey(counter), "count", -1 << 20, 1 << 20);
    client.withShard(1).call(counter, Counter::incrementCount);
    return counter;
  }

  private Ref<Counter> createCounter(int shard) {
    return client.create(
        Counter::new, ForcedRecoveries.findId(Counter.class.getName(), "counter", shard));
  }
}
