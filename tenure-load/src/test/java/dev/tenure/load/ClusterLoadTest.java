package dev.tenure.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Connection;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.RequestId;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClusterLoadTest {
  private static final RequestId REQUEST_ID = new RequestId(0, new UUID(1, 2), 3, 4);

  @Test
  void resolvesAnUnknownOutcomeBeforeTheRunEnds() throws InterruptedException {
    RecoveringConnection connection = new RecoveringConnection();
    TenureClient client = new TenureClient(connection);
    // The second request, and so the run, ends only after the first one has been resolved.
    List<CompletableFuture<Outcome<Void>>> outcomes =
        List.of(
            client.lookUpOutcome(REQUEST_ID.toString()),
            connection.resolution.thenApply(_ -> new Outcome.Refused<>("overloaded")));

    Recording recording;
    try (ClusterLoad load = new ClusterLoad(List.of(client), Duration.ofMillis(10))) {
      recording =
          load.run(
              new UniformWorkload(outcomes.size(), 0, 1),
              (sender, index) -> sender.equals(client) ? outcomes.get(index) : outcomes.getFirst(),
              /* resolveTimeout= */ Duration.ZERO,
              new PrintWriter(Writer.nullWriter()));
    }

    assertThat(recording.getReportedKind(0)).isEqualTo(OutcomeKind.UNKNOWN);
    assertThat(recording.getResolvedKind(0)).isEqualTo(OutcomeKind.REFUSED);
    assertThat(recording.getUnresolvedCount()).isZero();
  }

  /** Answers two look-ups with an unknown outcome, and later ones with a refusal. */
  private static final class RecoveringConnection implements Connection {
    final CompletableFuture<Void> resolution = new CompletableFuture<>();
    private int lookUpCount;

    @Override
    public void submit(Submission submission, Consumer<Completion> callback) {
      throw new AssertionError("expected only look-ups, got " + submission);
    }

    @Override
    public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
      if (++lookUpCount <= 2) {
        callback.accept(
            new Completion(Completion.Status.UNKNOWN, id, 0, "no majority".getBytes(UTF_8)));
      } else {
        callback.accept(
            Completion.createRefusal(id, RefusalCause.ABORTED.createRefusal("not executed")));
        resolution.complete(null);
      }
    }

    @Override
    public void close() {}
  }
}
