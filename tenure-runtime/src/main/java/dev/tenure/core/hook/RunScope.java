package dev.tenure.core.hook;

import dev.tenure.DuplicateContextException;
import dev.tenure.OwnershipException;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.escrow.TagChannel;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.RunReport;
import dev.tenure.core.value.ClassCatalog;
import dev.tenure.core.value.ConstantAliases;
import dev.tenure.core.value.ContainerOrigin;
import dev.tenure.core.value.InvalidValueException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/**
 * Binds one run to the current thread, and holds its step budget and its abort flag.
 *
 * <p>A <em>step</em> is a method entry, a loop iteration or an equivalent amount of library work.
 * An abort is sticky: the first reason is kept, every later step throws again, and no {@code catch}
 * or {@code finally} block of the application runs after it. The same holds for the handlers of a
 * <em>rejected</em> run, whose event ends with the exception. One thread uses a scope.
 */
public final class RunScope implements AutoCloseable {
  /** The budget is spent in slices of this many steps. Between slices, the handler is polled. */
  private static final int SLICE_STEPS = 1 << 16;

  /** A worker polls its deadline more often, since one step such as {@code get} can be linear. */
  private static final int WORKER_SLICE_STEPS = 1 << 8;

  /** Causes can form a cycle. */
  private static final int MAX_CAUSE_DEPTH = 8;

  private static final RunHandler NO_EVENT =
      object -> {
        throw new IllegalStateException(
            "context " + object.getClass().getName() + " can only be created inside an event");
      };

  /** Outside a run, such as when the runtime constructs a value, code has an unlimited budget. */
  private static final ThreadLocal<RunScope> CURRENT =
      ThreadLocal.withInitial(() -> new RunScope(NO_EVENT, Long.MAX_VALUE, false, null));

  static {
    // An abort may first happen with the stack almost exhausted, and a class whose initializer
    // overflows the stack stays unusable for the life of the JVM.
    var _ = AbortReason.values();
  }

  private final RunHandler handler;
  private final long stepBudget;
  private final boolean isShort;
  private final @Nullable RunScope enclosingScope;
  private final TagChannel tagChannel = new TagChannel();
  private final CallChain callChain = new CallChain(this);
  private final StackHeadroom stackHeadroom = new StackHeadroom();

  /** Null in a short run, where the step budget bounds allocation, and outside a run. */
  private final @Nullable HeapReservation heap;

  private long stepsLeftInSlice;
  private long stepsLeftAfterSlice;
  private long stepsLeftAtMemoryCheck;
  private @Nullable AbortReason abortReason;
  private String abortMessage = "";
  private @Nullable Object unaliasedValue;
  private @Nullable RuntimeException rejection;
  private @Nullable RunLog log;

  /** The API's exceptions that handlers have received, none of which names their class. */
  private @Nullable List<RuntimeException> undeclaredExceptions;

  private RunScope(
      RunHandler handler, long stepBudget, boolean isShort, @Nullable RunScope enclosingScope) {
    this.handler = handler;
    this.stepBudget = stepBudget;
    this.isShort = isShort;
    this.enclosingScope = enclosingScope;
    this.heap = isShort || enclosingScope == null ? null : new HeapReservation();
    this.stepsLeftAtMemoryCheck = stepBudget;
    startSlice(stepBudget);
  }

  /** Starts a run on the current thread, which must {@link #close} it. */
  public static RunScope open(RunHandler handler, long stepBudget, boolean isShort) {
    RunScope scope = new RunScope(handler, stepBudget, isShort, CURRENT.get());
    CURRENT.set(scope);
    return scope;
  }

  /** Bounds application code that belongs to no event. */
  public static RunScope openWithoutEvent(long stepBudget) {
    return open(NO_EVENT, stepBudget, false);
  }

  /** Bounds a static initializer, and reports its uses of regional rules. */
  public static RunScope openInitializer(long stepBudget, RegionalRulesListener rulesListener) {
    RunHandler handler =
        new RunHandler() {
          @Override
          public ContextState beginConstruction(ContextObject object) {
            return NO_EVENT.beginConstruction(object);
          }

          @Override
          public RegionalRulesListener getRulesListener() {
            return rulesListener;
          }

          @Override
          public boolean isInitializer() {
            return true;
          }
        };
    return open(handler, stepBudget, false);
  }

  public static RunScope getCurrent() {
    return CURRENT.get();
  }

  public RunHandler getHandler() {
    return handler;
  }

  public TagChannel getTagChannel() {
    return tagChannel;
  }

