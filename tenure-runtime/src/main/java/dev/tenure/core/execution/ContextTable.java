package dev.tenure.core.execution;

import dev.tenure.DuplicateContextException;
import dev.tenure.OwnershipException;
import dev.tenure.core.hook.ContextObject;
import dev.tenure.core.hook.ContextState;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.ownership.OwnershipGraph;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.transaction.ContextIndex;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.value.AliasDetector;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.ObjectIdentities;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.UnknownMember;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The contexts of one run, with exactly one {@link ContextInstance} and one object for each. */
final class ContextTable implements ContextResolver, AutoCloseable {
  static final int MAX_ID_LENGTH = 1_024;

  private final ApplicationCatalog catalog;
  private final Transaction transaction;
  private final EventInput input;
  private final RunScope scope;
  private final OwnershipCheck ownershipCheck;
  private final ContextIndex<ContextInstance> instances = new ContextIndex<>();
  private @Nullable OwnershipGraph graph;
  private @Nullable ContextInstance target;
  private @Nullable ObjectIdentities identities;
  private @Nullable IdentityHashMap<Object, List<UnknownMember>> unknownMembers;

  private @Nullable IndexChanges indexChanges;
  private boolean isFlushing;
  private boolean isFlushingFinalValues;
  private boolean isResolvingCall;

  private @Nullable PendingReferences pendingReferences;

  ContextTable(
      ApplicationCatalog catalog,
      Transaction transaction,
      RunScope scope,
      EventInput input,
      boolean isStrict) {
    this.catalog = catalog;
    this.transaction = transaction;
    this.input = input;
    this.scope = scope;
    this.ownershipCheck = new OwnershipCheck(this, isStrict);
  }

  ApplicationCatalog getCatalog() {
    return catalog;
  }

  Transaction getTransaction() {
    return transaction;
  }

  RunScope getScope() {
    return scope;
  }

  OwnershipCheck getOwnershipCheck() {
    return ownershipCheck;
  }

  boolean isViewAtomic() {
    return input.isOnEventLoop();
  }

  /** Returns the instances that have a key, in the order of their creation. */
  ContextIndex<ContextInstance> getInstances() {
    return instances;
  }

  /** While a call's target and arguments are resolved, an instance of a dropped class is absent. */
  void setResolvingCall(boolean isResolvingCall) {
    this.isResolvingCall = isResolvingCall;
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
    return instances.findValue(key);
  }

  /**
   * Returns the instance for {@code key}. It reads the header only if the concrete class needs it.
   */
  ContextInstance getInstance(ContextKey key) {
    ContextInstance instance = instances.findValue(key);
    if (instance == null) {
      ContextClass contextClass = catalog.getContextClass(key.getClassId());
      if (contextClass.isPolymorphic) {
        ContextUnits units = openExistingContext(key);
        if (isResolvingCall && catalog.isDroppedInstance(units)) {
          throw catalog.createNotFoundException(key);
        }
        int classId = units.peekHeader().classId();
        instance = new ContextInstance(this, catalog.getConcreteClass(classId, key), key);
        instance.setUnits(units);
      } else {
        instance = new ContextInstance(this, contextClass, key);
      }
      instances.addValue(key, instance);
    }
    return instance;
  }

  /** Opens the units of every instance so far, and throws if one does not exist. */
  void openInstances() {
    for (int index = 0; index < instances.getCount(); index++) {
      instances.getValue(index).getUnits();
    }
  }

  /**
   * Returns the object of the context {@code key}, or null if it does not exist or is discarded.
   */
  @Nullable Object findContext(ContextKey key) {
    ContextUnits units = transaction.openContext(key);
    if (!catalog.isLiveContext(units)) {
      return null;
    }
    ContextInstance instance = getInstance(key);
    instance.setUnits(units);
    return instance.isDiscarded() ? null : instance.getObject();
  }

  ContextUnits openExistingContext(ContextKey key) {
    ContextUnits units = transaction.openContext(key);
    if (!units.isResident()) {
      throw catalog.createNotFoundException(key);
    }
    return units;
  }

  ContextState beginConstruction(ContextObject object) {
    ContextClass contextClass =
        catalog.getContextClass(catalog.getSchema().getClassModel(object.getClass()).getId());
    // An event creates a key at most once, so its seed tells two incarnations apart.
    Header.Resident header =
        Header.Resident.ofNewContext(
            contextClass.model.getId(),
            contextClass.initialLevel,
            input.timeUs(),
            input.randomSeed());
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
      throw new InvalidValueException(
          "the @Id of a "
              + contextClass.model.getType().getSimpleName()
              + " must be a string of at most "
              + MAX_ID_LENGTH
              + " characters, but "
              + (id == null ? "is null" : "has " + id.length()));
    }
    ContextKey key = new ContextKey(contextClass.model.getRootId(), id);
    ContextInstance existing = instances.findValue(key);
    if (existing != null
        && existing.hasFailedConstruction()
        && beginGraphChange().tryRemoveNewContext(existing.getUnits())) {
      transaction.transferKey(existing.getUnits(), instance.getUnits());
      existing.markReplaced();
    } else if (!transaction.bindKey(instance.getUnits(), key)) {
      boolean isDeleted = existing != null && existing.isDeleted();
      throw new DuplicateContextException(
          catalog.describeContext(key)
              + (isDeleted
                  ? " exists until this event commits; reuse its id in a later event"
                  : " already exists"));
    }
    instances.addValue(key, instance);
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

