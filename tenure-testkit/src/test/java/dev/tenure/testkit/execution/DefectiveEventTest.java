package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import org.junit.jupiter.api.Test;

/** What an event that exceeds a limit costs its node. */
@TenureTest(DefectiveEventTest.Calculator.class)
class DefectiveEventTest {
  private static final int MAX_LONG_COUNT = (64 << 20) / Long.BYTES;

  @Context
  public static class Calculator {
    @Id final String id;

    public Calculator(String id) {
      this.id = id;
    }

    public int allocateLongs(int length) {
      return new long[length].length;
    }

    public long sumRange(int end) {
      long sum = 0;
      for (int value = 0; value < end; value++) {
        sum += value;
      }
      return sum;
    }

    public long overflowStack() {
      return countFrames(0);
    }

    private static long countFrames(long depth) {
      return depth < 0 ? 0 : 1 + countFrames(depth + 1);
    }
  }

  private final TenureClient client;
  private final Ref<Calculator> calculator;

  DefectiveEventTest(TenureClient client) {
    this.client = client;
    this.calculator = client.create(Calculator::new, "calculator");
  }

  @Test
  void arrayAboveTheLimitIsRefused() {
    assertThat(client.call(calculator, Calculator::allocateLongs, MAX_LONG_COUNT))
        .isEqualTo(MAX_LONG_COUNT);
    assertThatThrownBy(() -> client.call(calculator, Calculator::allocateLongs, MAX_LONG_COUNT + 1))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("an array of 67108872 bytes, and the limit is 67108864");
  }

  @Test
  void runThatExceedsAnotherLimitIsNotRepeatedWithMoreSteps(SimulatedCluster cluster) {
    long initialRunCount = countWorkerRuns(cluster);
    assertThatThrownBy(() -> client.call(calculator, Calculator::overflowStack))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("overflowed its stack");
    assertThat(countWorkerRuns(cluster) - initialRunCount).isEqualTo(1);
  }

  @Test
  void runThatExhaustsItsStepsIsRepeatedWithMore(SimulatedCluster cluster) {
    long initialRunCount = countWorkerRuns(cluster);
    int end = 1 << 25;
    assertThat(client.call(calculator, Calculator::sumRange, end)).isEqualTo(end * (end - 1L) / 2);
    assertThat(countWorkerRuns(cluster) - initialRunCount).isEqualTo(2);
  }

  private static long countWorkerRuns(SimulatedCluster cluster) {
    return cluster.getCounters().getOrDefault("event.worker_runs", 0L);
  }
}
