package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.simulation.PacketFilter;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ids with the same deletion key share one stored time of their last deletion. */
class SharedDeletionKeyTest {
  @Context
  public static class Counter {
    @Id final String id;
    private int count;

    public Counter(String id) {
      this.id = id;
    }

    public void sendIncrement(Ref<Counter> target) {
      Tenure.sendEvent(target, Counter::incrementCount);
    }

    public void incrementCount() {
      count++;
    }

    public int getCount() {
      return count;
    }

    public void deleteCounter() {
      Tenure.deleteContext(this);
    }
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(ApplicationLoader.loadClasses(Counter.class)).start();
  private final TenureClient client = cluster.getClient();
  private final Ref<Counter> target = client.create(Counter::new, "target");

  @Test
  void followUpIsDeliveredAfterADeletionWithAnotherKey() {
    assertDeliveryAfterDeletion(/* isKeyShared= */ false);
  }

  @Test
  @ExpectedFailure(message = "sent to an earlier context with its id")
  void followUpIsDeliveredAfterADeletionWithTheSameKey() {
    assertDeliveryAfterDeletion(/* isKeyShared= */ true);
  }

  private void assertDeliveryAfterDeletion(boolean isKeyShared) {
    Ref<Counter> sender =
        createCounter(ref -> !cluster.awaitLeader(ref).equals(cluster.awaitLeader(target)));
    Ref<Counter> unrelated =
        createCounter(ref ->
            getHashShard(ref) == getHashShard(target)
                && Arrays.equals(createDeletionKey(ref), createDeletionKey(target)) == isKeyShared);

    PacketFilter filter =
        cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.COMMIT);
    client.call(sender, Counter::sendIncrement, target);
    client.call(unrelated, Counter::deleteCounter);
    filter.releasePackets();

    assertThat(cluster.listDeadLetters()).extracting(DeadLetter::reason).isEmpty();
    assertThat(client.call(target, Counter::getCount)).isEqualTo(1);
  }

  private Ref<Counter> createCounter(Predicate<Ref<Counter>> predicate) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> Ref.of(Counter.class, "counter" + index))
        .filter(predicate)
        .findFirst()
        .map(ref -> client.create(Counter::new, ref.getId()))
        .orElseThrow();
  }

  private int getHashShard(Ref<Counter> ref) {
    return StoredNames.getContextKey(ref).getHashShard(cluster.getShardCount());
  }

  private static byte[] createDeletionKey(Ref<Counter> ref) {
    return SystemContexts.createDeletionKey(StoredNames.getContextKey(ref));
  }
}
