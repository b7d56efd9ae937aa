package dev.tenure.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Connection;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.request.RequestId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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
                .submitWithRetries(
                    this::submitRequest, refused -> refused.reason().equals("overloaded"))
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

  private static Retrier createRetrier(Duration timeout) {
    return new Retrier(new TenureClient(new UnusedConnection()), Duration.ofMillis(1), timeout);
  }

  /** No outcome is unknown, so the retrier looks nothing up. */
  private static final class UnusedConnection implements Connection {
    @Override
    public void submit(Submission submission, Consumer<Completion> callback) {
      throw new AssertionError("expected no submission, got " + submission);
    }

    @Override
    public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
      throw new AssertionError("expected no look-up, got " + id);
    }

    @Override
    public void close() {}
  }
}
