package dev.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.unit.SystemContexts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RetryingCallTest {
  private static final Completion COMMIT =
      new Completion(Completion.Status.COMMITTED, null, 1, new byte[1]);
  private static final Completion UNKNOWN =
      Completion.createUnknown(RequestId.createAnonymous(0), "no answer");

  private final ScriptedConnection connection = new ScriptedConnection();

  @Test
  void waitsForTheLongerOfBackoffAndRetryAfter() {
    assertThat(runCall(null, createRefusal(0), createRefusal(0), createRefusal(700), COMMIT))
        .isSameAs(COMMIT);
    assertThat(connection.delaysMs).containsExactly(20L, 40L, 700L);
  }

  @Test
  void returnsTheLastRefusalIfTheNextRetryWouldStartAfterTheTimeout() {
    Completion last = createRefusal(600);

    assertThat(runCall(null, createRefusal(600), last, COMMIT)).isSameAs(last);
    assertThat(connection.delaysMs).containsExactly(600L);
  }

  @Test
  void retriesUnknownOutcomeOnlyWithAKey() {
    assertThat(runCall("key", UNKNOWN, COMMIT)).isSameAs(COMMIT);
    assertThat(runCall(null, UNKNOWN, COMMIT)).isSameAs(UNKNOWN);
  }

  @Test
  void onlyARetryAfterAnOverloadMayBeRefusedByTheClient() {
    runCall("key", createRefusal(0), UNKNOWN, COMMIT);

    assertThat(connection.submissions)
        .extracting(Submission::followsOverload)
        .containsExactly(false, true, false);
  }

  @Test
  void doesNotRetryOtherOutcomes() {
    Completion tooLarge = Completion.createRefusal(null, RefusalCause.EVENT_SIZE.createRefusal(""));
    Completion expiry = new Completion(Completion.Status.EXPIRED, null, 0, new byte[0]);

    assertThat(runCall("key", tooLarge, COMMIT)).isSameAs(tooLarge);
    assertThat(runCall("key", expiry, COMMIT)).isSameAs(expiry);
  }

  @Test
  void returnsTheRefusalIfTheClientIsClosedBeforeTheRetry() {
    Completion refusal = createRefusal(0);

    assertThat(runCall(null, refusal)).isSameAs(refusal);
  }

  private static Completion createRefusal(int retryAfterMs) {
    return Completion.createRefusal(
        null, RefusalCause.CLIENT_LIMIT.createRefusal("").withRetryAfterMs(retryAfterMs));
  }

  private Completion runCall(String key, Completion... answers) {
    connection.answers.clear();
    connection.answers.addAll(List.of(answers));
    Submission submission = new Submission(SystemContexts.APPLICATION, new byte[0], false, key);
    List<Completion> results = new ArrayList<>();
    connection.submit(
        submission, new RetryingCall(connection, submission, Duration.ofSeconds(1), results::add));
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  /** Gives the scripted answers at once, and is closed after the last. */
  private static final class ScriptedConnection implements Connection {
    final Deque<Completion> answers = new ArrayDeque<>();
    final List<Submission> submissions = new ArrayList<>();
    final List<Long> delaysMs = new ArrayList<>();
    private long nowNs;

    @Override
    public void submit(Submission submission, Consumer<Completion> callback) {
      if (answers.isEmpty()) {
        throw new IllegalStateException("the client is closed");
      }
      submissions.add(submission);
      callback.accept(answers.remove());
    }

    @Override
    public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getNowNs() {
      return nowNs;
    }

    @Override
    public void scheduleRetry(long minDelayNs, Runnable task) {
      delaysMs.add(Duration.ofNanos(minDelayNs).toMillis());
      nowNs += minDelayNs;
      task.run();
    }

    @Override
    public void close() {}
  }
}
