package dev.tenure.system.backup;

import static dev.tenure.system.backup.SimulatedBackups.restoreNewCluster;
import static dev.tenure.system.backup.SimulatedBackups.startCluster;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.history.DeliveryLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Backs up a cluster under faults while counters publish, and restores it. */
class MessageBackupTest {
  private static final String TOPIC = "counts";
  private static final int COUNTER_COUNT = 4;
  private static final int SESSIONS_PER_COUNTER = 3;
  private static final List<Fault> FAULTS =
      List.of(Fault.CRASH, Fault.PARTITION, Fault.UNRELIABLE_NETWORK, Fault.CONTEXT_MOVE);

  /** Publishes each of its values, with its id as the key. */
  @Context
  public static class Counter {
    @Id private final String id;
    private int count;

    public Counter(String id) {
      this.id = id;
    }

    public int publishCount() {
      Tenure.publish(TOPIC, id, count);
      return ++count;
    }
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("backup.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoredSubscriptionsContinueAtTheCut(long seed) throws IOException {
    SimulatedCluster original = startCluster(Counter.class, 5, seed);
    TenureClient client = original.getClient();
    client.getSubscriptions().createSubscription(TOPIC, "idle");
    DeliveryLog originalLog = subscribe(client, "running");
    for (int index = 0; index < COUNTER_COUNT; index++) {
      Ref<Counter> counter = client.create(Counter::new, "c" + index);
      for (int session = 0; session < SESSIONS_PER_COUNTER; session++) {
        publishRepeatedly(client, counter);
      }
    }
    FaultInjector faults = new FaultInjector(original, Duration.ofSeconds(2));
    RandomGenerator random = original.getSimulation().splitRandom();
    original.runFor(Duration.ofMillis(100));
    faults.injectFault(FAULTS.get(random.nextInt(FAULTS.size())));
    original.runFor(Duration.ofMillis(random.nextInt(600)));
    byte[] backup = takeBackup(original, new SimulatedConnection(original));
    List<Integer> deliveredCounts = countDeliveries(originalLog);

    SimulatedCluster restored = restoreNewCluster(backup, 3);
    TenureClient restoredClient = restored.getClient();
    DeliveryLog idleLog = subscribe(restoredClient, "idle");
    DeliveryLog runningLog = subscribe(restoredClient, "running");
    for (int index = 0; index < COUNTER_COUNT; index++) {
      String id = "c" + index;
      int count = restoredClient.call(Ref.of(Counter.class, id), Counter::publishCount);
      restored.runUntil(
          () ->
              idleLog.listFirstDeliveries(id).contains(count - 1)
                  && runningLog.listFirstDeliveries(id).contains(count - 1),
          "both subscribers have the last message of " + id);

      assertThat(idleLog.listFirstDeliveries(id)).isEqualTo(listRange(0, count));
      int resumedAt = runningLog.listFirstDeliveries(id).getFirst();
      assertThat(resumedAt).isLessThanOrEqualTo(deliveredCounts.get(index));
      assertThat(runningLog.listFirstDeliveries(id)).isEqualTo(listRange(resumedAt, count));
    }
  }

  private static void publishRepeatedly(TenureClient client, Ref<Counter> counter) {
    var _ =
        client
            .submit(counter, Counter::publishCount)
            .thenRun(() -> publishRepeatedly(client, counter));
  }

  private static DeliveryLog subscribe(TenureClient client, String name) {
    DeliveryLog log = new DeliveryLog();
    client.subscribe(
        TOPIC,
        name,
        Integer.class,
        message -> log.recordDelivery(message.getId(), message.getKey(), message.getValue()));
    return log;
  }

  private static List<Integer> countDeliveries(DeliveryLog log) {
    return IntStream.range(0, COUNTER_COUNT)
        .mapToObj(index -> log.listFirstDeliveries("c" + index).size())
        .toList();
  }

  private static List<Integer> listRange(int start, int end) {
    return IntStream.range(start, end).boxed().toList();
  }
}