  /** Returns the methods of contexts that the run is inside, outermost first. */
  public String describeCallChain() {
    return callChain.toString();
  }

  public List<RunReport.Line> getLogLines() {
    return log == null ? List.of() : log.getLines();
  }

  /** Keeps a line for {@link #getLogLines}, unless the code runs outside any run. */
  void addLogLine(Level level, String loggerName, String message) {
    if (enclosingScope != null) {
      log = log == null ? new RunLog() : log;
      log.addLine(level, loggerName, message);
    }
  }

  /** Returns why the run was aborted, or null. It overrides whatever the code returned or threw. */
  public @Nullable AbortReason getAbortReason() {
    return abortReason;
  }

  public String getAbortMessage() {
    return abortMessage;
  }

  /**
   * Marks the run as aborted, unless it already is, and returns the error for the caller to throw.
   */
  public RunAbortedError abort(AbortReason reason, String message) {
    // The outermost scope outlives every run on its thread, so it must stay usable.
    if (abortReason == null && enclosingScope != null) {
      abortReason = reason;
      abortMessage = message;
      stepsLeftInSlice = -1;
    }
    return new RunAbortedError();
  }

  /**
   * Rejects the event with {@code exception}, which plain Java would not throw, so that no handler
   * of the application receives it. Returns {@code exception} for the caller to throw.
   */
  public RuntimeException reject(RuntimeException exception) {
    if (rejection == null && enclosingScope != null) {
      rejection = exception;
    }
    return exception;
  }

  /**
   * Returns the exception that rejects the event whatever the code returned or threw, or null. Call
   * it once the code has ended.
   */
  public @Nullable RuntimeException findRejection() {
    return rejection != null || undeclaredExceptions == null || undeclaredExceptions.isEmpty()
        ? rejection
        : undeclaredExceptions.getFirst();
  }

  /**
   * Rejects the event if {@code thrown} reports a value that cannot be encoded or decoded. Aborts
   * the run if it is a cache miss, an exhausted stack or heap, or a lasting effect of that.
   */
  public void noteThrown(Throwable thrown) {
    if (thrown instanceof InvalidValueException || thrown instanceof MalformedDataException) {
      var _ = reject((RuntimeException) thrown);
    } else if (thrown instanceof CacheMissException) {
      var _ = abort(AbortReason.CACHE_MISS, "");
    } else if (thrown instanceof StackOverflowError) {
      var _ =
          abortAtLimit(
              "the event overflowed its stack; bound its recursion, or replace it with a loop");
    } else if (thrown instanceof OutOfMemoryError && heap != null && heap.isHeapFilledByOthers()) {
      var _ = abort(AbortReason.NODE_FAILURE, "the node that ran the event is out of memory");
    } else if (thrown instanceof OutOfMemoryError) {
      var _ = abortAtLimit("the event ran out of memory");
    } else if (isStoredJvmFailure(thrown)) {
      var _ =
          abort(
              AbortReason.NODE_FAILURE,
              "the JVM of the node that ran the event failed to link code, which lasts if its stack or heap was exhausted; restart the node: "
                  + thrown);
    }
  }

  /**
   * The JVM repeats a failed initialization with the original error, or its text, as a cause. It
   * repeats a call site's failure without one, but the JDK's bootstrap methods accept all compiled
   * code.
   */
  private static boolean isStoredJvmFailure(Throwable thrown) {
    if (thrown instanceof BootstrapMethodError) {
      return true;
    } else if (!(thrown instanceof LinkageError || thrown instanceof InternalError)) {
      return false;
    }
    return Stream.iterate(
            thrown,
            cause -> cause != null && ClassCatalog.isJdkClass(cause.getClass()),
            Throwable::getCause)
        .limit(MAX_CAUSE_DEPTH)
        .map(Throwable::toString)
        .anyMatch(text ->
            text.contains(StackOverflowError.class.getName())
                || text.contains(OutOfMemoryError.class.getName()));
  }

  /**
   * Counts the step of entering a method that calls others, and checks the {@link StackHeadroom}.
   */
  public void enterFrame() {
    countSteps(1);
    stackHeadroom.enterFrame();
  }

  /** Precedes each return of a method that has called {@link #enterFrame}. */
  public void exitFrame() {
    stackHeadroom.exitFrame();
  }

  /** Takes {@code stepCount} steps from the budget, and aborts the run if that exhausts it. */
  public void countSteps(int stepCount) {
    stepsLeftInSlice -= stepCount;
    if (stepsLeftInSlice < 0) {
      finishSlice();
    }
  }