  /** See {@link ContextInstance#addMembers}. */
  void addReferences(ContextInstance owner, List<ContextKey> members) {
    OwnershipGraph changedGraph = beginGraphChange();
    if (isFlushing) {
      if (pendingReferences == null) {
        pendingReferences = new PendingReferences(this, changedGraph);
      }
      pendingReferences.deferReferences(owner, members);
      return;
    }
    try {
      addReferencesAtomically(changedGraph, owner, members);
    } catch (OwnershipException _) {
      // The code may have removed an edge of the cycle in place. The owner is in the middle of an
      // assignment, and no edge from it is part of a path to it.
      flushInstances(instance -> !instance.equals(owner) && !instance.hasFailedConstruction());
      addReferencesAtomically(changedGraph, owner, members);
    }
  }

  /**
   * Adds all edges or none. No field holds {@code members} yet, so a raise of {@code owner} would
   * miss them: no edge from another context may be added before the field is written.
   */
  private void addReferencesAtomically(
      OwnershipGraph changedGraph, ContextInstance owner, List<ContextKey> members) {
    ContextUnits ownerUnits = owner.getUnits();
    for (int index = 0; index < members.size(); index++) {
      try {
        changedGraph.addReference(ownerUnits, getInstance(members.get(index)).getUnits());
      } catch (RuntimeException e) {
        members.subList(0, index).forEach(added -> changedGraph.removeReference(ownerUnits, added));
        throw e;
      }
    }
  }

  void removeReference(ContextInstance owner, ContextKey member) {
    OwnershipGraph changedGraph = beginGraphChange();
    if (pendingReferences == null || !pendingReferences.tryCancelReference(owner, member)) {
      changedGraph.removeReference(owner.getUnits(), member);
    }
  }

  boolean hasGraphChanges() {
    for (int index = 0; index < instances.getCount(); index++) {
      if (instances.getValue(index).isDiscarded()) {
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
    isFlushingFinalValues = true;
    flushMutableValues();
    isFlushingFinalValues = false;
  }

  /** Includes the deleted contexts, whose fields remain usable and whose members may be walked. */
  void flushOwnedMembers() {
    flushInstances(instance -> !instance.hasFailedConstruction());
  }

  void flushMutableValues() {
    flushInstances(instance -> !instance.isDiscarded());
  }

  /** Writes the values that were changed in place, and adds their edges after all removals. */
  private void flushInstances(Predicate<ContextInstance> filter) {
    // Encoding can call application code, whose first use of a context flushes too.
    boolean isNested = isFlushing;
    isFlushing = true;
    try {
      do {
        AliasDetector aliases = new AliasDetector(isFlushingFinalValues);
        for (int index = 0; index < instances.getCount(); index++) {
          ContextInstance instance = instances.getValue(index);
          if (filter.test(instance)) {
            instance.flushMutableValues(aliases);
          }
        }
      } while (identities != null && identities.finishFlush());
    } finally {
      isFlushing = isNested;
    }
    if (pendingReferences != null && !isNested) {
      pendingReferences.addEdges(isFlushingFinalValues);
    }
  }

  /**
   * Retains the unknown {@code members} of a stored {@code struct}, except those that were dropped.
   * Only a drop removes one that holds contexts.
   */
  void retainUnknownMembers(Object struct, List<UnknownMember> members) {
    if (unknownMembers == null) {
      unknownMembers = new IdentityHashMap<>();
    }
    int classId = StoredNames.getClassId(struct.getClass());
    unknownMembers.put(
        struct,
        members.stream()
            .filter(member -> !member.holdsContexts())
            .filter(member -> !isDropped(new Drop(Drop.Kind.MEMBER, classId, member.id())))
            .toList());
  }

  /** A cached constant has no guard, and so can have a member whose purge has finished. */
  private boolean isDropped(Drop member) {
    return catalog.getDrops().contains(member)
        || catalog.getDrops().contains(member.withKind(Drop.Kind.ERASED_MEMBER));
  }

  List<UnknownMember> getUnknownMembers(Object struct) {
    return unknownMembers == null ? List.of() : unknownMembers.getOrDefault(struct, List.of());
  }

  IndexChanges getIndexChanges() {
    if (indexChanges == null) {
      indexChanges = new IndexChanges(this);
    }
    return indexChanges;
  }

  void finishIndexChanges() {
    if (indexChanges != null) {
      indexChanges.finishChanges();
    }
  }

  ObjectIdentities getIdentities() {
    if (identities == null) {
      identities = new ObjectIdentities(input.randomSeed());
    }
    return identities;
  }

  /** Closes the transaction, and detaches the contexts from it. */
  @Override
  public void close() {
    for (int index = 0; index < instances.getCount(); index++) {
      instances.getValue(index).detachUnits();
    }
    transaction.close();
  }

  @Override
  public boolean isClientInput() {
    return input.origin() == EventInput.Origin.CLIENT;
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
}
