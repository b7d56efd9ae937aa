package dev.tenure.core.execution;

import dev.tenure.DuplicateContextException;
import dev.tenure.core.hook.ContextObject;
import dev.tenure.core.hook.ContextState;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.ownership.OwnershipGraph;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.value.AliasDetector;
import dev.tenure.core.value.ContextResolver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The contexts of one run, with exactly one {@link ContextInstance} and one object for each. */
final class ContextTable implements ContextResolver {
  static final int MAX_ID_LENGTH = 1_024;

  private final ApplicationCatalog catalog;
  private final Transaction transaction;
  private final EventInput input;
  private final CallChain callChain;
  private final OwnershipCheck ownershipCheck;
  private final Map<ContextKey, ContextInstance> instancesByKey = new HashMap<>();
  private final List<ContextInstance> instances = new ArrayList<>();
  private @Nullable OwnershipGraph graph;
  private @Nullable ContextInstance target;

  /** The references that {@link #flushFinalValues} has yet to add, or null outside that method. */
  private @Nullable List<Runnable> deferredAdditions;

  ContextTable(
      ApplicationCatalog catalog,
      Transaction transaction,
      RunScope scope,
      EventInput input,
      boolean isStrict) {
    this.catalog = catalog;
    this.transaction = transaction;
    this.input = input;
    this.callChain = new CallChain(scope);
    this.ownershipCheck = new OwnershipCheck(this, isStrict);
  }

  Transaction getTransaction() {
    return transaction;
  }

  CallChain getCallChain() {
    return callChain;
  }

  OwnershipCheck getOwnershipCheck() {
    return ownershipCheck;
  }

  boolean isViewAtomic() {
    return input.isOnEventLoop();
  }

  /** Returns the instances that have a key, in the order of their creation. */
  List<ContextInstance> getInstances() {
    return instances;
  }

  /** Makes the context {@code key} the event's target. */
  void enterTarget(ContextKey key) {
    target = getInstance(key);
    target.status = OwnershipCheck.Status.OWNED;
  }

  String describeTarget() {
    return String.valueOf(target);
  }

  @Nullable ContextInstance findInstance(ContextKey key) {
    return instancesByKey.get(key);
  }

  /**
   * Returns the instance for {@code key}. It reads the header only if the concrete class needs it.
   */
  ContextInstance getInstance(ContextKey key) {
    ContextInstance instance = instancesByKey.get(key);
    if (instance == null) {
      ContextClass contextClass = catalog.getContextClass(key.getClassId());
      if (contextClass.model.hasSubclasses()) {
        instance =
            new ContextInstance(
                this,
                catalog.getContextClass(openExistingContext(key).peekHeader().classId()),
                key);
        // The run now depends on the header, which an instance claims once it has its units.
        instance.getUnits();
      } else {
        instance = new ContextInstance(this, contextClass, key);
      }
      registerInstance(key, instance);
    }
    return instance;
  }

  /** Returns the object of the context {@code key}, or null if it does not exist or was deleted. */
  @Nullable Object findContext(ContextKey key) {
    ContextUnits units = transaction.openContext(key);
    if (!units.isResident()) {
      units.claimHeader();
      return null;
    }
    ContextInstance instance = getInstance(key);
    instance.getUnits();
    return instance.isDeleted() ? null : instance.getObject();
  }

  ContextUnits openExistingContext(ContextKey key) {
    ContextUnits units = transaction.openContext(key);
    if (!units.isResident()) {
      units.claimHeader();
      throw catalog.createNotFoundException(key);
    }
    return units;
  }

  ContextState beginConstruction(ContextObject object) {
    ContextClass contextClass =
        catalog.getContextClass(catalog.getSchema().getClassModel(object.getClass()).getId());
    // An event creates a key at most once, so its seed tells two incarnations of one key apart.
    Header.Resident header =
        new Header.Resident(
            contextClass.model.getId(), contextClass.initialLevel, input.randomSeed());
    ContextInstance instance =
        new ContextInstance(this, contextClass, transaction.createContext(header), object);
    if (target == null) {
      target = instance;
    }
    return instance;
  }

  /** Takes {@code id} for a context under construction, and returns its key. */
  ContextKey registerNewContext(
      ContextInstance instance, ContextClass contextClass, @Nullable String id) {
    if (id == null || id.length() > MAX_ID_LENGTH) {
      throw new IllegalArgumentException(
          "the @Id of a "
              + contextClass.model.getType().getSimpleName()
              + " must be a string of at most "
              + MAX_ID_LENGTH
              + " characters, but "
              + (id == null ? "is null" : "has " + id.length()));
    }
    ContextKey key = new ContextKey(contextClass.model.getRootId(), id);
    if (!transaction.bindKey(instance.getUnits(), key)) {
      ContextInstance existing = instancesByKey.get(key);
      boolean isDeleted = existing != null && existing.isDeleted();
      throw new DuplicateContextException(
          catalog.describeContext(key)
              + (isDeleted
                  ? " exists until this event commits; reuse its id in a later event"
                  : " already exists"));
    }
    registerInstance(key, instance);
    return key;
  }

  /** Returns the graph, after validating the uses that were deferred while it was unchanged. */
  OwnershipGraph beginGraphChange() {
    ownershipCheck.validatePendingUses();
    if (graph == null) {
      graph = new OwnershipGraph(transaction, catalog);
    }
    return graph;
  }

  void addReference(ContextInstance owner, ContextInstance member) {
    OwnershipGraph changedGraph = beginGraphChange();
    Runnable addition = () -> changedGraph.addReference(owner.getUnits(), member.getUnits());
    if (deferredAdditions == null) {
      addition.run();
    } else {
      deferredAdditions.add(addition);
    }
  }

  boolean hasGraphChanges() {
    for (ContextInstance instance : instances) {
      if (instance.isDiscarded()) {
        return true;
      }
    }
    return graph != null;
  }

  /**
   * Flushes after the code has returned, when any exception rejects the event. The order of changes
   * in place is unknown, so edges are added after all removals and only a final cycle is refused.
   */
  void flushFinalValues() {
    List<Runnable> additions = new ArrayList<>();
    deferredAdditions = additions;
    flushMutableValues();
    deferredAdditions = null;
    additions.forEach(Runnable::run);
  }

  void flushMutableValues() {
    AliasDetector aliases = new AliasDetector();
    for (int index = 0; index < instances.size(); index++) {
      instances.get(index).flushMutableValues(aliases);
    }
  }

  @Override
  public Object resolveContext(ContextKey key, Class<?> declaredType) {
    ContextInstance instance = getInstance(key);
    if (!declaredType.isInstance(instance.getObject())) {
      throw new IllegalArgumentException(instance + " is not a " + declaredType.getSimpleName());
    }
    return instance.getObject();
  }

  @Override
  public ContextKey getContextKey(Object context) {
    return ContextInstance.of(context).getKey();
  }

  private void registerInstance(ContextKey key, ContextInstance instance) {
    instancesByKey.put(key, instance);
    instances.add(instance);
  }
}
