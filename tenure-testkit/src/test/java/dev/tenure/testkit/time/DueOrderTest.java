package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The follow-ups from one event to one target take effect in the order of their due times. */
@TenureTest(DueOrderTest.DelayLog.class)
class DueOrderTest {
  @Context
  public static class DelayLog {
    @Id final String id;
    private final List<Integer> delaysUs = new ArrayList<>();

    public DelayLog(String id) {
      this.id = id;
    }

    public void sendFollowUps(List<Integer> sentDelaysUs) {
      for (int delayUs : sentDelaysUs) {
        if (delayUs == 0) {
          Tenure.sendEvent(Tenure.getRef(this), DelayLog::addDelay, delayUs);
        } else {
          Duration delay = Duration.of(delayUs, ChronoUnit.MICROS);
          var _ = Tenure.scheduleEvent(delay, Tenure.getRef(this), DelayLog::addDelay, delayUs);
        }
      }
    }

    public void addDelay(int delayUs) {
      delaysUs.add(delayUs);
    }

    public List<Integer> listDelays() {
      return new ArrayList<>(delaysUs);
    }
  }

  @Test
  void overdueTimersPrecedeASentEventIfTheCoordinatorClockIsAhead(SimulatedCluster cluster) {
    cluster.getNodes().getFirst().setClockSkew(Duration.ofMillis(200));

    assertDueOrder(cluster, List.of(-10_000, 0, 5_000, -20_000));
  }

  @Test
  void dueTimesWithinOneMillisecondAreOrdered(SimulatedCluster cluster) {
    assertDueOrder(
        cluster, List.of(50_200, 50_001, 50_000, 1, 0, -1, -200, -1_100, -1_900, -5_000, -5_001));
  }

  /** The idempotency keys select coordinators on every node. */
  private static void assertDueOrder(SimulatedCluster cluster, List<Integer> delaysUs) {
    TenureClient client = cluster.getClient();
    List<Ref<DelayLog>> logs = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      Ref<DelayLog> log = client.create(DelayLog::new, "log" + index);
      client.withIdempotencyKey("key" + index).call(log, DelayLog::sendFollowUps, delaysUs);
      logs.add(log);
    }
    cluster.runFor(Duration.ofSeconds(2));

    for (Ref<DelayLog> log : logs) {
      assertThat(client.call(log, DelayLog::listDelays))
          .isEqualTo(delaysUs.stream().sorted().toList());
    }
  }
}
