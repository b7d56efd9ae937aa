package dev.tenure.core.event;

import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;

/** The refusals of events that have a fixed text. */
public final class EventRefusals {
  public static final Refusal OUTCOMES_FULL =
      RefusalCause.STORAGE_FULL.createRefusal(
          "storage full: the shard has no room for this outcome until older ones expire");

  public static final Refusal OVERRUN =
      RefusalCause.RUN_LIMIT.createRefusal("the event's code ran until its deadline");

  public static final Refusal STALE_OVERRUN =
      RefusalCause.STALE_OVERRUN.createRefusal(
          "deadline exceeded: " + OVERRUN.reason() + " on stale state");

  static final Refusal UNVALIDATED_OVERRUN =
      RefusalCause.DEADLINE.createRefusal(
          "deadline exceeded: " + OVERRUN.reason() + ", and a shard did not validate its reads");

  static final Refusal STARVATION =
      RefusalCause.STARVATION.createRefusal(
          "deadline exceeded: other events keep writing what the event reads");

  static final Refusal LATE_START =
      RefusalCause.DEADLINE.createRefusal("deadline exceeded before the event could start");

  private EventRefusals() {}
}
