package dev.tenure.core.schema;

import dev.tenure.core.refusal.RequiredRoles;
import dev.tenure.core.value.IdTable;
import dev.tenure.core.value.StoredNames;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One context class, concrete or abstract. Immutable. */
public final class ClassModel {
  private final Class<?> type;
  private final int id;
  private final int rootId;
  private final boolean hasSubclasses;
  private final List<FieldModel> fields;
  private final List<MethodModel> methods;
  private final List<MethodModel> constructors;
  private final RequiredRoles searchRoles;
  private final IdTable<AccessRule> rulesByMethodId;

  ClassModel(
      Class<?> type,
      boolean hasSubclasses,
      List<FieldModel> fields,
      List<MethodModel> methods,
      List<MethodModel> constructors,
      RequiredRoles searchRoles,
      Map<Integer, AccessRule> rulesByMethodId) {
    this.type = type;
    this.id = StoredNames.getClassId(type);
    this.rootId = StoredNames.getRootClassId(type);
    this.hasSubclasses = hasSubclasses;
    this.fields = List.copyOf(fields);
    this.methods = List.copyOf(methods);
    this.constructors = List.copyOf(constructors);
    this.searchRoles = searchRoles;
    this.rulesByMethodId = new IdTable<>(rulesByMethodId);
  }

  public Class<?> getType() {
    return type;
  }

  public int getId() {
    return id;
  }

  /** Returns the id of the topmost context class, which is the class id in its instances' keys. */
  public int getRootId() {
    return rootId;
  }

  public boolean hasSubclasses() {
    return hasSubclasses;
  }

  /**
   * Returns the instance fields: those of superclasses first, and each class's in order of name.
   */
  public List<FieldModel> getFields() {
    return fields;
  }

  /** Returns the field that {@code name} denotes in this class, if any. */
  public @Nullable FieldModel findField(String name) {
    return fields.reversed().stream()
        .filter(field -> field.getName().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns the public instance methods, inherited ones included and overridden ones excluded. */
  public List<MethodModel> getMethods() {
    return methods;
  }

  /** Returns the public constructors; an abstract class has none. */
  public List<MethodModel> getConstructors() {
    return constructors;
  }

  /** Returns the roles that a client needs to find instances of this class in an index. */
  public RequiredRoles getSearchRoles() {
    return searchRoles;
  }

  /** Returns the rule for {@code method}, which this class must have, on an instance of it. */
  public AccessRule getAccessRule(MethodModel method) {
    return Objects.requireNonNull(rulesByMethodId.findValue(method.getId()));
  }

  @Override
  public String toString() {
    return type.getSimpleName();
  }
}
