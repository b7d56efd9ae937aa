package dev.tenure.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.Envelope;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.VirtualClock;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private static final int SHARD_COUNT = 16;
  private static final int MIN_LIMIT = 64;
  private static final int IDLE_LIMIT = 128;

  private final VirtualClock clock = new VirtualClock(0);
  private final SendWindow window = new SendWindow(clock, SHARD_COUNT);
  private int unansweredCount;

  @Test
  void growsAtALongRoundTripWhileTheShardReportsNoDelay() {
    window.setReceiverDelay(0);

    assertThat(runRoundTrips(5, 80)).isGreaterThan(4 * IDLE_LIMIT);
  }

  @Test
  void shrinksToItsMinimumWhileTheShardReportsADelay() {
    window.setReceiverDelay(0);
    runRoundTrips(5, 2);
    window.setReceiverDelay(TimeUnit.MILLISECONDS.toNanos(30));

    assertThat(runRoundTrips(10, 2)).isEqualTo(MIN_LIMIT);
  }

  @Test
  void followsTheRoundTripOfAShardThatReportsNothing() {
    assertThat(runRoundTrips(5, 80)).isEqualTo(MIN_LIMIT);
    assertThat(runRoundTrips(10, 2)).isGreaterThan(4 * IDLE_LIMIT);
  }

  @Test
  void shrinksBehindAQueueThatTheShardCannotSee() {
    window.setReceiverDelay(0);

    assertThat(runRoundTrips(5, 600)).isEqualTo(MIN_LIMIT);
  }

  @Test
  void returnsToItsIdleLimitOnceUnused() {
    window.setReceiverDelay(0);
    runRoundTrips(3, 2);
    while (unansweredCount > 0) {
      answerMessage(clock.getNowNs());
    }
    for (int count = 0; count < 20_000; count++) {
      sendMessage();
      answerMessage(clock.getNowNs());
    }

    assertThat(runRoundTrips(0, 0)).isEqualTo(IDLE_LIMIT);
  }

  @Test
  void reportFollowsTheMessageOfVersion8() {
    ShardMessage message = new ShardMessage.NotLeader();
    QueueDelays delays = new QueueDelays(3_000_000, 700_000_000);
    byte[] version8 = new Envelope(1, 2, message).encode();
    byte[] reporting = new Envelope(1, 2, message, delays).encode();

    assertThat(version8).containsExactly(1, 2, 14);
    assertThat(Arrays.copyOf(reporting, version8.length)).isEqualTo(version8);
    assertThat(Envelope.readFrom(new ByteReader(version8)).delays()).isEqualTo(QueueDelays.UNKNOWN);
    assertThat(Envelope.readFrom(new ByteReader(reporting)).delays()).isEqualTo(delays);
  }

  /** Keeps the window full, and returns how many messages it then holds. */
  private int runRoundTrips(int roundCount, int roundTripMs) {
    fillWindow();
    for (int round = 0; round < roundCount; round++) {
      long sentNs = clock.getNowNs();
      clock.runFor(roundTripMs);
      for (int count = unansweredCount; count > 0; count--) {
        answerMessage(sentNs);
        fillWindow();
      }
    }
    return unansweredCount;
  }

  private void fillWindow() {
    while (!window.isFull()) {
      sendMessage();
    }
  }

  private void sendMessage() {
    window.addMessage();
    unansweredCount++;
  }

  private void answerMessage(long sentNs) {
    window.recordAnswer(sentNs);
    window.removeMessage();
    unansweredCount--;
  }
}
