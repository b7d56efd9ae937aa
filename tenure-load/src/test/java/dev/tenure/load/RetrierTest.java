package dev.tenure.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Connection;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetrierTest {
  private final Queue<Outcome<Integer>> outcomes =
      new ArrayDeque<>(
          List.of(
              new Outcome.Refused<>("overloaded"),
              new Outcome.Refused<>("too large"),
              new Outcome.Committed<>(7, 1)));

  @Test
  void repeatsARefusedRequestUntilItCommits() {
    assertThat(createRetrier(Duration.ofMinutes(1)).callWithRetries(this::submitRequest))
        .isEqualTo(7);
  }

  @Test
  void returnsARefusalWhoseReasonIsNotRetried() {
    assertThat(
            createRetrier(Duration.ofMinutes(1))
                .submitWithRetries(this::submitRequest, "overloaded"::equals)
                .join())
        .isEqualTo(new Outcome.Refused<>("too large"));
  }

  @Test
  void returnsTheLastRefusalAfterTheTimeout() {
    assertThat(createRetrier(Duration.ZERO).submitWithRetries(this::submitRequest).join())
        .isEqualTo(new Outcome.Refused<>("overloaded"));
  }

  private CompletableFuture<Outcome<Integer>> submitRequest() {
    return CompletableFuture.completedFuture(outcomes.remove());
  }

  /** No outcome is unknown, so the client needs no connection. */
  private static Retrier createRetrier(Duration timeout) {
    return new Retrier(new TenureClient((Connection) null), Duration.ofMillis(1), timeout);
  }
}
