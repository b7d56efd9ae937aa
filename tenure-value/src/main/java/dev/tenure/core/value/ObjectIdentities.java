package dev.tenure.core.value;

import dev.tenure.Ref;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;

/**
 * Preserves the identity of the immutable objects that are stored in several locations. One run has
 * one instance.
 *
 * <p>An object in one location needs nothing, since a run decodes each location once. When a flush
 * finds an object in a second location, the object gets a random positive <em>object id</em>, which
 * is stored in each of its locations from then on. A run decodes all of them to one object.
 */
public final class ObjectIdentities {
  /** The resolver of the values that a run stores, as opposed to what clients send and receive. */
  public interface Provider {
    ObjectIdentities getIdentities();

    /** Returns whether the values are the arguments of a follow-up event, and not in a field. */
    default boolean isFollowUp() {
      return false;
    }

    /**
     * Keeps the stored {@code members} that the class of the decoded {@code struct} lacks, so that
     * encoding the same object writes them back.
     */
    void retainUnknownMembers(Object struct, List<UnknownMember> members);

    /** Returns the members that are retained for {@code struct}, in ascending order of id. */
    List<UnknownMember> getUnknownMembers(Object struct);
  }

  static final long NO_ID = 0;

  private final SplittableRandom random;
  private final IdentityHashMap<Object, Long> idsByObject = new IdentityHashMap<>();
  private final Map<Long, Object> objectsById = new HashMap<>();
  private final Map<List<Object>, Object> scalarsByIdAndContent = new HashMap<>();
  private final Set<Object> flushedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
  private final IdentityHashMap<Object, ValueSnapshot> sentObjects = new IdentityHashMap<>(4);
  private boolean hasNewIds;

  /** Creates an empty table. No other event may have the same {@code seed}. */
  public ObjectIdentities(long seed) {
    this.random = new SplittableRandom(seed).split();
  }

  /** Ends a flush, and returns whether it assigned ids, which another flush then has to store. */
  public boolean finishFlush() {
    if (!sentObjects.isEmpty()
        && sentObjects.values().stream().anyMatch(ValueSnapshot::isModified)) {
      throw new InvalidValueException(
          "a collection was modified after an object with an unmodifiable view of it was passed to a"
              + " follow-up event; give the object a copy, such as List.copyOf");
    }
    boolean needsFlush = hasNewIds;
    hasNewIds = false;
    flushedObjects.clear();
    return needsFlush;
  }

  /** Notes that the current flush has found {@code object} in a location. */
  void noteLocation(Object object) {
    if (!flushedObjects.add(object) && !idsByObject.containsKey(object)) {
      internObject(random.nextLong(1, Long.MAX_VALUE), object);
      hasNewIds = true;
    }
  }

  /**
   * Notes that {@code object} is in the arguments of a follow-up event. One with a mutable part
   * gets no id, since its content at this time would replace that of the stored object.
   */
  void noteArgument(Object object) {
    if (idsByObject.containsKey(object)) {
      return;
    }
    ValueSnapshot snapshot = ValueSnapshot.of(new Object[] {object});
    if (snapshot.isReadOnly()) {
      internObject(random.nextLong(1, Long.MAX_VALUE), object);
      sentObjects.put(object, snapshot);
    }
  }

  long getId(Object object) {
    return idsByObject.getOrDefault(object, NO_ID);
  }

  /**
   * Like {@link #internObject}. The stored {@code id} of a scalar or {@code Ref} is short, so it
   * only tells equal values apart.
   */
  Object internScalar(int id, Object scalar) {
    Class<?> type = scalar instanceof Ref<?> ref ? ref.getType() : scalar.getClass();
    Object interned =
        scalarsByIdAndContent.computeIfAbsent(List.of(id, type, scalar), unused -> scalar);
    idsByObject.put(interned, 1L << Integer.SIZE | Integer.toUnsignedLong(id));
    return interned;
  }

  /**
   * Returns the id of {@code scalar}, which {@code toStoredId} derives from a random one if it has
   * none.
   */
  long assignScalarId(Object scalar, IntUnaryOperator toStoredId) {
    if (!idsByObject.containsKey(scalar)) {
      idsByObject.put(scalar, getId(internScalar(toStoredId.applyAsInt(random.nextInt()), scalar)));
    }
    return getId(scalar);
  }

  /** Returns the run's object with {@code id}, which is {@code object} if it has none yet. */
  Object internObject(long id, Object object) {
    Object interned = objectsById.computeIfAbsent(id, unused -> object);
    idsByObject.put(interned, id);
    return interned;
  }
}
