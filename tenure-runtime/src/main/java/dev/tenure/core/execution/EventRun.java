package dev.tenure.core.execution;

import dev.tenure.Tenure;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.hook.AbortReason;
import dev.tenure.core.hook.ContextObject;
import dev.tenure.core.hook.ContextState;
import dev.tenure.core.hook.RegionalRulesListener;
import dev.tenure.core.hook.RunHandler;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.listing.ContextFilter;
import dev.tenure.core.listing.IndexQuery;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.refusal.RequiredRoles;
import dev.tenure.core.request.Caller;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunReport;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.TargetClassMark;
import dev.tenure.core.transaction.CounterProfiles;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.value.StackTraces;
import dev.tenure.core.watch.WatchedResult;
import dev.tenure.spi.CurrentEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One run of one event, from the payload to the {@link RunResult}.
 *
 * <p>A run ends in one of three ways. It is <i>aborted</i>, which overrides whatever the code did
 * next. An exception leaves the target: then the writes are dropped and the guards stay, since the
 * rejection is only as valid as what the code read. Or the code returns. One thread uses a run.
 */
final class EventRun implements RunHandler {
  private final ApplicationCatalog catalog;
  private final EventInput input;
  private final RunScope scope;
  private final Transaction transaction;
  private final ContextTable table;
  private final Outbox outbox;
  private final EventServices services;
  private final Caller caller;
  private @Nullable Invocation invocation;
  private byte[] result = {};
  private boolean isRejected;

  private RequiredRoles requiredRoles = RequiredRoles.NONE;

  /** Set if the caller lacks a role, so that no code has run. */
  private @Nullable Refusal roleRefusal;

  private String rejectionReason = "";

  /** That of a follow-up's rejection. */
  private String stackTrace = "";

  /** Set once the event's own method is called. */
  private @Nullable MethodModel enteredMethod;

  private RunReport.@Nullable UndeclaredException undeclaredException;

  /** Opens the run's scope on this thread. {@link #executeEvent} closes it. */
  EventRun(
      ApplicationCatalog catalog,
      CounterProfiles counterProfiles,
      EventInput input,
      StateView view,
      boolean isStrict) {
    this.catalog = catalog;
    this.input = input;
    this.scope = RunScope.open(this, input.stepBudget(), input.isShort());
    this.transaction = new Transaction(view, input.isOnEventLoop(), scope, counterProfiles);
    if (isStrict) {
      transaction.readAllShares();
    }
    this.table = new ContextTable(catalog, transaction, scope, input, isStrict);
    this.outbox = new Outbox(table, input);
    this.services = new EventServices(table, outbox, input);
    this.caller = table.isClientInput() ? Caller.ofPayload(input.payload()) : Caller.ADMIN;
  }

  /**
   * Returns the result, or null if the event needs a strict run: one with a strict {@link
   * OwnershipCheck}, which reads all shares of each split counter.
   */
  @Nullable RunResult executeEvent() {
    try (table) {
      runInScope();
      return needsStrictRun() || !trySettleShares() ? null : createResult();
    }
  }

  /** A limit counts only if no earlier use of a context should have thrown. */
  private boolean needsStrictRun() {
    OwnershipCheck check = table.getOwnershipCheck();
    AbortReason reason = scope.getAbortReason();
    boolean isAtLimit =
        reason == AbortReason.LIMIT_EXCEEDED || reason == AbortReason.STEPS_EXHAUSTED;
    return check.needsStrictRun() || (isAtLimit && check.hasPendingUses() && !isAbandoned());
  }

  /** An incomplete run has no footprint, and an abandoned one has no time for another run. */
  private boolean trySettleShares() {
    AbortReason reason = scope.getAbortReason();
    return reason == AbortReason.CACHE_MISS
        || reason == AbortReason.NEEDS_WORKER
        || transaction.hasDeferredMiss()
        || transaction.trySettleShares(/* hasEffects= */ reason == null && !isRejected)
        || (reason != null && isAbandoned());
  }

  private void runInScope() {
    try (scope) {
      CurrentEvent.bindRuntime(services);
      runCode();
      if (scope.getAbortReason() == null) {
        table.getOwnershipCheck().validatePendingUses();
      }
    } catch (Throwable thrown) {
      scope.noteThrown(thrown);
      var _ =
          scope.abort(
              AbortReason.LIMIT_EXCEEDED,
              "encoding the event's exception threw " + thrown.getClass().getName());
    } finally {
      CurrentEvent.unbindRuntime();
    }
  }

  @Override
  public ContextState beginConstruction(ContextObject object) {
    return table.beginConstruction(object);
  }

  @Override
  public boolean isAbandoned() {
    return transaction.getView().isAbandoned();
  }

  @Override
  public RegionalRulesListener getRulesListener() {
    return catalog.getRulesListener();
  }

