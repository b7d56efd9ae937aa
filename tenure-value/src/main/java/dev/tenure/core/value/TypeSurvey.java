package dev.tenure.core.value;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the values of a declared type can contain, found by traversing the graph of its codecs. */
public final class TypeSurvey {
  /**
   * An instance of the application's class {@code subtype} can be stored at {@code declaredType}.
   */
  public record Subtyping(Class<?> declaredType, Class<?> subtype) {}

  /** Maps each codec reached to whether it was reached other than through a subtype. */
  private final Map<ValueCodec, Boolean> visited = new LinkedHashMap<>();

  private final Set<Class<?>> memberClasses = new LinkedHashSet<>();
  private final Set<Subtyping> subtypings = new LinkedHashSet<>();
  private boolean isMutable;
  private boolean hasIdentity;
  private boolean hasScalarIdentity;
  private boolean isDeclared = true;
  private @Nullable ValueType customEqualityType;

  private TypeSurvey() {}

  /**
   * Surveys the type of {@code codec}.
   *
   * @throws InvalidValueException if it declares a part that is not a value
   */
  public static TypeSurvey of(ValueCodec codec) {
    TypeSurvey survey = new TypeSurvey();
    survey.addCodec(codec);
    return survey;
  }

  /** Returns whether a decoded value can be modified. */
  public boolean isMutable() {
    return isMutable;
  }

  /**
   * Returns whether a run has to decode each location once, and encode it again when it ends:
   * whether a value is mutable, or contains an object whose identity the application can observe.
   */
  public boolean needsFlush() {
    return isMutable || hasIdentity || hasScalarIdentity;
  }

  /** Returns whether a flush can change no more than the object ids of scalars. */
  public boolean hasFixedContent() {
    return !isMutable && !hasIdentity;
  }

  /** Returns the declared classes of the contexts that a value can own directly. */
  public Set<Class<?>> getMemberClasses() {
    return Collections.unmodifiableSet(memberClasses);
  }

  /** Returns the types of all the parts that a value can contain. */
  public List<ValueType> listTypes() {
    return visited.keySet().stream().map(ValueCodec::getType).distinct().toList();
  }

  /** Returns the context classes that a value's types name, and not only their supertypes. */
  public List<Class<?>> listDeclaredContextClasses() {
    return visited.keySet().stream()
        .filter(ContextCodec.class::isInstance)
        .<Class<?>>map(codec -> codec.getType().rawClass())
        .toList();
  }

  /** Returns the records, plain classes and enums that a value can contain. */
  public List<Class<?>> listValueClasses() {
    return visited.keySet().stream()
        .filter(codec -> codec instanceof StructCodec || codec instanceof EnumCodec)
        .<Class<?>>map(codec -> codec.getType().rawClass())
        .distinct()
        .toList();
  }

  /** Returns whether a part has {@code type} as its declared class, and not only as a subtype. */
  public boolean isDeclaredClass(Class<?> type) {
    return visited.entrySet().stream()
        .anyMatch(entry -> entry.getValue() && entry.getKey().getType().rawClass() == type);
  }

  /**
   * Returns a declared part whose {@code equals} differs from the equality of its encoding, if any.
   */
  @Nullable ValueType getCustomEqualityType() {
    return customEqualityType;
  }

  public Set<Subtyping> getSubtypings() {
    return Collections.unmodifiableSet(subtypings);
  }

  void addCodec(ValueCodec codec) {
    Boolean wasDeclared = visited.get(codec);
    if (wasDeclared == null || (isDeclared && !wasDeclared)) {
      visited.put(codec, isDeclared);
      try {
        codec.describeContent(this);
      } catch (InvalidValueException e) {
        if (isDeclared) {
          throw e;
        }
        visited.remove(codec);
      }
    }
  }

  /** Adds the codec of a subtype. One that is not a value is no error until an event stores it. */
  void addSubtypeCodec(ValueCodec codec) {
    boolean wasDeclared = isDeclared;
    isDeclared = false;
    addCodec(codec);
    isDeclared = wasDeclared;
  }

  void addMemberClass(Class<?> contextClass) {
    memberClasses.add(contextClass);
  }

  void addSubtyping(Class<?> declaredType, Class<?> subtype) {
    subtypings.add(new Subtyping(declaredType, subtype));
  }

  void markMutable() {
    isMutable = true;
  }

  void markScalarIdentity() {
    hasScalarIdentity = true;
  }

  void markIdentity() {
    hasIdentity = true;
  }

  void markCustomEquality(ValueType type) {
    if (isDeclared) {
      customEqualityType = type;
    }
  }
}
