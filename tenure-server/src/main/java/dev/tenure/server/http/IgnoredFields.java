package dev.tenure.server.http;

import dev.tenure.server.http.AnnotatedClass.Target;
import dev.tenure.server.http.AnnotatedClass.Use;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which fields of one class Jackson's annotations hide.
 *
 * <p>Jackson converts accessors, and HTTP converts fields. So an ignored accessor without a field
 * of its name hides the fields that it accesses, unless Jackson would reach them in another way.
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
    String oppositeAccess = direction == Direction.INPUT ? "READ_ONLY" : "WRITE_ONLY";
    return ignoredMembers.contains(new Name(memberName, direction))
        || selectUses(properties, field).anyMatch(use -> use.hasValue("access", oppositeAccess))
        || (selectUses(ignores, field).findAny().isPresent() && !isReincluded(field, direction))
        || isBehindIgnoredAccessor(field, direction);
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
                ? direction == Direction.INPUT || returnsField(use.targetName(), field)
                : !isFieldIgnored
                    && (use.target() == Target.FIELD
                        || (use.target() == Target.PARAMETER && direction == Direction.INPUT)));
  }

  /** A getter that computes its result may mask the field, which the output would not. */
  private boolean returnsField(String getterName, String field) {
    return annotated.getInstanceMethods().stream()
        .filter(method -> method.methodName().equalsString(getterName))
        .flatMap(method -> method.code().stream())
        .map(CodeModel::elementList)
        .allMatch(code -> {
          for (int index = 1; index < code.size(); index++) {
            if (code.get(index) instanceof ReturnInstruction
                && !(code.get(index - 1) instanceof FieldInstruction read
                    && read.name().equalsString(field))) {
              return false;
            }
          }
          return true;
        });
  }

  private boolean isBehindIgnoredAccessor(String field, Direction direction) {
    List<MethodModel> accessors =
        ignoredProperties.stream()
            .filter(property -> property.direction == direction)
            .flatMap(property -> listAccessors(property.text, direction))
            .toList();
    Opcode opcode = direction == Direction.INPUT ? Opcode.PUTFIELD : Opcode.GETFIELD;
    return annotated.listAccessedFields(accessors, opcode).contains(field)
        && !isVisibleToJackson(field, direction);
  }

  private boolean isVisibleToJackson(String field, Direction direction) {
    return annotated.isRecord()
        || annotated.isPublicField(field)
        || selectUses(properties, field).findAny().isPresent()
        || listAccessors(field, direction)
            .anyMatch(method ->
                direction == Direction.INPUT
                    || (method.flags().has(AccessFlag.PUBLIC)
                        && method.methodName().stringValue().matches("(get|is)\\p{Lu}.*")));
  }

  private Stream<MethodModel> listAccessors(String property, Direction direction) {
    int parameterCount = direction == Direction.INPUT ? 1 : 0;
    return annotated.getInstanceMethods().stream()
        .filter(method ->
            method.methodTypeSymbol().parameterCount() == parameterCount
                && isAccessorName(method.methodName().stringValue(), property));
  }

  private static boolean isOnAccessor(Use use, String field, Direction direction) {
    return use.target() == Target.METHOD
        && use.targetName().equalsIgnoreCase("set" + field) == (direction == Direction.INPUT);
  }

  private static Stream<Use> selectUses(List<FieldUse> uses, String field) {
    return uses.stream().filter(each -> each.field.equals(field)).map(FieldUse::use);
  }
}