  @Override
  public void checkIdentityComparison(Object first, Object second) {
    catalog.getIdentityCheck().checkComparison(first, second, table);
  }

  @Override
  public boolean tryAcquireTrace(Class<?> type) {
    return invocation != null
        && catalog.getRejections().tryAcquireTrace(type, invocation.methodId(), input.timeUs());
  }

  private void runCode() {
    try {
      Invocation event = isFollowUp() ? takeFollowUp() : decodeInvocation();
      if (event != null) {
        invocation = event;
        result =
            event.kind() == Invocation.Kind.SYSTEM_EVENT
                ? runSystemEvent(event)
                : runApplicationEvent(event);
      }
      RuntimeException rejection = scope.findRejection();
      if (rejection != null) {
        throw rejection;
      }
    } catch (Throwable thrown) {
      scope.noteThrown(thrown);
      if (scope.getAbortReason() == null) {
        Throwable cause = Objects.requireNonNullElse(scope.findRejection(), thrown);
        rejectEvent(
            cause instanceof MalformedDataException
                ? new IllegalArgumentException("malformed data: " + cause.getMessage())
                : cause);
      }
    }
  }

  /** Returns null for a call of a migration that has nothing left to do. */
  private @Nullable Invocation decodeInvocation() {
    Invocation event = Invocation.decode(input.payload());
    return input.origin() == EventInput.Origin.SYSTEM
        ? SystemEvents.resolveMigrationCall(event, table)
        : event;
  }

  /** Returns the invocation of this run's follow-up, or null if that is gone or has ended. */
  private @Nullable Invocation takeFollowUp() {
    FollowUp followUp = outbox.takeFollowUp(input.payload());
    if (followUp == null) {
      return null;
    }
    // A miss during the check fetches for the whole invocation.
    invocation = followUp.invocation();
    return new Recipients(table).checkRecipients(followUp) ? invocation : null;
  }

  private byte[] runSystemEvent(Invocation event) {
    if (event.methodId() == IndexQuery.EVENT_NUMBER) {
      IndexQuery query = IndexQuery.readFrom(new ByteReader(event.arguments()));
      ClassModel model = catalog.getContextClass(query.classId()).model;
      IntPredicate isVisible =
          classId -> Permissions.mayFindInstances(caller, catalog.getSchema().findClass(classId));
      return authorizeCaller(model.getSearchRoles(), model)
          ? table.getIndexChanges().findContexts(query, isVisible).encode()
          : new byte[0];
    } else if (input.origin() == EventInput.Origin.CLIENT
        && event.methodId() != ContextFilter.EVENT_NUMBER) {
      throw new IllegalArgumentException("a client cannot invoke system event " + event.methodId());
    }
    return SystemEvents.runEvent(event, table, outbox, input.activeVersion());
  }

  private byte[] runApplicationEvent(Invocation event) throws Throwable {
    outbox.setSender(event);
    catalog.reportInitializerRules();
    table.setResolvingCall(true);
    MethodModel method = catalog.getMethods().findMethod(event, !table.isClientInput(), table);
    Object target = null;
    if (!method.isConstructor()) {
      // The first context that a run locates is the one whose home the reply reports.
      table.getInstance(event.findRoutingContext()).getUnits();
      table.enterTarget(event.target());
      target = table.resolveContext(event.target(), method.getDeclaringClass());
      if (event.targetClassId() != TargetClassMark.NO_CLASS) {
        table.resolveContext(
            event.target(), catalog.getContextClass(event.targetClassId()).model.getType());
      }
    }
    if (table.isClientInput()) {
      ClassModel targetClass =
          catalog
              .getSchema()
              .getClassModel(target == null ? method.getDeclaringClass() : target.getClass());
      if (!authorizeCaller(Permissions.getCallRoles(targetClass, method), method)) {
        return new byte[0];
      }
    }
    @Nullable Object[] arguments =
        method.decodeArguments(
            event.arguments(), isFollowUp() ? new FollowUpResolver(table) : table);
    // The target and every context among the arguments must exist.
    table.openInstances();
    table.setResolvingCall(false);
    enteredMethod = method;
    Object returned = method.invoke(target, arguments);
    if (method.isConstructor()) {
      returned = Tenure.getRef(Objects.requireNonNull(returned));
    }
    // Nobody receives the result of a follow-up.
    byte[] encoded = isFollowUp() ? new byte[0] : method.encodeResult(returned, table);
    table.flushFinalValues();
    table.finishIndexChanges();
    outbox.addressSentCalls();
    if (table.hasGraphChanges()) {
      new GraphCompletion(catalog, table).completeChanges(outbox);
    }
    outbox.storeSentCalls();
    services.storeMessages();
    return encoded;
  }

