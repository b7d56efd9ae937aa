package dev.tenure.core.client;

import dev.tenure.core.request.RequestId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys that this client has sent without learning their outcome, and still repeats.
 * A repetition that never reaches its shard renews nothing there, so the outcome can expire while
 * the caller is retrying. Thread-safe.
 */
final class UnresolvedKeys {
  /** Beyond this count, idle keys are evicted. Only a call that was sent adds a key. */
  private static final int MAX_KEY_COUNT = ClientProtocol.MAX_PENDING_COUNT_PER_SHARD;

  /** A key that has had no pending call for this long may start a new event. */
  private static final long MAX_IDLE_NS = RequestId.PROMISED_EPOCHS * RequestId.MIN_EPOCH_NS;

  private record Calls(long firstEpoch, long lastCompletedNs) {
    boolean isIdleAt(long timeNs) {
      return timeNs - lastCompletedNs > MAX_IDLE_NS;
    }
  }

  private final SequencedMap<UUID, Calls> callsByKey = new LinkedHashMap<>();

  /** Returns the epoch of the first unresolved call that the call {@code id} repeats, or null. */
  synchronized @Nullable Long findFirstEpoch(RequestId id, long submittedNs) {
    Calls calls = callsByKey.get(id.session());
    return calls == null || calls.isIdleAt(submittedNs) ? null : calls.firstEpoch();
  }

  /** Records a call that ended without its key's outcome. */
  synchronized void addCall(RequestId id, long submittedNs, long completedNs, boolean wasSent) {
    Long firstEpoch = findFirstEpoch(id, submittedNs);
    if (firstEpoch != null || wasSent) {
      callsByKey.putLast(
          id.session(), new Calls(firstEpoch == null ? id.epoch() : firstEpoch, completedNs));
      while (callsByKey.size() > MAX_KEY_COUNT
          && callsByKey.firstEntry().getValue().isIdleAt(submittedNs)) {
        callsByKey.pollFirstEntry();
      }
    }
  }

  synchronized void removeKey(RequestId id) {
    callsByKey.remove(id.session());
  }
}
