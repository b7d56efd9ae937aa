package dev.tenure.core.execution;

import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.escrow.CounterProfile;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.hook.RegionalRulesListener;
import dev.tenure.core.ownership.Dominators;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import dev.tenure.core.schema.CallAliases;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.store.UnitReader;
import dev.tenure.core.transaction.CounterProfiles;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.OutboxKeys;
import dev.tenure.core.unit.SystemContexts;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the events of one loaded application on one node. Thread-safe. */
public final class ApplicationRunner implements EventRunner {
  private final ApplicationCatalog catalog;
  private final CallAliases aliases;
  private final CounterProfiles counterProfiles = new CounterProfiles();

  /** Creates a runner without deployments, whose nodes share one JVM and so its regional rules. */
  public ApplicationRunner(ApplicationCode code) {
    this.catalog = new ApplicationCatalog(code, VersionHistory.EMPTY, RegionalRulesListener.NONE);
    this.aliases = new CallAliases(catalog.getSchema());
  }

  public ApplicationRunner(
      ApplicationCode code, VersionHistory history, RegionalRulesCheck rulesCheck) {
    this.catalog = new ApplicationCatalog(code, history, rulesCheck);
    this.aliases = new CallAliases(catalog.getSchema());
  }

  @Override
  public RunResult runEvent(EventInput input, StateView view) {
    RunResult result = new EventRun(catalog, counterProfiles, input, view, false).executeEvent();
    return result != null
        ? result
        : Objects.requireNonNull(
            new EventRun(catalog, counterProfiles, input, view, true).executeEvent());
  }

  @Override
  public @Nullable ContextKey findDominator(EventInput input, StateView view) {
    byte[] payload =
        input.origin() == EventInput.Origin.FOLLOW_UP
            ? view.readUnit(
                OutboxKeys.getShard(input.payload(), view.getCoordinatorShard()),
                SystemContexts.OUTBOX,
                OutboxKeys.removeShard(input.payload()))
            : input.payload();
    try {
      ContextKey target = payload == null ? null : FollowUp.decode(payload).invocation().target();
      return target == null || target.isSystem() ? null : Dominators.findDominator(view, target);
    } catch (MalformedDataException _) {
      // The run rejects the payload.
      return null;
    }
  }

  /**
   * Creates the method handles that the first event of each class and method would otherwise create
   * on the loop. Runs no application code.
   */
  public void createMethodHandles() {
    for (ClassModel model : catalog.getSchema().getClasses()) {
      if (!Modifier.isAbstract(model.getType().getModifiers())) {
        var _ = catalog.getContextClass(model.getId()).getPrototype();
        catalog.getSchema().listEntryPoints(model).forEach(MethodModel::prepareInvoker);
      }
    }
  }

  /**
   * Returns how many indexes are incomplete according to the {@code store} of a hash shard, or also
   * unverified if {@code includesUnverified}.
   */
  public long countUnfinishedIndexes(UnitReader store, boolean includesUnverified) {
    IndexStates states =
        IndexStates.decode(store.getValue(SystemContexts.INDEXES, IndexStates.KEY));
    return catalog.listIndexes().stream()
        .filter(index ->
            includesUnverified
                ? !states.isVerified(index.build())
                : !index.isComplete(
                    states, key -> store.getValue(SystemContexts.INDEXES, key) != null))
        .count();
  }

  public LostIdentityCheck getIdentityCheck() {
    return catalog.getIdentityCheck();
  }

  @Override
  public List<Long> computeAliasHashes(byte[] payload) {
    return aliases.computeAliasHashes(payload);
  }

  @Override
  public @Nullable String findMethodName(int methodId) {
    MethodModel method = catalog.getSchema().findMethod(methodId);
    return method == null ? null : method.toString();
  }

  @Override
  public boolean hasDroppedSubclass(int rootId) {
    return catalog.hasDroppedSubclass(rootId);
  }

  @Override
  public String describeContext(ContextKey context) {
    return catalog.describeContext(context);
  }

  /**
   * Parses the result of {@link #describeContext}. The class name may be qualified.
   *
   * @throws IllegalArgumentException if {@code name} does not name exactly one context class
   */
  public ContextKey parseContextKey(String name) {
    return catalog.parseContextKey(name);
  }

  /**
   * Returns a name such as {@code enrolled}, {@code roster.size()} or {@code (owner Course/CS101)}.
   */
  public String describeUnit(ContextKey context, byte[] unitKey) {
    return catalog.describeUnit(context, unitKey);
  }

  /**
   * Returns the source line that last made this node read the counter {@code unitKey} exactly, in
   * any context of the class of {@code context}, or null if none has.
   */
  public @Nullable String findExactReadSite(ContextKey context, byte[] unitKey) {
    CounterProfile profile = counterProfiles.findProfile(context, unitKey);
    return profile == null ? null : profile.getExactReadSite();
  }
}
