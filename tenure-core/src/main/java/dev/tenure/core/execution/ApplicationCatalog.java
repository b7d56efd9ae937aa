package dev.tenure.core.execution;

import dev.tenure.ContextNotFoundException;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.ownership.ContextCatalog;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** An application's context classes by id, and the names of its contexts and units. Thread-safe. */
final class ApplicationCatalog implements ContextCatalog {
  private final Schema schema;
  private final Map<Integer, ContextClass> classesById = new LinkedHashMap<>();

  ApplicationCatalog(ApplicationCode code) {
    this.schema = code.getSchema();
    ClassLevels levels = new ClassLevels(schema.getClasses());
    for (ClassModel model : schema.getClasses()) {
      classesById.put(model.getId(), new ContextClass(code, model, levels.getInitialLevel(model)));
    }
  }

  Schema getSchema() {
    return schema;
  }

  ContextClass getContextClass(int classId) {
    ContextClass contextClass = classesById.get(classId);
    if (contextClass == null) {
      throw new IllegalArgumentException(
          "the deployed application has no context class with id " + Integer.toHexString(classId));
    }
    return contextClass;
  }

  @Override
  public boolean mayHaveMembers(int classId) {
    return getContextClass(classId).mayHaveMembers;
  }

  @Override
  public List<KeyRange> getMemberRanges(int classId) {
    return getContextClass(classId).memberRanges;
  }

  @Override
  public String describeContext(ContextKey context) {
    ContextClass rootClass = classesById.get(context.getClassId());
    return rootClass == null
        ? context.toString()
        : rootClass.model.getType().getSimpleName() + "/" + context.getId();
  }

  ContextNotFoundException createNotFoundException(ContextKey context) {
    return new ContextNotFoundException(describeContext(context) + " does not exist");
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
        return field.getName() + "[" + escapeBytes(unitKey, UnitKeys.ENTRY_PREFIX_LENGTH) + "]";
      }
    }
    return HexFormat.of().formatHex(unitKey);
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
