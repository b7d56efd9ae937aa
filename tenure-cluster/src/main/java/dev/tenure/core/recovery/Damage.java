package dev.tenure.core.recovery;

import dev.tenure.core.unit.ContextKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/** What a reconciliation has found about contexts. A stored report depends on the order. */
public enum Damage {
  LOST("%s is lost: only the lost part of the log of shard %d had it."),
  OUTDATED("%s was deleted or has moved, so its outdated instance on shard %d is discarded."),
  /** Its contexts are pairs of an owner and a member. It is not repaired. */
  BROKEN_EDGE(
      "%s and %s disagree on whether the first owns the second: an event survives only in part."),
  /** Like {@link #BROKEN_EDGE}, but the member's excess references are removed. */
  STALE_EDGE("%s no longer has some references to %s, so their record is removed."),
  /** Its contexts are those that one event wrote, on any shard. It is not repaired. */
  PARTIAL_EVENT("Shard %d lost its part of an event that wrote %s."),
  /** The partial events of one pair of shards whose contexts are no longer recorded. */
  EARLIER_PARTIAL_EVENTS(
      "Shard %d lost its part of %d earlier events, whose contexts are no longer recorded."),
  /** Like {@link #PARTIAL_EVENT}, but the shard may have applied it and overwritten its record. */
  UNCONFIRMED_EVENT("Shard %d may or may not have its part of an event that wrote %s."),
  /**
   * Like {@link #PARTIAL_EVENT}, but an interrupted recovery may have overwritten the evidence of a
   * whole loss.
   */
  PARTIAL_OR_LOST_EVENT(
      "Shard %d lost its part of an event that wrote %s, and the other shards may have lost theirs."),
  /** It is not repaired. */
  SPLIT_COUNTER(
      "A counter of %s was split into shares, so after the recovery of shard %d it may lack any addition since the split.");

  /** Receives damage before it is repaired, so a repeated attempt may report it again. */
  @FunctionalInterface
  public interface Listener {
    /**
     * {@code omittedCount} is the number of further contexts of one event, or the number of {@link
     * Damage#EARLIER_PARTIAL_EVENTS}, and otherwise 0.
     */
    void reportDamage(Damage damage, List<ContextKey> contexts, int shard, long omittedCount)
        throws IOException;
  }

  private final String template;

  Damage(String template) {
    this.template = template;
  }

  /** Returns the lines for one report, given the {@code contextNames} of its contexts. */
  public List<String> describe(List<String> contextNames, int shard, long omittedCount) {
    return switch (this) {
      case LOST, OUTDATED, SPLIT_COUNTER ->
          contextNames.stream().map(name -> template.formatted(name, shard)).toList();
      case BROKEN_EDGE, STALE_EDGE ->
          contextNames.stream()
              .gather(Gatherers.windowFixed(2))
              .map(names -> template.formatted(names.getFirst(), names.getLast()))
              .toList();
      case PARTIAL_EVENT, UNCONFIRMED_EVENT, PARTIAL_OR_LOST_EVENT ->
          List.of(template.formatted(shard, joinNames(contextNames, omittedCount)));
      case EARLIER_PARTIAL_EVENTS -> List.of(template.formatted(shard, omittedCount));
    };
  }

  private static String joinNames(List<String> contextNames, long omittedCount) {
    List<String> names = new ArrayList<>(contextNames);
    if (omittedCount > 0) {
      names.add(omittedCount + " unrecorded contexts");
    }
    return names.isEmpty() ? "only follow-ups" : String.join(", ", names);
  }
}
