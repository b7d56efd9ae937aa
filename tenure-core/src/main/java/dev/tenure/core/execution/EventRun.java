package dev.tenure.core.execution;

import dev.tenure.Tenure;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.hook.AbortReason;
import dev.tenure.core.hook.ContextObject;
import dev.tenure.core.hook.ContextState;
import dev.tenure.core.hook.RunHandler;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.transaction.CounterProfiles;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.spi.CurrentEvent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One run of one event, from the payload to the {@link RunResult}.
 *
 * <p>A run ends in one of three ways. It is <i>aborted</i>, which overrides whatever the code did
 * next. An exception leaves the target: then the writes are dropped and the guards stay, since the
 * rejection is only as valid as what the code read. Or the code returns. One thread uses a run.
 */
final class EventRun implements RunHandler {
  private static final int MAX_REASON_LENGTH = 2_000;

  /**
   * Fixed, since a follow-up that exhausts its budget becomes a dead letter and gets no larger one.
   */
  private static final long FOLLOW_UP_STEP_BUDGET = 100_000_000;

  private final ApplicationCatalog catalog;
  private final EventInput input;
  private final RunScope scope;
  private final Transaction transaction;
  private final ContextTable table;
  private final Outbox outbox;
  private @Nullable Invocation invocation;
  private byte[] result = {};
  private boolean isRejected;
  private String rejectionReason = "";

  /** Opens the run's scope on this thread. {@link #executeEvent} closes it. */
  EventRun(
      ApplicationCatalog catalog,
      CounterProfiles counterProfiles,
      EventInput input,
      StateView view,
      boolean isStrict) {
    this.catalog = catalog;
    this.input = input;
    long stepBudget =
        isFollowUp() && !input.isOnEventLoop() ? FOLLOW_UP_STEP_BUDGET : input.stepBudget();
    this.scope = RunScope.open(this, stepBudget, input.isOnEventLoop());
    this.transaction = new Transaction(view, scope, counterProfiles);
    this.table = new ContextTable(catalog, transaction, scope, input, isStrict);
    this.outbox = new Outbox(transaction, input);
  }

  /**
   * Returns the result, or null if the event has to run again with a strict {@link OwnershipCheck}.
   */
  @Nullable RunResult executeEvent() {
    try (scope) {
      CurrentEvent.bindRuntime(new EventServices(table, outbox, input));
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
    return table.getOwnershipCheck().needsStrictRun() ? null : createResult();
  }

  @Override
  public ContextState beginConstruction(ContextObject object) {
    return table.beginConstruction(object);
  }

  @Override
  public boolean isAbandoned() {
    return transaction.getView().isAbandoned();
  }

  private void runCode() {
    try {
      byte[] payload = isFollowUp() ? outbox.takeFollowUp() : input.payload();
      if (payload != null) {
        invocation = Invocation.decode(payload);
        result =
            invocation.kind() == Invocation.Kind.SYSTEM_EVENT
                ? runSystemEvent(invocation)
                : runApplicationEvent(invocation);
      }
    } catch (Throwable thrown) {
      scope.noteThrown(thrown);
      if (scope.getAbortReason() == null) {
        rejectEvent(
            thrown instanceof MalformedDataException
                ? new IllegalArgumentException("malformed data: " + thrown.getMessage())
                : thrown);
      }
    }
  }

  private byte[] runSystemEvent(Invocation event) {
    if (input.origin() == EventInput.Origin.CLIENT) {
      throw new IllegalArgumentException("a client cannot invoke system event " + event.methodId());
    }
    return SystemEvents.runEvent(event, table, outbox);
  }

  private byte[] runApplicationEvent(Invocation event) throws Throwable {
    MethodModel method = findMethod(event);
    Object target = null;
    if (!method.isConstructor()) {
      // The first context that a run locates is the one whose home the reply reports.
      table.getInstance(event.findRoutingContext()).getUnits();
      table.enterTarget(event.target());
      target = table.resolveContext(event.target(), method.getDeclaringClass());
    }
    @Nullable Object[] arguments = method.decodeArguments(event.arguments(), table);
    // The target and every context among the arguments must exist.
    table.getInstances().forEach(ContextInstance::getUnits);
    Object returned = method.invoke(target, arguments);
    if (method.isConstructor()) {
      ContextInstance.of(Objects.requireNonNull(returned)).finishConstruction();
      returned = Tenure.getRef(returned);
    }
    byte[] encoded = method.encodeResult(returned, table);
    table.flushFinalValues();
    if (table.hasGraphChanges()) {
      new GraphCompletion(catalog, table).completeChanges(outbox);
    }
    return encoded;
  }

  private MethodModel findMethod(Invocation event) {
    MethodModel method = catalog.getSchema().findMethod(event.methodId());
    boolean isCreation = event.kind() != Invocation.Kind.CALL;
    if (method == null || method.isConstructor() != isCreation) {
      throw new IllegalArgumentException(
          "the deployed application has no public "
              + (isCreation ? "constructor" : "method")
              + " with id "
              + Integer.toHexString(event.methodId())
              + " for "
              + catalog.describeContext(event.target())
              + "; the caller may use another version of the class");
    }
    return method;
  }

  private void rejectEvent(Throwable thrown) {
    isRejected = true;
    if (isFollowUp()) {
      rejectionReason = String.valueOf(thrown.toString());
    } else {
      result = catalog.getSchema().encodeException(thrown, table);
    }
  }

  private RunResult createResult() {
    AbortReason abortReason = scope.getAbortReason();
    if (abortReason == AbortReason.NEEDS_WORKER) {
      return RunResult.Incomplete.NEEDS_WORKER;
    } else if (abortReason == AbortReason.CACHE_MISS) {
      new Prefetcher(transaction).prefetchContexts(table.getInstances(), invocation);
      return RunResult.Incomplete.CACHE_MISS;
    }
    table.getInstances().forEach(ContextInstance::claimExistence);
    if (isFollowUp() && (isRejected || abortReason != null)) {
      return planDeadLetter(abortReason != null ? scope.getAbortMessage() : rejectionReason);
    } else if (abortReason != null) {
      return new RunResult.LimitExceeded(
          transaction.buildFootprint(false),
          scope.getAbortMessage(),
          abortReason == AbortReason.STEPS_EXHAUSTED);
    }
    return new RunResult.Planned(transaction.buildFootprint(!isRejected), isRejected, result);
  }

  private RunResult planDeadLetter(String reason) {
    transaction.discardWrites();
    MethodModel method =
        invocation == null ? null : catalog.getSchema().findMethod(invocation.methodId());
    outbox.storeDeadLetter(
        invocation == null ? "" : catalog.describeContext(invocation.target()),
        method == null ? "(unknown)" : method.toString(),
        reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)));
    return new RunResult.Planned(transaction.buildFootprint(true), false, new byte[0]);
  }

  private boolean isFollowUp() {
    return input.origin() == EventInput.Origin.FOLLOW_UP;
  }
}
