package dev.tenure.core.recovery;

import dev.tenure.core.unit.ContextKey;
import java.io.IOException;
import java.util.List;
import java.util.stream.Gatherers;

/** What a reconciliation has found about contexts. */
public enum Damage {
  LOST(1, "%s is lost: only the lost part of the log of shard %3$d had it."),
  OUTDATED(1, "%s was deleted or has moved, so its outdated instance on shard %3$d is discarded."),
  /** Its contexts are pairs of an owner and a member. It is not repaired. */
  BROKEN_EDGE(
      2,
      "%s and %s disagree on whether the first owns the second: an event survives only in part.");

  /** Receives damage before it is repaired, so a repeated attempt may report it again. */
  @FunctionalInterface
  public interface Listener {
    void reportDamage(Damage damage, List<ContextKey> contexts, int shard) throws IOException;
  }

  private final int contextsPerLine;
  private final String template;

  Damage(int contextsPerLine, String template) {
    this.contextsPerLine = contextsPerLine;
    this.template = template;
  }

  /** Returns the lines for one report, given the {@code contextNames} of its contexts. */
  public List<String> describe(List<String> contextNames, int shard) {
    return contextNames.stream()
        .gather(Gatherers.windowFixed(contextsPerLine))
        .map(names -> template.formatted(names.getFirst(), names.getLast(), shard))
        .toList();
  }
}
