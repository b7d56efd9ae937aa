package dev.tenure.core.hook;

import dev.tenure.core.escrow.TagChannel;
import dev.tenure.core.run.CacheMissException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Binds one run to the current thread, and holds its step budget and its abort flag.
 *
 * <p>A <em>step</em> is a method entry, a loop iteration or an equivalent amount of library work.
 * An abort is sticky: the first reason is kept, every later step throws again, and no {@code catch}
 * or {@code finally} block of the application runs after it. One thread uses a scope.
 */
public final class RunScope implements AutoCloseable {
  /** The budget is spent in slices of this many steps. Between slices, the handler is polled. */
  private static final int SLICE_STEPS = 1 << 16;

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
  private final boolean isOnEventLoop;
  private final @Nullable RunScope enclosingScope;
  private final TagChannel tagChannel = new TagChannel();
  private long stepsLeftInSlice;
  private long stepsLeftAfterSlice;
  private @Nullable AbortReason abortReason;
  private String abortMessage = "";
  private @Nullable Object unaliasedValue;

  private RunScope(
      RunHandler handler,
      long stepBudget,
      boolean isOnEventLoop,
      @Nullable RunScope enclosingScope) {
    this.handler = handler;
    this.stepBudget = stepBudget;
    this.isOnEventLoop = isOnEventLoop;
    this.enclosingScope = enclosingScope;
    startSlice(stepBudget);
  }

  /** Starts a run on the current thread, which must {@link #close} it. */
  public static RunScope open(RunHandler handler, long stepBudget, boolean isOnEventLoop) {
    RunScope scope = new RunScope(handler, stepBudget, isOnEventLoop, CURRENT.get());
    CURRENT.set(scope);
    return scope;
  }

  /** Bounds application code that belongs to no event, such as a static initializer. */
  public static RunScope openWithoutEvent(long stepBudget) {
    return open(NO_EVENT, stepBudget, false);
  }

  public static RunScope getCurrent() {
    return CURRENT.get();
  }

  public RunHandler getHandler() {
    return handler;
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

  /** Aborts the run if {@code thrown} is a cache miss or an exhausted stack or heap. */
  public void noteThrown(Throwable thrown) {
    if (thrown instanceof CacheMissException) {
      var _ = abort(AbortReason.CACHE_MISS, "");
    } else if (thrown instanceof StackOverflowError) {
      var _ =
          abortAtLimit(
              "the event overflowed its stack; bound its recursion, or replace it with a loop");
    } else if (thrown instanceof OutOfMemoryError) {
      var _ = abortAtLimit("the event ran out of memory");
    }
  }

  /** Takes {@code stepCount} steps from the budget, and aborts the run if that exhausts it. */
  public void countSteps(int stepCount) {
    stepsLeftInSlice -= stepCount;
    if (stepsLeftInSlice < 0) {
      finishSlice();
    }
  }

  /** Aborts the run if it is on the event loop. Precedes work of unbounded duration. */
  public void requireWorker() {
    if (isOnEventLoop) {
      throw abort(AbortReason.NEEDS_WORKER, "");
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
    tagChannel.settleResultTag();
    CURRENT.set(Objects.requireNonNull(enclosingScope));
  }

  void setUnaliasedValue(Object value) {
    unaliasedValue = value;
  }

  TagChannel getTagChannel() {
    return tagChannel;
  }

  private void startSlice(long remainingSteps) {
    stepsLeftInSlice = Math.min(remainingSteps, SLICE_STEPS);
    stepsLeftAfterSlice = remainingSteps - stepsLeftInSlice;
  }

  private void finishSlice() {
    long remainingSteps = stepsLeftAfterSlice + stepsLeftInSlice;
    if (abortReason != null) {
      throw new RunAbortedError();
    } else if (remainingSteps < 0) {
      throw abort(
          isOnEventLoop ? AbortReason.NEEDS_WORKER : AbortReason.STEPS_EXHAUSTED,
          "the event exceeded its limit of "
              + stepBudget
              + " steps (loop iterations and method calls); check it for an infinite loop, or split it"
              + " into several events");
    } else if (handler.isAbandoned()) {
      throw abortAtLimit("the event was still running at its deadline");
    }
    startSlice(remainingSteps);
  }

  RunAbortedError abortAtLimit(String message) {
    return abort(isOnEventLoop ? AbortReason.NEEDS_WORKER : AbortReason.LIMIT_EXCEEDED, message);
  }
}
