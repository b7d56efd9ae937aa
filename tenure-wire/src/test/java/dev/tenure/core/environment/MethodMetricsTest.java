package dev.tenure.core.environment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MethodMetricsTest {
  private final MethodMetrics metrics = new MethodMetrics();

  @Test
  void unknownAndExcessMethodsShareOneEntry() {
    metrics.getEntry(-7, _ -> null).committed().increment();
    for (int index = 0; index < MethodMetrics.MAX_METHODS + 10; index++) {
      // These ids all collide.
      metrics.getEntry(index << 16, id -> "method" + id).committed().increment();
    }
    metrics.getEntry(5 << 16, _ -> null).committed().increment();

    assertThat(metrics.takeSnapshots()).hasSize(MethodMetrics.MAX_METHODS + 1);
    assertThat(getCommittedCount(MethodMetrics.OTHER_METHOD)).isEqualTo(11);
    assertThat(getCommittedCount("method" + (5 << 16))).isEqualTo(2);
  }

  @Test
  void overloadsAreSummed() {
    metrics.getEntry(1, _ -> "Course.enroll").committed().increment();
    metrics.getEntry(2, _ -> "Course.enroll").committed().increment();

    assertThat(getCommittedCount("Course.enroll")).isEqualTo(2);
  }

  private long getCommittedCount(String name) {
    return metrics.takeSnapshots().get(name).committedCount();
  }
}
