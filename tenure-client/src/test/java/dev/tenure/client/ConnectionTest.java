package dev.tenure.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.request.RequestId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ConnectionTest {
  private static final class IdleConnection implements Connection {
    @Override
    public void submit(Submission submission, Consumer<Completion> callback) {}

    @Override
    public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {}

    @Override
    public void close() {}
  }

  @Test
  void awaitBlocksInAPoolThatHasReachedItsThreadLimit() {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    CompletableFuture<Thread> worker = new CompletableFuture<>();
    try (ForkJoinPool pool =
        new ForkJoinPool(
            1,
            ForkJoinPool.defaultForkJoinWorkerThreadFactory,
            null,
            true,
            1,
            /* maximumPoolSize= */ 1,
            1,
            null,
            1,
            SECONDS)) {
      CompletableFuture<String> result =
          CompletableFuture.supplyAsync(
              () -> {
                worker.complete(Thread.currentThread());
                return new IdleConnection().await(outcome);
              },
              pool);
      while (!result.isDone() && worker.join().getState() != Thread.State.WAITING) {
        Thread.onSpinWait();
      }
      outcome.complete("committed");

      assertThat(result.join()).isEqualTo("committed");
    }
  }
}
