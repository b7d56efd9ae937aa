package dev.tenure.examples.registration.cli;

import static dev.tenure.examples.registration.cli.RequestWindow.INITIAL_SIZE;
import static dev.tenure.examples.registration.cli.RequestWindow.TARGET_LATENCY;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RequestWindowTest {
  private static final int MAX_SIZE = 3 * INITIAL_SIZE;

  private final RequestWindow window = new RequestWindow(MAX_SIZE);

  @Test
  void doublesInEachRoundUpToTheMaximum() {
    assertThat(runRound(TARGET_LATENCY)).isEqualTo(INITIAL_SIZE);
    assertThat(runRound(TARGET_LATENCY)).isEqualTo(2 * INITIAL_SIZE);
    assertThat(runRound(TARGET_LATENCY)).isEqualTo(MAX_SIZE);
    assertThat(runRound(TARGET_LATENCY)).isEqualTo(MAX_SIZE);
  }

  @Test
  void shrinksToOneRequestWhileAnswersAreSlow() {
    runRound(TARGET_LATENCY.plusMillis(1));

    assertThat(runRound(TARGET_LATENCY.plusMillis(1))).isEqualTo(1);
    assertThat(runRound(TARGET_LATENCY)).isEqualTo(1);
    assertThat(runRound(TARGET_LATENCY)).isEqualTo(2);
  }

  @Test
  void restartsFromTheInitialSizeOnceDrained() {
    runRound(TARGET_LATENCY);

    window.drainRequests();

    assertThat(runRound(TARGET_LATENCY)).isEqualTo(INITIAL_SIZE);
  }

  /** Fills the window, ends every request with {@code latency}, and returns their count. */
  private int runRound(Duration latency) {
    int requestCount = 0;
    for (; window.hasRoom(); requestCount++) {
      window.beginRequest();
    }
    for (int index = 0; index < requestCount; index++) {
      window.endRequest(latency);
    }
    return requestCount;
  }
}
