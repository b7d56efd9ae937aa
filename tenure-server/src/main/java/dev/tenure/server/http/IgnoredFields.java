package dev.tenure.server.http;

import dev.tenure.server.http.AnnotatedClass.Target;
import dev.tenure.server.http.AnnotatedClass.Use;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which fields of one class Jackson's annotations hide.
 *
 * <p>Jackson converts accessors, and HTTP converts fields. So an ignored getter without a field of
 * its name hides from results the field that it returns, unless Jackson would show that field too.
 * One that computes its result is {@linkplain #isAmbiguous ambiguous}. Neither affects arguments.
 */
final class IgnoredFields {
  /** Arguments are input, and results are output. */
  enum Direction {
    INPUT,
    OUTPUT
  }

  /** A field's, member's or accessor's name in one direction. */
  private record Name(String text, Direction direction) {}

  private record FieldUse(String field, Use use) {}

  private final AnnotatedClass annotated;
  private final List<FieldUse> ignores = new ArrayList<>();
  private final List<FieldUse> properties = new ArrayList<>();

  /** The names in {@code JsonIgnoreProperties}. */
  private final Set<Name> ignoredMembers = new HashSet<>();

  /** The properties, in Jackson's sense, whose accessors are ignored. */
  private final Set<Name> ignoredProperties = new HashSet<>();

  IgnoredFields(AnnotatedClass annotated) {
    this.annotated = annotated;
  }

  static boolean isAccessorName(String methodName, String property) {
    return Stream.of("", "get", "is", "set")
        .anyMatch(prefix -> methodName.equalsIgnoreCase(prefix + property));
  }

  /** Adds a {@code JsonIgnore}, which belongs to {@code field} if that is not null. */
  void addIgnore(Use use, @Nullable String field) {
    if (field != null) {
      ignores.add(new FieldUse(field, use));
    } else if (use.target() == Target.METHOD) {
      String property = use.targetName().replaceFirst("^(get|is|set)(?=\\p{Lu})", "");
      for (Direction direction : Direction.values()) {
        ignoredProperties.add(new Name(property, direction));
      }
    }
  }

  /** Adds a {@code JsonProperty} of {@code field}. */
  void addProperty(Use use, String field) {
    properties.add(new FieldUse(field, use));
  }

  /** Adds a {@code JsonIgnoreProperties}. */
  void addIgnoredNames(Use use) {
    for (Direction direction : Direction.values()) {
      if (!use.hasValue(direction == Direction.INPUT ? "allowSetters" : "allowGetters", "true")) {
        use.listValues("value").forEach(name -> ignoredMembers.add(new Name(name, direction)));
      }
    }
    ignoredMembers.stream()
        .filter(name -> !annotated.getFieldNames().contains(name.text))
        .forEach(ignoredProperties::add);
  }

  /** Returns whether {@code field}, whose JSON name is {@code memberName}, is hidden. */
  boolean isHidden(String field, String memberName, Direction direction) {
    return isHiddenByName(field, memberName, direction)
        || (direction == Direction.OUTPUT && isBehindIgnoredGetter(field));
  }

  /** Returns whether an annotation names {@code field}, or is on it or on its accessor. */
  boolean isHiddenByName(String field, String memberName, Direction direction) {
    String oppositeAccess = direction == Direction.INPUT ? "READ_ONLY" : "WRITE_ONLY";
    return ignoredMembers.contains(new Name(memberName, direction))
        || ignoredMembers.contains(new Name(field, direction))
        || isIgnoredWithoutPrefix(field, direction)
        || selectUses(properties, field).anyMatch(use -> use.hasValue("access", oppositeAccess))
        || (selectUses(ignores, field).findAny().isPresent() && !isReincluded(field, direction));
  }

  /**
   * Returns whether an ignored getter computes its result from {@code field}, and nothing else
   * determines whether results have that field. A predicate, such as {@code isEmpty}, is exempt.
   */
  boolean isAmbiguous(String field) {
    return isReadByIgnoredGetter(field)
        && !isReturnedBy(listIgnoredGetters(), field)
        && !isVisibleToJackson(field);
  }

  /**
   * The accessors of a field {@code isAdmin} form Jackson's property {@code admin}, but {@code
   * getIsAdmin}, {@code setIsAdmin} and a record's component form {@code isAdmin}.
   */
  private boolean isIgnoredWithoutPrefix(String field, Direction direction) {
    String property = field.replaceFirst("^is(?=\\p{Lu})", "");
    boolean isSeparateProperty =
        annotated.isPublicField(field)
            || annotated.isRecord()
            || hasMethod("get" + field)
            || (direction == Direction.INPUT && hasMethod("set" + field))
            || annotated.getFieldNames().stream().anyMatch(property::equalsIgnoreCase)
            || selectUses(properties, field)
                .anyMatch(
                    use -> use.target() == Target.FIELD || !use.listValues("value").isEmpty());
    boolean hasIncludedGetter =
        direction == Direction.OUTPUT && selectUses(properties, field).findAny().isPresent();
    return !isSeparateProperty
        && (hasIncludedGetter ? ignoredMembers : ignoredProperties)
            .stream()
                .anyMatch(
                    name -> name.direction == direction && name.text.equalsIgnoreCase(property));
  }

  private boolean hasMethod(String name) {
    return annotated.getInstanceMethods().stream()
        .anyMatch(method -> method.methodName().stringValue().equalsIgnoreCase(name));
  }

  /** Jackson keeps the accessors with {@code JsonProperty} of a property that is partly ignored. */
  private boolean isReincluded(String field, Direction direction) {
    if (selectUses(ignores, field).anyMatch(use -> isOnAccessor(use, field, direction))) {
      return false;
    }
    boolean isFieldIgnored =
        selectUses(ignores, field).anyMatch(use -> use.target() == Target.FIELD);
    return selectUses(properties, field)
        .anyMatch(use ->
            isOnAccessor(use, field, direction)
                ? direction == Direction.INPUT
                    || listGetters(use.targetName()::equals)
                        .allMatch(getter -> getter.code().isEmpty() || returnsField(getter, field))
                : !isFieldIgnored
                    && (use.target() == Target.FIELD
                        || (use.target() == Target.PARAMETER && direction == Direction.INPUT)));
  }

  /** A getter that computes its result may mask the field, which the output would not. */
  private static boolean returnsField(MethodModel getter, String field) {
    List<CodeElement> code = getter.code().map(CodeModel::elementList).orElse(List.of());
    for (int index = 1; index < code.size(); index++) {
      if (code.get(index) instanceof ReturnInstruction
          && !(code.get(index - 1) instanceof FieldInstruction read
              && read.name().equalsString(field))) {
        return false;
      }
    }
    return code.stream().anyMatch(ReturnInstruction.class::isInstance);
  }

  private static boolean isReturnedBy(List<MethodModel> getters, String field) {
    return getters.stream().anyMatch(getter -> returnsField(getter, field));
  }

  /** In a stored version, an ambiguous field is hidden unless a visible getter reads it. */
  private boolean isBehindIgnoredGetter(String field) {
    return isAmbiguous(field)
        ? !annotated.listReadFields(listVisibleGetters()).contains(field)
        : isReturnedBy(listIgnoredGetters(), field) && !isVisibleToJackson(field);
  }

  private boolean isReadByIgnoredGetter(String field) {
    List<MethodModel> getters =
        listIgnoredGetters().stream()
            .filter(
                getter -> !getter.methodTypeSymbol().returnType().equals(ConstantDescs.CD_boolean))
            .toList();
    return annotated.listReadFields(getters).contains(field);
  }

  private boolean isVisibleToJackson(String field) {
    List<MethodModel> getters = listVisibleGetters();
    return annotated.isRecord()
        || annotated.isPublicField(field)
        || selectUses(properties, field).findAny().isPresent()
        || getters.stream()
            .anyMatch(getter -> isAccessorName(getter.methodName().stringValue(), field))
        || isReturnedBy(getters, field);
  }

  private List<MethodModel> listIgnoredGetters() {
    return listGetters(this::isIgnoredGetterName).toList();
  }

  private boolean isIgnoredGetterName(String methodName) {
    return ignoredProperties.stream()
        .anyMatch(
            name -> name.direction == Direction.OUTPUT && isAccessorName(methodName, name.text));
  }

  private List<MethodModel> listVisibleGetters() {
    return listGetters(name ->
            name.matches("(get|is).+")
                && !isIgnoredGetterName(name)
                && ignores.stream().noneMatch(each -> isAccessorName(name, each.field)))
        .filter(getter -> getter.flags().has(AccessFlag.PUBLIC))
        .toList();
  }

  private Stream<MethodModel> listGetters(Predicate<String> nameFilter) {
    return annotated.getInstanceMethods().stream()
        .filter(method ->
            method.methodTypeSymbol().parameterCount() == 0
                && !method.methodTypeSymbol().returnType().equals(ConstantDescs.CD_void)
                && nameFilter.test(method.methodName().stringValue()));
  }

  private static boolean isOnAccessor(Use use, String field, Direction direction) {
    return use.target() == Target.METHOD
        && use.targetName().equalsIgnoreCase("set" + field) == (direction == Direction.INPUT);
  }

  private static Stream<Use> selectUses(List<FieldUse> uses, String field) {
    return uses.stream().filter(each -> each.field.equals(field)).map(FieldUse::use);
  }
}
