package dev.tenure;

import dev.tenure.spi.CurrentEvent;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * The services that an event's code gets from the runtime.
 *
 * <p>An event can run more than once before it commits, so it takes time and randomness from here,
 * and has no effect outside its contexts other than follow-up events and messages. Every method
 * throws {@link IllegalStateException} outside an event.
 */
public final class Tenure {
  private Tenure() {}

  /**
   * Returns the context of class {@code type} with {@code id}, if it exists. Using it throws {@link
   * OwnershipException} unless the event's target owns it, directly or indirectly.
   */
  public static <T> Optional<T> findContext(Class<T> type, String id) {
    return findContext(Ref.of(type, id));
  }

  /** Returns the context that {@code ref} names, if it exists and is a {@link Ref#getType}. */
  public static <T> Optional<T> findContext(Ref<T> ref) {
    return CurrentEvent.getRuntime().findContext(ref);
  }

  /** Returns a non-owning reference to {@code context}. */
  public static <T> Ref<T> getRef(T context) {
    return CurrentEvent.getRuntime().getRef(context);
  }

  /**
   * Deletes {@code context} and its state, and ends the timers addressed to it. Its members lose an
   * owner and continue to exist. {@link #findContext} is empty for it at once, but its id is free
   * only for later events.
   *
   * <p>The deletion takes effect when the event ends, and every owner must have dropped the context
   * by then. Its fields remain usable until then.
   */
  public static void deleteContext(Object context) {
    CurrentEvent.getRuntime().deleteContext(context);
  }

  /**
   * Deletes {@code context} like {@link #deleteContext}, and everything that only it owns now,
   * directly or indirectly. A member stays, with its own members, if it has an owner that this
   * event has not deleted by the end of this call.
   */
  public static void deleteContextRecursively(Object context) {
    CurrentEvent.getRuntime().deleteContextRecursively(context);
  }

  /**
   * Returns the instances of {@code type} whose {@link Indexed} field {@code fieldName} has {@code
   * value}, with the changes of this event. The event need not own them.
   */
  public static <T> List<Ref<T>> findContexts(Class<T> type, String fieldName, Object value) {
    return CurrentEvent.getRuntime().findContexts(type, fieldName, value);
  }

  /**
   * Returns the wall-clock time of the current event, in whole microseconds. It is constant while
   * the code runs, and increases from event to event among those that assign a common field or
   * collection entry.
   */
  public static Instant getTime() {
    return CurrentEvent.getRuntime().getTime();
  }

  /**
   * Returns the name of the token with which a client has started the current event: that of a
   * named token, {@code client} or {@code admin}. It is empty in a follow-up, a timer and a
   * migration.
   */
  public static Optional<String> getCaller() {
    return CurrentEvent.getRuntime().findCallerName();
  }

  /** Returns the current event's random generator. It is not cryptographically secure. */
  public static RandomGenerator getRandom() {
    return CurrentEvent.getRuntime().getRandom();
  }

  /**
   * Sends a follow-up event that calls {@code method} on {@code target}, which need not be owned.
   * It is saved with the current event and takes effect exactly once, after that event commits. The
   * follow-ups from one event to one target take effect in the order sent. One that is rejected or
   * exceeds a limit has no effect, and is kept as a dead letter.
   *
   * <p>It is addressed to the context that has the id now. If the id is unused, it reaches the
   * context that has it when the follow-up runs. So the current event reads whether the target and
   * each context argument exist. The result of {@code method} is ignored.
   *
   * <p>A follow-up that exceeds its time limit is tried again with 9 s of CPU time for each run,
   * and 300 s for all runs of that try, which share one {@link #getTime}. If it exceeds that on
   * stale state, it is retried up to 15 times before it becomes a dead letter.
   */
  public static <T> void sendEvent(Ref<T> target, MethodReference.Procedure0<T> method) {
    CurrentEvent.getRuntime().sendEvent(target, method, new Object[] {});
  }

  /** Sends a follow-up event to a method with one parameter. */
  public static <T, A> void sendEvent(
      Ref<T> target, MethodReference.Procedure1<T, A> method, A first) {
    CurrentEvent.getRuntime().sendEvent(target, method, new Object[] {first});
  }

  /** Sends a follow-up event to a method with two parameters. */
  public static <T, A, B> void sendEvent(
      Ref<T> target, MethodReference.Procedure2<T, A, B> method, A first, B second) {
    CurrentEvent.getRuntime().sendEvent(target, method, new Object[] {first, second});
  }

