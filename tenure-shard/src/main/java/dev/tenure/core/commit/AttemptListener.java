package dev.tenure.core.commit;

import dev.tenure.core.access.Correction;
import dev.tenure.core.access.Wait;
import dev.tenure.core.refusal.Refusal;
import java.util.List;

/** Receives an attempt's results. */
public interface AttemptListener {
  /** Every guard holds and all access is held. Commit or confirm before returning. */
  void onPrepared();

  /** The plan was stale. Prepare another or abort. */
  void onStale();

  /** The attempt has been aborted, and will never commit. */
  void onFailed(Attempt.Failure failure, Refusal refusal);

  /** Reports why a part was stale, ahead of {@link #onStale}. Must not call the attempt. */
  default void onCorrections(int shard, List<Correction> corrections) {}

  /** A remote part is queued. The listener may abort the attempt. */
  default void onWaiting(Wait wait) {}

  /** The part on this shard is queued. Must not call the attempt. */
  default void onWaitingLocally(Wait wait) {}

  /** The waiting rule is about to take access from the plan. The listener may abort the attempt. */
  default void onYield() {}

  /**
   * Called periodically while a prepare waits for {@code shard}, which has no leader. The listener
   * may abort the attempt.
   */
  default void onLeaderMissing(int shard) {}

  /** Returns whether {@link #onStale} usually prepares the next plan before it returns. */
  default boolean isPlanningInline() {
    return false;
  }

  /** Returns whether a long run for the next plan is within its expected duration. */
  default boolean isPlanningOnTime() {
    return false;
  }
}
