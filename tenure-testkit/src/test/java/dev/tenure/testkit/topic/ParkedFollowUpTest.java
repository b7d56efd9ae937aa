package dev.tenure.testkit.topic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Thousands of follow-ups of one shard wait for a full backlog. */
@TenureTest(value = ParkedFollowUpTest.Mailer.class, isBalancerEnabled = false)
class ParkedFollowUpTest {
  private static final String TOPIC = "mail";
  private static final int MAILER_COUNT = 100;
  private static final int ROUND_COUNT = 60;

  @Context
  public static class Mailer {
    @Id private final String id;
    private int finishedCount;
    private int publishedCount;
    private int overtakingCount;
    private long publishedRounds;

    public Mailer(String id) {
      this.id = id;
    }

    public void fillBacklog() {
      Tenure.publish(TOPIC, "key", "x".repeat(600_000));
    }

    /** The second follow-up of each stream needs no backlog, so only its order delays it. */
    public void sendRound(List<Ref<Mailer>> targets, int round, Duration secondDelay) {
      for (Ref<Mailer> target : targets) {
        Tenure.scheduleEvent(Duration.ofMillis(1), target, Mailer::publishRound, round);
        Tenure.scheduleEvent(secondDelay, target, Mailer::finishRound, round);
      }
    }

    public void publishRound(int round) {
      Tenure.publish(TOPIC, "key", id + round);
      publishedRounds |= 1L << round;
      publishedCount++;
    }

    public void finishRound(int round) {
      overtakingCount += (publishedRounds >> round & 1) == 0 ? 1 : 0;
      finishedCount++;
    }

    public List<Integer> getCounts() {
      return List.of(publishedCount, finishedCount, overtakingCount);
    }
  }

  @Test
  void waitingFollowUpsAreRarelyRetriedAndResumeInOrder(
      SimulatedCluster cluster, TenureClient client) {
    List<Ref<Mailer>> mailers =
        IntStream.range(0, MAILER_COUNT)
            .mapToObj(index -> client.<Mailer, String>create(Mailer::new, "mailer" + index))
            .toList();
    client.getSubscriptions().createSubscription(TOPIC, "slow", 1);
    client.call(mailers.getFirst(), Mailer::fillBacklog);
    cluster.runUntilSettled();
    for (int round = 0; round < ROUND_COUNT; round++) {
      client.call(
          mailers.getFirst(),
          Mailer::sendRound,
          mailers,
          round,
          Duration.ofMillis(2 + 400 * round));
    }
    cluster.runFor(Duration.ofSeconds(5));

    long startedCount = cluster.getCounters().get("outbox.started_events");
    cluster.runFor(Duration.ofSeconds(10));
    // Retries of all in each second would keep the loop from later follow-ups.
    assertThat(cluster.getCounters().get("outbox.started_events") - startedCount)
        .isBetween(1L, (long) MAILER_COUNT * ROUND_COUNT);

    client.getSubscriptions().createSubscription(TOPIC, "slow", 100);
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(mailers)
        .map(mailer -> client.call(mailer, Mailer::getCounts))
        .containsOnly(List.of(ROUND_COUNT, ROUND_COUNT, 0));
  }
}
