package dev.tenure.spi;

/** Associates a thread with the event that it is running. Not for applications. */
public final class CurrentEvent {
  private static final ThreadLocal<EventRuntime> RUNTIME = new ThreadLocal<>();

  private CurrentEvent() {}

  /** Makes {@code runtime} serve this thread until {@link #unbindRuntime}. */
  public static void bindRuntime(EventRuntime runtime) {
    RUNTIME.set(runtime);
  }

  /** Ends this thread's event. */
  public static void unbindRuntime() {
    // Unlike remove(), this keeps the thread's map entry, which every run would allocate again.
    RUNTIME.set(null);
  }

  /**
   * Returns the runtime of this thread's event.
   *
   * @throws IllegalStateException if this thread is not running an event
   */
  public static EventRuntime getRuntime() {
    EventRuntime runtime = RUNTIME.get();
    if (runtime == null) {
      throw new IllegalStateException(
          "no event is running on this thread; call the context through a Tenure client");
    }
    return runtime;
  }
}
