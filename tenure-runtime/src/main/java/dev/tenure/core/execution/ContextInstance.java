package dev.tenure.core.execution;

import dev.tenure.core.collection.CollectionField;
import dev.tenure.core.collection.CollectionHost;
import dev.tenure.core.escrow.Counter;
import dev.tenure.core.execution.OwnershipCheck.Status;
import dev.tenure.core.hook.ContextObject;
import dev.tenure.core.hook.ContextState;
import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.AliasDetector;
import dev.tenure.core.value.ObjectIdentities;
import dev.tenure.core.value.UnknownMember;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One context in one run: the state behind the object that application code sees. Nothing is read
 * until the code uses a field, so holding a reference costs no access.
 */
final class ContextInstance extends ContextState
    implements CollectionHost, ObjectIdentities.Provider {
  Status status = Status.UNUSED;

  /** The next instance whose use {@link OwnershipCheck} has yet to validate. */
  @Nullable ContextInstance nextPending;

  private final ContextTable table;
  private final ContextClass contextClass;
  private @Nullable ContextKey key;
  private @Nullable Object object;
  private @Nullable ContextUnits units;
  private @Nullable ContextFields fields;
  private @Nullable String id;
  private boolean hasFailedConstruction;

  /** Whether its constructor threw, and another new context has taken its key since. */
  private boolean isReplaced;

  private boolean isDeleted;

  /** The members that a constructor stored before it assigned the id, which their edges need. */
  private @Nullable List<ContextKey> earlyMembers;

  /** Creates the instance of a stored context. */
  ContextInstance(ContextTable table, ContextClass contextClass, ContextKey key) {
    super(table.getScope());
    this.table = table;
    this.contextClass = contextClass;
    this.key = key;
  }

  /** Creates the instance of a context that application code is constructing as {@code object}. */
  ContextInstance(
      ContextTable table, ContextClass contextClass, ContextUnits units, Object object) {
    super(table.getScope());
    this.table = table;
    this.contextClass = contextClass;
    this.units = units;
    this.object = object;
    this.status = Status.OWNED;
    this.earlyMembers = new ArrayList<>();
  }

  static ContextInstance of(Object context) {
    if (context instanceof ContextObject object
        && object.tenure$getState() instanceof ContextInstance instance) {
      instance.checkNotReplaced();
      return instance;
    }
    throw new IllegalArgumentException(context.getClass().getName() + " is not a @Context class");
  }

  ContextKey getKey() {
    return key != null ? key : Objects.requireNonNull(units).getKey();
  }

  Object getObject() {
    if (object == null) {
      object = contextClass.createObject(this);
    }
    return object;
  }

  /** Saves {@link #getUnits} a search, with the existing context's {@code openedUnits}. */
  void setUnits(ContextUnits openedUnits) {
    units = openedUnits;
  }

  boolean isDeleted() {
    return isDeleted;
  }

  boolean hasFailedConstruction() {
    return hasFailedConstruction;
  }

  /** Returns whether the code deleted the context or its constructor threw. */
  @Override
  public boolean isDiscarded() {
    return isDeleted || hasFailedConstruction;
  }

  boolean isReplaced() {
    return isReplaced;
  }

  /** Makes every further use of the object reject the event, since its key names another. */
  void markReplaced() {
    isReplaced = true;
    detachUnits();
  }

  void markDeleted() {
    checkUse();
    trackIndexedFields();
    isDeleted = true;
  }

  /** Notes that the footprint has an edge from this context that names {@code incarnation}. */
  void noteProvenIncarnation(long incarnation) {
    if (units != null) {
      units.noteProvenIncarnation(incarnation);
    }
  }

  /** Drops what the next run reuses, so that an object that outlived its run could only throw. */
  void detachUnits() {
    units = null;
    fields = null;
  }

  void flushMutableValues(AliasDetector aliases) {
    if (fields != null || (units != null && units.isNew())) {
      getFields().flushMutableValues(aliases);
    }
  }

  @Override
  public ContextUnits getUnits() {
    if (units == null) {
      checkNotReplaced();
      units = table.openExistingContext(getKey());
    }
    return units;
  }

  @Override
  public @Nullable Object readField(int fieldIndex) {
    FieldModel field = contextClass.fields[fieldIndex];
    if (field.getKind() != FieldKind.ID) {
      return getFields().readField(field);
    }
    if (id == null && key != null) {
      id = (String) field.getCodec().internString(key.getId());
    }
    return id;
  }

  @Override
  public void writeField(int fieldIndex, @Nullable Object value) {
    FieldModel field = contextClass.fields[fieldIndex];
    if (field.getKind() == FieldKind.ID) {
      assignId((String) value);
      return;
    } else if (field.getKind() == FieldKind.MUTABLE_VALUE) {
      CollectionField.loadDependentViews(field, this, getFields());
    }
    trackIndexedField(fieldIndex);
    getFields().writeField(field, value);
  }

  @Override
  public Counter getCounter(int fieldIndex) {
    trackIndexedField(fieldIndex);
    return getFields().getCounter(contextClass.fields[fieldIndex]);
  }

  int getClassId() {
    return contextClass.model.getId();
  }

  /** Returns the value of a field that is no collection, and guards it exactly. */
  @Nullable Object readExactValue(FieldModel field) {
    // The code reads a final number as a constant, from the slot that a counter would take.
    return field.getKind() == FieldKind.COUNTER
            && !Modifier.isFinal(field.getField().getModifiers())
        ? getFields().getCounter(field).readExact("an @Indexed field")
        : getFields().readField(field);
  }

  @Override
  public void failConstruction() {
    trackIndexedFields();
    hasFailedConstruction = true;
  }

  @Override
  public Object resolveContext(ContextKey memberKey, Class<?> declaredType) {
    ContextInstance member = table.getInstance(memberKey);
    member.status = Status.OWNED;
    return member.getObject();
  }

  @Override
  public ContextKey getContextKey(Object context) {
    return of(context).getKey();
  }

  @Override
  public boolean isSuppliedComponent(Class<?> recordClass, int memberId) {
    return table.getCatalog().isSuppliedComponent(recordClass, memberId);
  }

  @Override
  public ObjectIdentities getIdentities() {
    return table.getIdentities();
  }

  @Override
  public void retainUnknownMembers(Object struct, List<UnknownMember> members) {
    table.retainUnknownMembers(struct, members);
  }

  @Override
  public List<UnknownMember> getUnknownMembers(Object struct) {
    return table.getUnknownMembers(struct);
  }

  @Override
  public void addMembers(List<ContextKey> members) {
    if (members.isEmpty()) {
      return;
    } else if (earlyMembers != null) {
      table.beginGraphChange();
      earlyMembers.addAll(members);
    } else {
      table.addReferences(this, members);
    }
    for (ContextKey member : members) {
      table.getInstance(member).status = Status.OWNED;
    }
  }

  @Override
  public void removeMember(ContextKey memberKey) {
    if (earlyMembers != null) {
      earlyMembers.remove(memberKey);
    } else {
      table.removeReference(this, memberKey);
    }
  }

  @Override
  public void countSteps(int stepCount) {
    table.getTransaction().countSteps(stepCount);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A run has one instance per context.
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return getKey().hashCode();
  }

  @Override
  public String toString() {
    return contextClass.model.getType().getSimpleName()
        + "/"
        + (key == null ? "(no id yet)" : key.getId());
  }

  private void trackIndexedFields() {
    contextClass.indexes.forEach(index -> trackIndexedField(index.model().field().getIndex()));
  }

  /** The fields of a new context are tracked from the assignment of its id. */
  private void trackIndexedField(int fieldIndex) {
    StoredIndex index = contextClass.findIndex(fieldIndex);
    if (index != null && key != null) {
      table.getIndexChanges().trackField(this, index);
    }
  }

  private ContextFields getFields() {
    if (fields == null) {
      checkUse();
      fields = new ContextFields(this, getUnits(), contextClass, table.isViewAtomic());
    }
    return fields;
  }

  private void checkNotReplaced() {
    if (isReplaced) {
      throw getScope()
          .reject(
              new IllegalStateException(
                  this + " was used after its constructor threw and another context took its id"));
    }
  }

  void checkUse() {
    if (status == Status.UNUSED) {
      table.getOwnershipCheck().checkFirstUse(this);
    }
  }

  private void assignId(@Nullable String newId) {
    key = table.registerNewContext(this, contextClass, newId);
    id = newId;
    contextClass.indexes.forEach(index -> table.getIndexChanges().trackNewField(this, index));
    List<ContextKey> members = Objects.requireNonNull(earlyMembers);
    earlyMembers = null;
    addMembers(members);
  }
}
