package dev.tenure.core.execution;

import dev.tenure.ContextNotFoundException;
import dev.tenure.OwnershipException;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.hook.RegionalRulesListener;
import dev.tenure.core.ownership.ContextCatalog;
import dev.tenure.core.ownership.ContextCatalog.KeyRange;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.FieldTrees;
import dev.tenure.core.value.IdTable;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.StoredNames;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An application's context classes by id, and the names of its contexts and units. Thread-safe. */
final class ApplicationCatalog implements ContextCatalog {
  /** The units of an instance of a dropped class that can hold a context, until they are purged. */
  private static final List<KeyRange> ALL_FIELD_RANGES =
      List.of(
          new KeyRange(UnitKeys.FIELDS, UnitKeys.OWNERS),
          new KeyRange(UnitKeys.ENTRIES, UnitKeys.END));

  private final Schema schema;
  private final MethodLookup methods;
  private final List<Drop> drops;
  private final Set<Drop> dropSet;
  private final List<Drop> droppedClasses;
  private final List<Drop> dropsOfAllVersions;
  private final IdTable<ContextClass> classesById;
  private final RegionalRulesListener rulesListener;
  private final Rejections rejections;
  private final FieldTrees fieldTrees;
  private final String[] initializerRuleIds;
  private final LostIdentityCheck identityCheck;

  ApplicationCatalog(
      ApplicationCode code, VersionHistory history, RegionalRulesListener rulesListener) {
    this.rulesListener = rulesListener;
    this.rejections = new Rejections(code.getClassLoader());
    this.initializerRuleIds = code.getInitializerRuleIds().toArray(String[]::new);
    this.schema = code.getSchema();
    this.fieldTrees = new FieldTrees(schema.getCodecs());
    this.identityCheck =
        new LostIdentityCheck(schema.getCodecs(), history.classesWithLostIdentity());
    this.methods = new MethodLookup(this, history.formerCalls());
    this.drops = history.drops();
    this.dropSet = Set.copyOf(drops);
    this.droppedClasses = drops.stream().filter(drop -> drop.kind() == Drop.Kind.CLASS).toList();
    this.dropsOfAllVersions = history.purges().stream().map(VersionHistory.Purge::drop).toList();
    ClassLevels levels = new ClassLevels(schema.getClasses());
    Map<Integer, ContextClass> classes = new HashMap<>();
    for (ClassModel model : schema.getClasses()) {
      classes.put(
          model.getId(), new ContextClass(code, model, levels.getInitialLevel(model), history));
    }
    this.classesById = new IdTable<>(classes);
  }

  Schema getSchema() {
    return schema;
  }

  List<StoredIndex> listIndexes() {
    Map<Long, StoredIndex> indexes = new TreeMap<>();
    for (ClassModel model : schema.getClasses()) {
      getContextClass(model.getId())
          .indexes
          .forEach(index -> indexes.put(index.model().id(), index));
    }
    return List.copyOf(indexes.values());
  }

  MethodLookup getMethods() {
    return methods;
  }

  FieldTrees getFieldTrees() {
    return fieldTrees;
  }

  Rejections getRejections() {
    return rejections;
  }

  RegionalRulesListener getRulesListener() {
    return rulesListener;
  }

  LostIdentityCheck getIdentityCheck() {
    return identityCheck;
  }

  /** Reports the regional rules behind static constants, which any event can read. */
  void reportInitializerRules() {
    for (String id : initializerRuleIds) {
      rulesListener.onRulesUsed(id);
    }
  }

  List<Drop> getDrops() {
    return drops;
  }

  boolean isSuppliedComponent(Class<?> recordClass, int memberId) {
    return !dropSet.contains(
        Drop.ofUnsuppliedComponent(StoredNames.getClassId(recordClass), memberId));
  }

  /** Unlike {@link #getDrops}, includes those whose purge finished before this version. */
  List<Drop> getDropsOfAllVersions() {
    return dropsOfAllVersions;
  }

  @Nullable ContextClass findContextClass(int classId) {
    return classesById.findValue(classId);
  }

  ContextClass getContextClass(int classId) {
    ContextClass contextClass = classesById.findValue(classId);
    if (contextClass == null) {
      throw new InvalidValueException(
          "the deployed application has no context class with id " + Integer.toHexString(classId));
    }
    return contextClass;
  }

  /** Returns the class {@code classId} of the stored {@code context}, unless it was dropped. */
  ContextClass getConcreteClass(int classId, ContextKey context) {
    ContextClass contextClass = classesById.findValue(classId);
    if (contextClass == null || Modifier.isAbstract(contextClass.model.getType().getModifiers())) {
      throw new InvalidValueException(
          describeContext(context)
              + " is an instance of a dropped class; assign another value to the field that holds it");
    }
    return contextClass;
  }

  /** Returns whether a deployment has dropped the context class {@code classId}. */
  boolean isClassDropped(int classId) {
    return droppedClasses.stream().anyMatch(drop -> drop.classId() == classId);
  }