  /**
   * Precedes work of unbounded duration and allocation. Aborts the run if it is short, abandoned or
   * out of memory.
   */
  public void requireWorker() {
    if (isShort) {
      throw abort(AbortReason.NEEDS_WORKER, "");
    }
    checkDeadline();
    reserveBytes(0);
  }

  /**
   * Precedes a library call whose operands {@link OperandMeter} measures. A short run pays {@code
   * stepCount} steps, and another is checked as by {@link #requireWorker}.
   */
  public void beginMeteredCall(int stepCount) {
    if (isShort) {
      countSteps(stepCount);
    } else {
      requireWorker();
    }
  }

  /** Returns whether {@code value} was just passed to {@link Hooks#noteUnaliasedValue}, once. */
  @SuppressWarnings("ReferenceEquality")
  public boolean takeUnaliasedValue(@Nullable Object value) {
    boolean isUnaliased = value == unaliasedValue;
    unaliasedValue = null;
    return isUnaliased;
  }

  /** Ends the run. The guards and effects of its counters are final only after this. */
  @Override
  public void close() {
    if (heap != null) {
      heap.release();
    }
    tagChannel.settleResultTag();
    ContainerOrigin.forgetViews();
    ConstantAliases.forgetAliases();
    CURRENT.set(Objects.requireNonNull(enclosingScope));
  }

  /** See {@link Hooks#enterHandler}. */
  void enterHandler(Throwable thrown, boolean isDeclared) {
    noteThrown(thrown);
    countSteps(1);
    if (rejection != null) {
      throw rejection;
    }
    if (thrown instanceof OwnershipException || thrown instanceof DuplicateContextException) {
      if (undeclaredExceptions == null) {
        undeclaredExceptions = new ArrayList<>();
      }
      undeclaredExceptions.remove(thrown);
      if (!isDeclared) {
        undeclaredExceptions.add((RuntimeException) thrown);
      }
    }
  }

  boolean isShort() {
    return isShort;
  }

  /** See {@link RunHandler#isInitializer}. */
  boolean limitsLibraryCalls() {
    return !handler.isInitializer();
  }

  /** Takes an estimate of {@code stepCount} steps from the budget, but only that of a short run. */
  void meterSteps(long stepCount) {
    if (isShort) {
      countSteps(Math.clamp(stepCount, 0, Integer.MAX_VALUE));
    }
  }

  void setUnaliasedValue(Object value) {
    unaliasedValue = value;
  }

  CallChain getCallChain() {
    return callChain;
  }

  private void startSlice(long remainingSteps) {
    stepsLeftInSlice = Math.min(remainingSteps, heap == null ? SLICE_STEPS : WORKER_SLICE_STEPS);
    stepsLeftAfterSlice = remainingSteps - stepsLeftInSlice;
  }

  private void finishSlice() {
    long remainingSteps = stepsLeftAfterSlice + stepsLeftInSlice;
    if (abortReason != null) {
      throw new RunAbortedError();
    } else if (remainingSteps < 0) {
      throw abort(
          isShort ? AbortReason.NEEDS_WORKER : AbortReason.STEPS_EXHAUSTED,
          "the event exceeded its limit of "
              + stepBudget
              + " steps (loop iterations and method calls); check it for an infinite loop, or split it"
              + " into several events");
    }
    checkDeadline();
    if (stepsLeftAtMemoryCheck - remainingSteps >= SLICE_STEPS) {
      stepsLeftAtMemoryCheck = remainingSteps;
      reserveBytes(0);
    }
    startSlice(remainingSteps);
  }

  void checkDeadline() {
    if (handler.isAbandoned()) {
      throw abortAtLimit("the event was still running at its deadline");
    }
  }

  /** Aborts the run unless its memory, with {@code byteCount} more, is within the limit. */
  void reserveBytes(long byteCount) {
    HeapReservation.Verdict verdict = heap == null ? null : heap.reserveBytes(byteCount);
    if (verdict == HeapReservation.Verdict.EXCEEDED) {
      throw abortAtLimit(
          "the event needs more than "
              + HeapReservation.LIMIT_BYTES
              + " bytes of memory, a quarter of the node's heap; split it into several events");
    } else if (verdict == HeapReservation.Verdict.RESTART && !handler.isInitializer()) {
      // A miss with nothing to fetch repeats the run after a pause.
      throw abort(AbortReason.CACHE_MISS, "");
    }
  }

  RunAbortedError abortAtLimit(String message) {
    return abort(isShort ? AbortReason.NEEDS_WORKER : AbortReason.LIMIT_EXCEEDED, message);
  }
}
