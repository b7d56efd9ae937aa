package dev.tenure.system.model;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Everything in which the versions of the application differ. */
record VersionTraits(
    Set<Flag> flags,
    Map<IndexedField, IndexKind> indexes,
    Map<RecordUse, RecordLayout> layouts,
    Subclass subclass,
    MethodOwner migrationOwner) {
  enum Flag {
    RENAMED_CLASS,
    RENAMED_MEMBERS,
    EMAIL_IN_SUPERCLASS,
    TIMER_METHOD_IN_SUPERCLASS,
    LONG_CODE,
    LONG_STOCK,
    NOTE_FIELD,
    BONUS_FIELD,
    FINAL_COUPONS,

    /** A field can hold a {@code Premium}. No deployment changes this. */
    BRANCH_CLASS
  }

  enum IndexedField {
    EMAIL,
    CODE
  }

  enum IndexKind {
    NONE,
    PLAIN,
    UNIQUE
  }

  /**
   * The records: {@code Limit} is in a field, {@code Refund} in timers, {@code Payment} in
   * messages.
   */
  enum RecordUse {
    LIMIT,
    REFUND,
    PAYMENT
  }

  /** The state of {@code Premium}, which extends {@code Account}. */
  enum Subclass {
    CONCRETE,
    ABSTRACT,
    ABSENT
  }

  /** The type that declares {@code chargeFee}. With {@code BOTH}, the class overrides it. */
  enum MethodOwner {
    CLASS,
    SUPERCLASS,
    INTERFACE,
    BOTH
  }

  static VersionTraits drawInitial(RandomGenerator random) {
    return new VersionTraits(
        random.nextBoolean()
            ? EnumSet.of(Flag.NOTE_FIELD)
            : EnumSet.of(Flag.NOTE_FIELD, Flag.BRANCH_CLASS),
        Map.of(
            IndexedField.EMAIL, drawConstant(IndexKind.values(), random),
            IndexedField.CODE, drawConstant(IndexKind.values(), random)),
        Map.of(
            RecordUse.LIMIT, RecordLayout.INITIAL,
            RecordUse.REFUND, RecordLayout.INITIAL,
            RecordUse.PAYMENT, RecordLayout.INITIAL),
        Subclass.CONCRETE,
        drawConstant(MethodOwner.values(), random));
  }

  /** Returns a change of each trait, and two of those that have more than two values. */
  static List<UnaryOperator<VersionTraits>> listChanges(RandomGenerator random) {
    List<UnaryOperator<VersionTraits>> changes = new ArrayList<>();
    for (Flag flag : EnumSet.complementOf(EnumSet.of(Flag.BRANCH_CLASS))) {
      changes.add(traits -> traits.toggleFlag(flag));
    }
    for (int count = 0; count < 2; count++) {
      for (IndexedField field : IndexedField.values()) {
        changes.add(traits -> traits.withIndex(field, drawConstant(IndexKind.values(), random)));
      }
      for (RecordUse use : RecordUse.values()) {
        changes.add(traits -> traits.withLayout(use, traits.getLayout(use).drawChange(random)));
      }
      changes.add(traits -> traits.withSubclass(drawConstant(Subclass.values(), random)));
      changes.add(traits -> traits.withMigrationOwner(drawConstant(MethodOwner.values(), random)));
    }
    return changes;
  }

  private VersionTraits toggleFlag(Flag flag) {
    Set<Flag> newFlags = EnumSet.noneOf(Flag.class);
    newFlags.addAll(flags);
    if (!newFlags.remove(flag)) {
      newFlags.add(flag);
    }
    return new VersionTraits(newFlags, indexes, layouts, subclass, migrationOwner);
  }

  private VersionTraits withIndex(IndexedField field, IndexKind kind) {
    Map<IndexedField, IndexKind> newIndexes = new EnumMap<>(indexes);
    newIndexes.put(field, kind);
    return new VersionTraits(flags, newIndexes, layouts, subclass, migrationOwner);
  }

  private VersionTraits withLayout(RecordUse use, RecordLayout layout) {
    Map<RecordUse, RecordLayout> newLayouts = new EnumMap<>(layouts);
    newLayouts.put(use, layout);
    return new VersionTraits(flags, indexes, newLayouts, subclass, migrationOwner);
  }

  private VersionTraits withSubclass(Subclass newSubclass) {
    return new VersionTraits(flags, indexes, layouts, newSubclass, migrationOwner);
  }

  private VersionTraits withMigrationOwner(MethodOwner owner) {
    return new VersionTraits(flags, indexes, layouts, subclass, owner);
  }

  boolean hasFlag(Flag flag) {
    return flags.contains(flag);
  }

  IndexKind getIndex(IndexedField field) {
    return indexes.getOrDefault(field, IndexKind.NONE);
  }

  RecordLayout getLayout(RecordUse use) {
    return layouts.getOrDefault(use, RecordLayout.INITIAL);
  }

  String getAccountClassName() {
    return hasFlag(Flag.RENAMED_CLASS) ? "Customer" : "Account";
  }

  /** Returns whether a field of a context has a narrower type than in {@code earlier}. */
  boolean narrowsFieldOf(VersionTraits earlier) {
    return lacksFlagOf(earlier, Flag.LONG_CODE) || lacksFlagOf(earlier, Flag.LONG_STOCK);
  }

  /** Returns whether each change since {@code earlier} is one that the manual calls compatible. */
  boolean keepsStateOf(VersionTraits earlier) {
    return !narrowsFieldOf(earlier)
        && !lacksFlagOf(earlier, Flag.NOTE_FIELD)
        && !lacksFlagOf(earlier, Flag.BONUS_FIELD)
        && subclass.compareTo(earlier.subclass) <= 0
        && layouts.keySet().stream()
            .allMatch(use -> getLayout(use).keepsComponentsOf(earlier.getLayout(use)));
  }

  /** Returns whether a field or a component has a type that cannot read that of {@code earlier}. */
  boolean changesTypeOf(VersionTraits earlier) {
    return narrowsFieldOf(earlier)
        || layouts.keySet().stream()
            .anyMatch(use -> getLayout(use).changesTypeOf(earlier.getLayout(use)));
  }

  boolean lacksFlagOf(VersionTraits other, Flag flag) {
    return other.hasFlag(flag) && !hasFlag(flag);
  }

  static <T> T drawConstant(T[] constants, RandomGenerator random) {
    return constants[random.nextInt(constants.length)];
  }
}