  /** Returns whether the hierarchy {@code rootId} can have an instance of a dropped class. */
  boolean hasDroppedSubclass(int rootId) {
    return droppedClasses.stream().anyMatch(drop -> drop.memberId() == rootId);
  }

  /** Returns whether {@code context} is stored, and is an instance of a dropped class. */
  boolean isDroppedInstance(ContextUnits context) {
    return !droppedClasses.isEmpty()
        && context.isResident()
        && isClassDropped(context.peekHeader().classId());
  }

  /**
   * Returns whether {@code context} exists for the application. An instance of a dropped class is
   * stored only so that no field's reference dangles.
   */
  boolean isLiveContext(ContextUnits context) {
    return context.isResident() && !isDroppedInstance(context);
  }

  @Override
  public boolean mayHaveMembers(int classId) {
    ContextClass contextClass = classesById.findValue(classId);
    return contextClass == null || contextClass.mayHaveMembers;
  }

  @Override
  public List<KeyRange> getMemberRanges(int classId) {
    ContextClass contextClass = classesById.findValue(classId);
    return contextClass == null ? ALL_FIELD_RANGES : contextClass.memberRanges;
  }

  @Override
  public String describeContext(ContextKey context) {
    ContextClass rootClass = classesById.findValue(context.getClassId());
    return rootClass == null
        ? context.toString()
        : rootClass.model.getType().getSimpleName() + "/" + context.getId();
  }

  ContextNotFoundException createNotFoundException(ContextKey context) {
    return new ContextNotFoundException(describeContext(context) + " does not exist");
  }

  OwnershipException createStillOwnedException(ContextKey member, ContextKey owner) {
    return new OwnershipException(
        describeContext(member)
            + " cannot be deleted while "
            + describeContext(owner)
            + " holds it. Remove it from all its owners, in this event or an earlier one.");
  }

  ContextKey parseContextKey(String name) {
    int separator = name.indexOf('/');
    if (separator < 0) {
      throw new IllegalArgumentException(
          "'" + name + "' does not name a context; expected Class/id");
    }
    return new ContextKey(
        schema.getClassModel(name.substring(0, separator)).getRootId(),
        name.substring(separator + 1));
  }

  String describeUnit(ContextKey context, byte[] unitKey) {
    if (Arrays.equals(unitKey, UnitKeys.HEADER)) {
      return "(header)";

    } else if (context.isSystem()) {
      return HexFormat.of().formatHex(unitKey);
    } else if (UnitKeys.hasPrefix(unitKey, UnitKeys.DOMINANCE)) {
      return "(dominance)";
    } else if (UnitKeys.hasPrefix(unitKey, UnitKeys.OWNERS)) {
      return unitKey.length == UnitKeys.OWNERS.length
          ? "(owners)"
          : "(owner " + describeContext(UnitKeys.parseOwnerKey(unitKey)) + ")";
    }
    return describeField(context, unitKey);
  }

  private String describeField(ContextKey context, byte[] unitKey) {
    List<FieldModel> fields =
        schema.getClasses().stream()
            .filter(model -> model.getRootId() == context.getClassId())
            .flatMap(model -> model.getFields().stream())
            .toList();
    for (FieldModel field : fields) {
      if (Arrays.equals(unitKey, field.getUnitKey())) {
        return field.getName() + (field.getKind() == FieldKind.COLLECTION ? ".size()" : "");
      } else if (UnitKeys.hasPrefix(unitKey, UnitKeys.createEntryPrefix(field.getId()))) {
        return field.getName() + "[" + describeKey(field, unitKey) + "]";
      } else if (UnitKeys.hasPrefix(unitKey, field.getUnitKey())) {
        return field.getName() + " (layout)";
      }
    }
    return HexFormat.of().formatHex(unitKey);
  }

  private String describeKey(FieldModel field, byte[] unitKey) {
    if (unitKey.length == UnitKeys.ENTRY_PREFIX_LENGTH) {
      return "*";
    }
    try {
      String key = getFieldTrees().formatKey(field.getCollection().keyCodec(), unitKey);
      // A range that continues a scan starts at the successor of the last key.
      return key.endsWith("\0\"") ? "after " + key.replaceFirst("\0\"$", "\"") : key;
    } catch (RuntimeException _) {
      // The bound of a range need not be a key, and a deployment may have changed the type.
      return escapeBytes(unitKey, UnitKeys.ENTRY_PREFIX_LENGTH);
    }
  }

  private static String escapeBytes(byte[] bytes, int offset) {
    StringBuilder text = new StringBuilder();
    for (int index = offset; index < bytes.length; index++) {
      byte next = bytes[index];
      text.append(
          next >= ' ' && next <= '~' && next != '\\'
              ? Character.toString(next)
              : "\\x" + HexFormat.of().toHexDigits(next));
    }
    return text.toString();
  }
}
