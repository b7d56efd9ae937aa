package dev.tenure.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tenure.client.Outcome;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class OpenLoopDriverTest {
  private static final PrintWriter NO_OUTPUT = new PrintWriter(Writer.nullWriter());

  @Test
  void sendsEveryRequestWithoutWaitingForAnswersAndNeverEarly() throws InterruptedException {
    Workload workload = new UniformWorkload(1000, -20_000, 100);
    CompletableFuture<Void> allSent = new CompletableFuture<>();
    AtomicInteger sentCount = new AtomicInteger();
    RequestSender sender =
        index -> {
          if (sentCount.incrementAndGet() == workload.getRequestCount()) {
            allSent.complete(null);
          }
          return allSent.thenApply(_ -> new Outcome.Committed<>(index, 1));
        };

    Recording recording = OpenLoopDriver.run(workload, List.of(sender, sender, sender), NO_OUTPUT);

    assertThat(sentCount).hasValue(1000);
    for (int index = 0; index < 1000; index++) {
      assertThat(recording.getResult(index)).isEqualTo(index);
      assertThat(recording.getSentUs(index))
          .isBetween(workload.getScheduledUs(index), recording.getCompletedUs(index));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1, REFUSED", "2, 3, REFUSED", "3, 4, COMMITTED", "9, 4, COMMITTED"})
  void repeatsRefusalsAndRecordsTheLastAttempt(
      int retryCount, int expectedCount, OutcomeKind expectedKind) throws InterruptedException {
    Recording recording = new Recording(new UniformWorkload(1, 0, 1));
    AtomicInteger attemptCount = new AtomicInteger();
    RequestSender sender =
        index ->
            CompletableFuture.<Outcome<Integer>>supplyAsync(
                () ->
                    attemptCount.incrementAndGet() <= 3
                        ? new Outcome.Refused<>("overloaded")
                        : new Outcome.Committed<>(index, 1),
                CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS));

    OpenLoopDriver.recordRun(recording, List.of(sender), retryCount, 1, Instant.EPOCH, NO_OUTPUT);

    assertThat(attemptCount).hasValue(expectedCount);
    assertThat(recording.getReportedKind(0)).isEqualTo(expectedKind);
    assertThat(recording.getSentUs(0)).isGreaterThanOrEqualTo((expectedCount - 1) * 20_000L);
  }

  @Test
  void refusalAfterTheDeadlineIsRecordedAndNotRepeated() throws InterruptedException {
    Recording recording = new Recording(new UniformWorkload(1, 0, 1));
    AtomicInteger attemptCount = new AtomicInteger();
    RequestSender sender =
        index -> {
          attemptCount.incrementAndGet();
          // Backdating the send saves waiting for 10 s.
          recording.recordSend(index, recording.getSentUs(index) - 10_000_001);
          return CompletableFuture.completedFuture(new Outcome.Refused<>("overloaded"));
        };

    OpenLoopDriver.recordRun(recording, List.of(sender), 3, 1, Instant.EPOCH, NO_OUTPUT);

    assertThat(attemptCount).hasValue(1);
  }

  @Test
  void sendsNoRequestWhileMaxInFlightOthersHaveNoOutcome() throws InterruptedException {
    Recording recording = new Recording(new UniformWorkload(30, 0, 1));
    AtomicInteger inFlightCount = new AtomicInteger();
    AtomicInteger peakCount = new AtomicInteger();
    CompletableFuture<Void> limitReached = new CompletableFuture<>();
    RequestSender sender =
        index -> {
          if (peakCount.accumulateAndGet(inFlightCount.incrementAndGet(), Math::max) == 3) {
            limitReached.complete(null);
          }
          return limitReached.thenApplyAsync(
              _ -> {
                inFlightCount.decrementAndGet();
                return new Outcome.Committed<>(index, 1);
              },
              CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS));
        };

    OpenLoopDriver.recordRun(recording, List.of(sender), 0, 3, Instant.EPOCH, NO_OUTPUT);

    assertThat(peakCount).hasValue(3);
    assertThat(recording.getResult(29)).isEqualTo(29);
  }

  @Test
  void failureOfASenderEndsTheRun() {
    RequestSender sender =
        _ -> {
          throw new ArithmeticException("planted");
        };
    assertThatThrownBy(
            () -> OpenLoopDriver.run(new UniformWorkload(5, 0, 1), List.of(sender), NO_OUTPUT))
        .hasRootCauseMessage("planted");
  }

  @Test
  void emptyWorkloadHasAnEmptySummary() throws InterruptedException {
    Recording recording =
        OpenLoopDriver.run(
            new UniformWorkload(0, 0, 1), List.of(_ -> new CompletableFuture<>()), NO_OUTPUT);
    assertThat(Summary.of(recording).requestCount()).isZero();
  }

  @Test
  void summaryMeasuresFromTheScheduleAndOmitsTheWarmUp() {
    Workload workload = new UniformWorkload(1100, -1_000_000, 10_000);
    Recording recording = new Recording(workload);
    for (int index = 0; index < 1100; index++) {
      boolean isSentLate = index < 100 || (index >= 500 && index < 505);
      long sentUs = workload.getScheduledUs(index) + (isSentLate ? 79_000 : 0);
      recording.recordSend(index, sentUs);
      recording.recordCompletion(
          index,
          sentUs + 1_000,
          index % 100 == 0
              ? new Outcome.Refused<>("overloaded: shard " + index)
              : new Outcome.Committed<>(index, 3));
    }

    Summary summary = Summary.of(recording);

    assertThat(summary.outcomes()).contains(entry("committed", 990L), entry("refused", 10L));
    assertThat(summary.reasons()).containsOnly(entry("overloaded", 10L));
    assertThat(summary.countWarmUpOutcomes())
        .contains(entry("committed", 99L), entry("refused", 1L));
    assertThat(summary.latency().p50Ms()).isEqualTo(1);
    // The 10 refusals are the slowest 1%, although each was reported within 80 ms.
    assertThat(summary.latency().maxMs()).isCloseTo(10_000, withinPercentage(0.2));
    assertThat(summary.latency().p99Ms()).isCloseTo(80, withinPercentage(0.2));
    assertThat(summary.seconds().getFirst().latency().p99Ms()).isEqualTo(1);
    assertThat(summary.worstSecond()).isEqualTo(4);
    assertThat(summary.worstSecondP99Ms()).isCloseTo(80, withinPercentage(0.2));
    assertThat(summary.operations().get("write").meanShardCount()).isEqualTo(3);
    assertThat(summary.toJson()).contains("\"worst_second_p99_ms\"");
  }
}
