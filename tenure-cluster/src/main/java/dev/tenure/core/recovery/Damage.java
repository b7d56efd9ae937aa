package dev.tenure.core.recovery;

import dev.tenure.core.unit.ContextKey;
import java.io.IOException;
import java.util.List;

/** What a reconciliation has found about a context. */
public enum Damage {
  LOST("%s is lost: only the lost part of the log of shard %d had it."),
  OUTDATED("%s was deleted or has moved, so its outdated instance on shard %d is discarded.");

  /** Receives damage before it is repaired, so a repeated attempt may report it again. */
  @FunctionalInterface
  public interface Listener {
    void reportDamage(Damage damage, List<ContextKey> contexts, int shard) throws IOException;
  }

  private final String template;

  Damage(String template) {
    this.template = template;
  }

  public String describe(String contextName, int shard) {
    return template.formatted(contextName, shard);
  }
}
