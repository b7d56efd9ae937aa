package dev.tenure.core.execution;

import dev.tenure.MethodReference;
import dev.tenure.Ref;
import dev.tenure.Timer;
import dev.tenure.core.listing.IndexQuery;
import dev.tenure.core.request.Caller;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.schema.IndexModel;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.MethodReferences;
import dev.tenure.core.value.StoredNames;
import dev.tenure.spi.EventRuntime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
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
  private @Nullable Publications publications;
  private boolean hasReadTimeOrSeed;

  EventServices(ContextTable table, Outbox outbox, EventInput input) {
    this.table = table;
    this.outbox = outbox;
    this.input = input;
  }

  /** Returns whether the code depends on more than its invocation and the units that it read. */
  boolean hasReadTimeOrSeed() {
    return hasReadTimeOrSeed;
  }

  @Override
  public <T> Optional<T> findContext(Ref<T> ref) {
    Object context = table.findContext(StoredNames.getContextKey(ref));
    return ref.getType().isInstance(context)
        ? Optional.of(ref.getType().cast(context))
        : Optional.empty();
  }

  @Override
  public <T> List<Ref<T>> findContexts(Class<T> type, String fieldName, Object value) {
    var _ = Ref.of(type, ""); // Rejects a class that is not a context class.
    IndexQuery query =
        new IndexQuery(
            StoredNames.getClassId(type),
            fieldName,
            IndexModel.formatValue(value),
            null,
            Integer.MAX_VALUE);
    return table.getIndexChanges().findContexts(query, _ -> true).ids().stream()
        .map(id -> Ref.<T>of(type, id))
        .toList();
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
  public void deleteContextRecursively(Object context) {
    RecursiveDeletion.deleteContexts(ContextInstance.of(context), table);
  }

  @Override
  public Instant getTime() {
    hasReadTimeOrSeed = true;
    table.getTransaction().getView().recordTimeRead();
    return input.getTime();
  }

  @Override
  public Optional<String> findCallerName() {
    return table.isClientInput()
        ? Optional.of(Caller.ofPayload(input.payload()).name())
        : Optional.empty();
  }

  @Override
  public RandomGenerator getRandom() {
    hasReadTimeOrSeed = true;
    if (random == null) {
      table.getTransaction().getView().recordSeedRead();
      random = new SplittableRandom(input.randomSeed());
    }
    return random;
  }

  @Override
  public void sendEvent(Ref<?> target, MethodReference method, Object[] arguments) {
    outbox.sendCall(encodeCall(target, method, arguments));
  }

  @Override
  public Timer scheduleEvent(
      Duration delay, Ref<?> target, MethodReference method, Object[] arguments) {
    hasReadTimeOrSeed = true;
    return outbox.scheduleEvent(delay, encodeCall(target, method, arguments));
  }

  @Override
  public boolean cancelTimer(Timer timer) {
    return outbox.cancelTimer(timer);
  }

  @Override
  public void publishMessage(String topic, String key, Object value) {
    if (publications == null) {
      publications = new Publications(table, input);
    }
    publications.addMessage(topic, key, value);
  }

  /** Adds the published messages to the run's writes. */
  void storeMessages() {
    if (publications != null) {
      publications.storeMessages();
    }
  }

  private Invocation encodeCall(Ref<?> target, MethodReference method, Object[] arguments) {
    MethodModel resolved = MethodReferences.resolve(method);
    // Only the schema's codecs know the static constants of every class.
    MethodModel model =
        Objects.requireNonNullElse(
            table.getCatalog().getSchema().findMethod(resolved.getId()), resolved);
    return Invocation.ofCall(target, model, arguments, new FollowUpResolver(table));
  }
}
