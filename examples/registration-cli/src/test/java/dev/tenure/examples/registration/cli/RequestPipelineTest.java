package dev.tenure.examples.registration.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.client.Outcome;
import dev.tenure.client.RefusedException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RequestPipelineTest {
  /** The retries last 30 s, which must not be spent again for each of the remaining requests. */
  @Test
  @Timeout(300)
  void permanentRefusalEndsThePipelineWithItsReason() {
    RequestPipeline pipeline = new RequestPipeline(8);
    Outcome<Void> refusal = new Outcome.Refused<>("storage full");

    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 1_000; index++) {
                pipeline.submit(() -> CompletableFuture.completedFuture(refusal));
              }
              pipeline.awaitCompletion();
            })
        .cause()
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("storage full");
  }
}
