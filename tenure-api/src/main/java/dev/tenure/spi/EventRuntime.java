package dev.tenure.spi;

import dev.tenure.MethodReference;
import dev.tenure.Ref;
import dev.tenure.Timer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * The implementation of {@link dev.tenure.Tenure} for one run of an event. Not for applications.
 */
public interface EventRuntime {
  /** Returns the context that {@code ref} names, if it exists. */
  <T> Optional<T> findContext(Ref<T> ref);

  /** Returns the instances of {@code type} whose indexed field has {@code value}. */
  <T> List<Ref<T>> findContexts(Class<T> type, String fieldName, Object value);

  /** Returns the reference to {@code context}. */
  <T> Ref<T> getRef(T context);

  /** Deletes {@code context} when the event commits. */
  void deleteContext(Object context);

  /** Like {@link #deleteContext}, also for every context that only {@code context} owns. */
  void deleteContextRecursively(Object context);

  /** Returns the wall-clock time of this run. */
  Instant getTime();

  /** Returns the name of the client's token, if a client has started the event. */
  Optional<String> findCallerName();

  /** Returns the random generator of this run. */
  RandomGenerator getRandom();

  /** Saves a follow-up event with this one. Elements of {@code arguments} may be null. */
  void sendEvent(Ref<?> target, MethodReference method, Object[] arguments);

  /** Like {@link #sendEvent}, but the follow-up has a delay and can be cancelled. */
  Timer scheduleEvent(Duration delay, Ref<?> target, MethodReference method, Object[] arguments);

  /** Cancels {@code timer}, and returns whether it was pending. */
  boolean cancelTimer(Timer timer);

  /** Saves a message with this event. */
  void publishMessage(String topic, String key, Object value);
}
