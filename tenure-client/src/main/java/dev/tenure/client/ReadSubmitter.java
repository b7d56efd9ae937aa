package dev.tenure.client;

import dev.tenure.RefusalCode;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.value.ExceptionCodec;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Runs the runtime's own reads, and blocks until each has an outcome. Not for applications. */
@FunctionalInterface
public interface ReadSubmitter {
  int MAX_ATTEMPTS = 3;

  /** The attempts of a read back off after refusals, for {@code retryTimeout} in all. */
  static ReadSubmitter of(Connection connection, Duration retryTimeout) {
    return submission -> {
      connection.requireBlockingAllowed();
      CompletableFuture<Completion> completion = new CompletableFuture<>();
      connection.submit(
          submission,
          new RetryingCall(
              connection, submission, retryTimeout.dividedBy(MAX_ATTEMPTS), completion::complete));
      return connection.await(completion);
    };
  }

  Completion submit(Submission submission);

  /** The event only reads, so an unknown outcome is as good as a refusal. */
  default byte[] runRead(int shard, byte[] payload) {
    for (int attemptCount = 1; ; attemptCount++) {
      Completion completion =
          submit(new Submission(SystemContexts.APPLICATION, payload, false, null, shard));
      if (completion.isResultMissing()) {
        completion = Completion.createRefusal(null, Completion.LATE_RESULT_REFUSAL);
      }
      if (completion.status() == Completion.Status.COMMITTED) {
        return completion.body();
      } else if (completion.status() == Completion.Status.REJECTED) {
        throw new IllegalArgumentException(ExceptionCodec.readSummary(completion.body()).message());
      } else if (attemptCount == MAX_ATTEMPTS) {
        throw new RefusedException(
            OutcomeDecoder.UNTYPED.decode(completion) instanceof Outcome.Refused<?> refused
                ? refused
                : new Outcome.Refused<>(
                    RefusalCode.DEADLINE_EXCEEDED, completion.getReason(), Duration.ofSeconds(1)));
      }
    }
  }
}