  /** Sends a follow-up event to a method with three parameters. */
  public static <T, A, B, C> void sendEvent(
      Ref<T> target, MethodReference.Procedure3<T, A, B, C> method, A first, B second, C third) {
    CurrentEvent.getRuntime().sendEvent(target, method, new Object[] {first, second, third});
  }

  /** Sends a follow-up event to a method with four parameters. */
  public static <T, A, B, C, D> void sendEvent(
      Ref<T> target,
      MethodReference.Procedure4<T, A, B, C, D> method,
      A first,
      B second,
      C third,
      D fourth) {
    CurrentEvent.getRuntime()
        .sendEvent(target, method, new Object[] {first, second, third, fourth});
  }

  /** Sends a follow-up event to a method with five parameters. */
  public static <T, A, B, C, D, E> void sendEvent(
      Ref<T> target,
      MethodReference.Procedure5<T, A, B, C, D, E> method,
      A first,
      B second,
      C third,
      D fourth,
      E fifth) {
    CurrentEvent.getRuntime()
        .sendEvent(target, method, new Object[] {first, second, third, fourth, fifth});
  }

  /**
   * Sends a follow-up event that starts no earlier than {@code delay} after {@link #getTime}. It is
   * due at once if {@code delay} is negative. Deleting {@code target} ends the timer.
   *
   * @return a handle for {@link #cancelTimer}, which can be stored in a field
   */
  public static <T> Timer scheduleEvent(
      Duration delay, Ref<T> target, MethodReference.Procedure0<T> method) {
    return CurrentEvent.getRuntime().scheduleEvent(delay, target, method, new Object[] {});
  }

  /** Schedules a follow-up event for a method with one parameter. */
  public static <T, A> Timer scheduleEvent(
      Duration delay, Ref<T> target, MethodReference.Procedure1<T, A> method, A first) {
    return CurrentEvent.getRuntime().scheduleEvent(delay, target, method, new Object[] {first});
  }

  /** Schedules a follow-up event for a method with two parameters. */
  public static <T, A, B> Timer scheduleEvent(
      Duration delay,
      Ref<T> target,
      MethodReference.Procedure2<T, A, B> method,
      A first,
      B second) {
    return CurrentEvent.getRuntime()
        .scheduleEvent(delay, target, method, new Object[] {first, second});
  }

  /** Schedules a follow-up event for a method with three parameters. */
  public static <T, A, B, C> Timer scheduleEvent(
      Duration delay,
      Ref<T> target,
      MethodReference.Procedure3<T, A, B, C> method,
      A first,
      B second,
      C third) {
    return CurrentEvent.getRuntime()
        .scheduleEvent(delay, target, method, new Object[] {first, second, third});
  }

  /** Schedules a follow-up event for a method with four parameters. */
  public static <T, A, B, C, D> Timer scheduleEvent(
      Duration delay,
      Ref<T> target,
      MethodReference.Procedure4<T, A, B, C, D> method,
      A first,
      B second,
      C third,
      D fourth) {
    return CurrentEvent.getRuntime()
        .scheduleEvent(delay, target, method, new Object[] {first, second, third, fourth});
  }

  /** Schedules a follow-up event for a method with five parameters. */
  public static <T, A, B, C, D, E> Timer scheduleEvent(
      Duration delay,
      Ref<T> target,
      MethodReference.Procedure5<T, A, B, C, D, E> method,
      A first,
      B second,
      C third,
      D fourth,
      E fifth) {
    return CurrentEvent.getRuntime()
        .scheduleEvent(delay, target, method, new Object[] {first, second, third, fourth, fifth});
  }

  /** Cancels {@code timer}. Returns false if it has already fired or been cancelled. */
  public static boolean cancelTimer(Timer timer) {
    return CurrentEvent.getRuntime().cancelTimer(timer);
  }

  /**
   * Publishes a message to subscribers outside the cluster, if and only if the current event
   * commits. Each subscription of {@code topic} gets it at least once, and gets the messages with
   * one {@code key} in the serial order of their events. The event is refused if a subscription's
   * backlog is full.
   *
   * @param topic 1 to 100 ASCII letters, digits, '.', '_' or '-'
   * @param key at most 256 characters
   * @param value is copied at once. It may be anything that an event can return, up to 1 MiB, but
   *     has a {@link Ref} in place of a context
   * @throws IllegalArgumentException if an argument is invalid, or the event has published 10,000
   *     messages
   */
  public static void publish(String topic, String key, Object value) {
    CurrentEvent.getRuntime().publishMessage(topic, key, value);
  }
}
