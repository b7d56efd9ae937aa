package dev.tenure.testkit;

import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;

/** A runner that falsifies the claims of every run, so that a checker has something to find. */
public final class PlantedBug implements EventRunner {
  private final EventRunner runner;
  private final BiFunction<ContextKey, Claim, Claim> mutation;

  private PlantedBug(ApplicationCode application, BiFunction<ContextKey, Claim, Claim> mutation) {
    this.runner = new ApplicationRunner(application);
    this.mutation = mutation;
  }

  /** Makes the commit protocol accept plans whose reads of application contexts are stale. */
  public static EventRunner skipValidation(ApplicationCode application) {
    return new PlantedBug(
        application,
        (context, claim) ->
            context.isSystem() || claim.effect() instanceof Effect.Add
                ? claim
                : new Claim(claim.key(), Guard.ANY, claim.effect()));
  }

  /**
   * Makes it accept stale reads of the units that a plan does not write, as snapshot isolation
   * does.
   */
  public static EventRunner skipReadValidation(ApplicationCode application) {
    return new PlantedBug(
        application,
        (_, claim) ->
            claim.hasEffect() || !UnitKeys.hasPrefix(claim.key(), UnitKeys.FIELDS)
                ? claim
                : new Claim(claim.key(), Guard.ANY, Effect.NONE));
  }

  /** Discards the effects that {@code isLost} selects. */
  public static EventRunner loseEffects(
      ApplicationCode application, BiPredicate<ContextKey, Claim> isLost) {
    return new PlantedBug(
        application,
        (context, claim) ->
            isLost.test(context, claim)
                ? new Claim(claim.key(), claim.guard(), Effect.NONE)
                : claim);
  }

  @Override
  public RunResult runEvent(EventInput input, StateView view) {
    RunResult result = runner.runEvent(input, view);
    return result instanceof RunResult.Planned planned
        ? new RunResult.Planned(
            new Footprint(
                new ArrayList<>(
                    planned.footprint().contexts().stream().map(this::mutateClaims).toList())),
            planned.isRejected(),
            planned.result())
        : result;
  }

  @Override
  public ContextKey findDominator(EventInput input, StateView view) {
    return runner.findDominator(input, view);
  }

  /** Range claims are dropped too, since they would detect the stale reads by themselves. */
  private ContextClaims mutateClaims(ContextClaims claims) {
    return new ContextClaims(
        claims.shard(),
        claims.context(),
        claims.level(),
        claims.claims().stream()
            .filter(claim -> !(claim.guard() instanceof Guard.Range))
            .map(claim -> mutation.apply(claims.context(), claim))
            .toList());
  }
}
