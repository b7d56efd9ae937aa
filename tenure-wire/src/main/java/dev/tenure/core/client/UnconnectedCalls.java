package dev.tenure.core.client;

import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.request.RequestId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The keyed calls that a client has ended before it first reached its cluster. Their ids have no
 * epoch, so only this client can date their look-ups. Thread-safe.
 */
public final class UnconnectedCalls {
  private static final int MAX_CALL_COUNT = ClientProtocol.MAX_PENDING_COUNT_PER_SHARD;

  private final Map<RequestId, Long> firstSubmittedNs = new ConcurrentHashMap<>();

  /** Returns the outcome of {@code submission}, which is unknown if it has a key. */
  public Completion completeCall(Submission submission, long submittedNs, Refusal refusal) {
    Completion completion = ClientProtocol.createUnconnectedCompletion(submission, refusal);
    RequestId id = completion.id();
    if (id != null && firstSubmittedNs.size() < MAX_CALL_COUNT) {
      firstSubmittedNs.putIfAbsent(id, submittedNs);
    }
    return completion;
  }

  /** Returns when the first call with {@code id} was submitted, or null if it is none of these. */
  public @Nullable Long findSubmittedNs(RequestId id) {
    return firstSubmittedNs.get(id);
  }
}