  /** Returns whether the caller has {@code roles}, which then also protect the outcome. */
  private boolean authorizeCaller(RequiredRoles roles, Object subject) {
    requiredRoles = roles;
    roleRefusal = Permissions.findRoleRefusal(caller, roles, subject);
    return roleRefusal == null;
  }

  private void rejectEvent(Throwable thrown) {
    isRejected = true;
    boolean hasFrames = isFollowUp() || acquireFrames(thrown);
    if (isFollowUp()) {
      rejectionReason = String.valueOf(thrown.toString());
      stackTrace = StackTraces.formatChain(thrown);
    } else {
      result =
          StackTraces.encodeChain(
              thrown,
              each -> catalog.getSchema().encodeException(each, table),
              hasFrames,
              this::acquireFrames);
    }
    if (enteredMethod != null
        && !catalog.getRejections().isDeclared(thrown, hasFrames, enteredMethod)) {
      undeclaredException = Rejections.describeUndeclared(thrown, hasFrames, result, stackTrace);
    }
  }

  /** Returns whether the frames of {@code exception} may be read. */
  private boolean acquireFrames(Throwable exception) {
    return catalog.getRejections().hasApplicationClass(exception)
        ? exception.getStackTrace().length > 0
        : tryAcquireTrace(exception.getClass());
  }

  private RunReport createReport(boolean isDeadLetter) {
    List<RunReport.Line> lines = scope.getLogLines();
    return invocation == null
            || invocation.kind() == Invocation.Kind.SYSTEM_EVENT
            || (!isFollowUp() && lines.isEmpty() && undeclaredException == null)
        ? RunReport.EMPTY
        : new RunReport(
            invocation.methodId(), invocation.target(), isDeadLetter, lines, undeclaredException);
  }

  private RunResult createResult() {
    AbortReason abortReason = scope.getAbortReason();
    if (abortReason == AbortReason.NEEDS_WORKER) {
      return RunResult.Incomplete.NEEDS_WORKER;
    } else if (abortReason == AbortReason.CACHE_MISS || transaction.hasDeferredMiss()) {
      new Prefetcher(catalog, transaction).prefetchContexts(table.getInstances(), invocation);
      return RunResult.Incomplete.CACHE_MISS;
    }
    if (abortReason == AbortReason.INCOMPLETE_INDEX) {
      return new RunResult.LimitExceeded(
          transaction.buildFootprint(false), IndexChanges.createRefusal(scope.getAbortMessage()));
    }
    boolean mayGetMoreSteps =
        abortReason == AbortReason.STEPS_EXHAUSTED
            && input.stepBudget() < EventInput.MAX_FOLLOW_UP_STEPS;
    boolean isRetried = mayGetMoreSteps || abortReason == AbortReason.NODE_FAILURE;
    if (isFollowUp() && !isRetried && (isRejected || abortReason != null)) {
      return planDeadLetter(abortReason != null ? scope.getAbortMessage() : rejectionReason);
    } else if (abortReason != null) {
      RefusalCause cause =
          abortReason == AbortReason.STEPS_EXHAUSTED
              ? RefusalCause.STEP_LIMIT
              : RefusalCause.RUN_LIMIT;
      return new RunResult.LimitExceeded(
          transaction.buildFootprint(false), cause.createRefusal(scope.getAbortMessage()));
    }
    Footprint footprint = transaction.buildResultFootprint(!isRejected);
    Refusal refusal =
        roleRefusal == null ? Permissions.findWriteRefusal(caller, footprint) : roleRefusal;
    if (refusal == null && table.isClientInput() && Invocation.isWatched(input.payload())) {
      List<WatchedResult.Source> sources = new ArrayList<>();
      transaction.forEachOpenContext(
          units -> sources.add(new WatchedResult.Source(units.getShard(), units.getKey())));
      WatchedResult watched = new WatchedResult(sources, result);
      refusal = Permissions.findWatchRefusal(footprint, watched);
      result = watched.encode();
    }
    return refusal == null
        ? new RunResult.Planned(
            footprint, isRejected, result, createReport(/* isDeadLetter= */ false), requiredRoles)
        : new RunResult.LimitExceeded(transaction.buildFootprint(false), refusal);
  }

  private RunResult planDeadLetter(String reason) {
    transaction.discardWrites();
    if (scope.getAbortReason() == AbortReason.STEPS_EXHAUSTED && !services.hasReadTimeOrSeed()) {
      // This run changes nothing, so under its guards an equal call would take the same steps.
      outbox.storeRepetitionsAsDeadLetters(input.payload(), reason);
    }
    outbox.storeDeadLetter(input.payload(), reason, stackTrace);
    return new RunResult.Planned(
        transaction.buildFootprint(true),
        false,
        new byte[0],
        createReport(/* isDeadLetter= */ true),
        RequiredRoles.NONE);
  }

  private boolean isFollowUp() {
    return input.origin() == EventInput.Origin.FOLLOW_UP;
  }
}
