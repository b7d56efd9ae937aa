package dev.tenure.server.monitor;

import dev.tenure.core.event.Explanation;
import dev.tenure.core.event.Explanation.ContextUse;
import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Explanation} with names.
 *
 * @param anchor the contended context that would coordinate the call, if there is one
 */
public record ExplainReport(
    String event,
    Explanation.Verdict verdict,
    String reason,
    Location routingContext,
    @Nullable Location anchor,
    @Nullable String dominator,
    boolean isLarge,
    boolean readsSnapshot,
    int contextCount,
    List<ContextRow> contexts) {
  /** A context and its home. */
  public record Location(String context, int shard) {}

  /** See {@link ContextUse}. */
  public record ContextRow(
      String name, int shard, long level, int unitCount, List<UnitRow> units) {}

  /** See {@link Explanation.UnitUse}. */
  public record UnitRow(String name, AccessMode mode, String guard, String effect) {}

  static ExplainReport of(
      ApplicationRunner runner,
      String event,
      Explanation explanation,
      @Nullable ContextKey anchor) {
    ContextKey dominator = explanation.dominator();
    return new ExplainReport(
        event,
        explanation.verdict(),
        explanation.reason(),
        new Location(
            runner.describeContext(explanation.routingContext()), explanation.routingShard()),
        explanation.contexts().stream()
            .filter(use -> use.context().equals(anchor))
            .map(use -> new Location(describeContext(runner, use.context()), use.shard()))
            .reduce((_, home) -> home)
            .orElse(null),
        dominator == null ? null : runner.describeContext(dominator),
        explanation.isLarge(),
        explanation.readsSnapshot(),
        explanation.contextCount(),
        explanation.contexts().stream().map(use -> createRow(runner, use)).toList());
  }

  public String toJson() {
    return JsonCodec.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this);
  }

  private static ContextRow createRow(ApplicationRunner runner, ContextUse use) {
    return new ContextRow(
        describeContext(runner, use.context()),
        use.shard(),
        use.level(),
        use.unitCount(),
        use.units().stream()
            .map(unit ->
                new UnitRow(
                    use.context().isSystem() ? "" : runner.describeUnit(use.context(), unit.key()),
                    unit.mode(),
                    unit.guard(),
                    unit.effect()))
            .toList());
  }

  private static String describeContext(ApplicationRunner runner, ContextKey context) {
    if (context.equals(SystemContexts.APPLICATION)) {
      return "(application version)";
    } else if (context.equals(SystemContexts.OUTBOX)) {
      return "(follow-up events)";
    } else if (context.equals(SystemContexts.SHARES)) {
      return "(counter shares)";
    } else if (SystemContexts.isPublication(context)) {
      return "(published messages)";
    }
    return context.isSystem() ? "(runtime state)" : runner.describeContext(context);
  }
}
