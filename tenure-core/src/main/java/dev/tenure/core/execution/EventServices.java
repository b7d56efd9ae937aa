package dev.tenure.core.execution;

import dev.tenure.MethodReference;
import dev.tenure.Ref;
import dev.tenure.Timer;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodReferences;
import dev.tenure.core.value.StoredNames;
import dev.tenure.spi.EventRuntime;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Implements the static methods of {@link dev.tenure.Tenure} for one run. */
final class EventServices implements EventRuntime {
  private final ContextTable table;
  private final Outbox outbox;
  private final EventInput input;
  private @Nullable RandomGenerator random;

  EventServices(ContextTable table, Outbox outbox, EventInput input) {
    this.table = table;
    this.outbox = outbox;
    this.input = input;
  }

  @Override
  @SuppressWarnings("unchecked") // A Ref<T> names a context of T's hierarchy.
  public <T> Optional<T> findContext(Ref<T> ref) {
    return Optional.ofNullable((T) table.findContext(StoredNames.getContextKey(ref)));
  }

  @Override
  @SuppressWarnings("unchecked") // The class of a T extends T.
  public <T> Ref<T> getRef(T context) {
    return Ref.of((Class<? extends T>) context.getClass(), table.getContextKey(context).getId());
  }

  @Override
  public void deleteContext(Object context) {
    ContextInstance.of(context).markDeleted();
  }

  @Override
  public Instant getTime() {
    return Instant.ofEpochMilli(input.timeMs());
  }

  @Override
  public RandomGenerator getRandom() {
    if (random == null) {
      random = new SplittableRandom(input.randomSeed());
    }
    return random;
  }

  @Override
  public Timer scheduleEvent(
      Duration delay, Ref<?> target, MethodReference method, Object[] arguments) {
    return outbox.scheduleEvent(
        delay, Invocation.ofCall(target, MethodReferences.resolve(method), arguments, table));
  }

  @Override
  public boolean cancelTimer(Timer timer) {
    return outbox.cancelTimer(timer);
  }
}
