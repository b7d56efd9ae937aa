package dev.tenure.core.event;

import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.execution.FollowUp;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.OutboxKeys;
import dev.tenure.core.unit.SystemContexts;
import org.jspecify.annotations.Nullable;

/**
 * What a running event invokes, and why this shard coordinates it. For operators.
 *
 * @param invocation encoded; empty for a follow-up that this node has yet to fetch
 * @param anchor the contended context for which another shard has handed it here, if any
 */
@SuppressWarnings("ArrayRecordComponent")
public record EventDescription(byte[] invocation, @Nullable ContextKey anchor) {
  /**
   * Describes the event of {@code attempt}, or returns null if none is running. Event loop only.
   */
  public static @Nullable EventDescription find(EventCoordinator events, AttemptId attempt) {
    if (!(events.coordinator.findListener(attempt) instanceof Event event)) {
      return null;
    }
    EventSpec spec = event.getSpec();
    return new EventDescription(
        spec.isFollowUp() ? readFollowUp(events, spec.payload()) : spec.payload(),
        spec.handedDownFor());
  }

  private static byte[] readFollowUp(EventCoordinator events, byte[] key) {
    int ownShard = events.leader.getShard();
    byte[] followUp =
        new PlanningView(events.nodeState, ownShard)
            .readUnitOrAssume(
                OutboxKeys.getShard(key, ownShard),
                SystemContexts.OUTBOX,
                OutboxKeys.removeShard(key),
                null);
    try {
      return followUp == null ? new byte[0] : FollowUp.decode(followUp).invocation().encode();
    } catch (MalformedDataException _) {
      // Its run makes it a dead letter.
      return new byte[0];
    }
  }
}
