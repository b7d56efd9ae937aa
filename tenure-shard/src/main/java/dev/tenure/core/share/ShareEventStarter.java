package dev.tenure.core.share;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.execution.ShareEvents;
import dev.tenure.core.unit.ShareKey;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts the {@link ShareEvents} that one shard coordinates, and counts them. */
public final class ShareEventStarter {
  /** Coordinates a system event. */
  public interface Coordinator {
    /** Passes the event's result to {@code onEnd}, or null if it has not committed. */
    void startEvent(byte[] payload, boolean isExclusive, Consumer<byte @Nullable []> onEnd);
  }

  private final LeaderTerm leader;
  private final Coordinator coordinator;

  public ShareEventStarter(LeaderTerm leader, Coordinator coordinator) {
    this.leader = leader;
    this.coordinator = coordinator;
  }

  void startSplit(ShareKey key, long min, long max, Runnable onEnd) {
    startEvent(ShareEvents.encodeSplit(key, min, max), true, "shares.splits", onEnd);
  }

  void startBalance(ShareKey key, int peerShard, Runnable onEnd) {
    startEvent(ShareEvents.encodeBalance(key, peerShard), false, "shares.balances", onEnd);
  }

  void startMerge(ShareKey key, Runnable onEnd) {
    startEvent(ShareEvents.encodeMerge(key), true, "shares.merges", onEnd);
  }

  private void startEvent(byte[] payload, boolean isExclusive, String counterName, Runnable onEnd) {
    // The caller may be inside the access table or an attempt.
    leader.scheduleTask(
        0,
        () ->
            coordinator.startEvent(
                payload,
                isExclusive,
                result -> {
                  if (result == null) {
                    leader.incrementCounter("shares.failed_events");
                  } else if (ShareEvents.decodeResult(result)) {
                    leader.incrementCounter(counterName);
                  }
                  onEnd.run();
                }));
  }
}
