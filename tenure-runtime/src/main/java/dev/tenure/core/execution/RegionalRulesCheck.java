package dev.tenure.core.execution;

import dev.tenure.core.hook.AbortReason;
import dev.tenure.core.hook.CurrencyHooks;
import dev.tenure.core.hook.RegionalRulesListener;
import dev.tenure.core.hook.RunScope;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Aborts each run that uses a time zone or currency for which this node's JDK has other rules than
 * the cluster has recorded, so that an event has one result on every node. Thread-safe.
 */
public final class RegionalRulesCheck implements RegionalRulesListener {
  private final boolean isRecorded;
  private final Set<String> differentIds;

  /** The different ids that one of the two databases lacks. */
  private final List<String> unsharedIds;

  private volatile boolean needsRecording;
  private volatile boolean hasRefusedEvent;

  /** Creates the check of a cluster with the rules {@code recorded}, off the event loop. */
  public RegionalRulesCheck(RegionalRules recorded) {
    isRecorded = !recorded.isEmpty();
    RegionalRules local = isRecorded ? RegionalRules.getLocal() : recorded;
    differentIds = Collections.unmodifiableSet(recorded.findDifferentIds(local));
    unsharedIds =
        differentIds.stream()
            .filter(
                id -> recorded.digestsById().containsKey(id) != local.digestsById().containsKey(id))
            .toList();
  }

  public Set<String> getDifferentIds() {
    return differentIds;
  }

  /** Returns whether a run waits for the cluster to record its rules. */
  public boolean needsRecording() {
    return needsRecording;
  }

  public boolean hasRefusedEvent() {
    return hasRefusedEvent;
  }

  @Override
  public void onRulesUsed(String id) {
    requireRecording();
    if (differentIds.contains(id)) {
      refuseEvent(id);
    }
  }

  @Override
  public void onIdsSearched(Predicate<String> isSearched) {
    requireRecording();
    unsharedIds.stream().filter(isSearched).forEach(this::refuseEvent);
  }

  private void requireRecording() {
    if (!isRecorded) {
      needsRecording = true;
      // A miss with nothing to fetch repeats the run after a pause.
      throw RunScope.getCurrent().abort(AbortReason.CACHE_MISS, "");
    }
  }

  private void refuseEvent(String id) {
    hasRefusedEvent = true;
    throw RunScope.getCurrent()
        .abort(
            AbortReason.LIMIT_EXCEEDED,
            "the JDK of the node that ran the event has other rules for "
                + (CurrencyHooks.isCurrencyId(id) ? id : "time zone " + id)
                + " than the cluster; give all nodes the same JDK, and then run 'tenure deploy'");
  }
}
