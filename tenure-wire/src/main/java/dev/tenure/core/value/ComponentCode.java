package dev.tenure.core.value;

import dev.tenure.Context;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The code of a record's component types that its constructor can depend on without naming it: the
 * initializers of enum constants, and the methods that libraries call on elements.
 */
final class ComponentCode {
  private static final Set<String> CALLBACK_NAMES =
      Set.of("compareTo", "equals", "hashCode", "toString");
  private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("L([^;<>.]+)[;<]");

  /** The application classes that fields declare, and their permitted subclasses. */
  private final Set<ClassDesc> declaredTypes = new HashSet<>();

  private final Map<ClassDesc, ClassModel> modelsByType = new LinkedHashMap<>();
  private final Function<String, byte @Nullable []> classFileFinder;
  private final List<ReachableCode> hashedCode = new ArrayList<>();

  ComponentCode(
      ClassDesc record,
      ReachableCode constructorCode,
      Function<String, byte @Nullable []> classFileFinder) {
    this.classFileFinder = classFileFinder;
    findValueClass(record).ifPresent(this::addFieldTypes);
    declaredTypes.retainAll(modelsByType.keySet());
    modelsByType.values().forEach(model -> addMethods(model, CALLBACK_NAMES));
    Set<ClassDesc> readTypes =
        Stream.concat(Stream.of(constructorCode), hashedCode.stream())
            .flatMap(code -> code.getMethods().stream())
            .flatMap(method -> method.instructions().stream())
            .filter(instruction -> instruction.opcode() == Opcode.GETFIELD)
            .map(instruction -> ((FieldInstruction) instruction).owner().asSymbol())
            .collect(Collectors.toSet());
    modelsByType.forEach((type, model) -> {
      if (model.flags().has(AccessFlag.ENUM)
          && (readTypes.contains(type)
              || ReachableCode.streamPermittedSubclasses(model).anyMatch(readTypes::contains))) {
        addMethods(model, Set.of(ConstantDescs.CLASS_INIT_NAME));
      }
    });
  }

  /** Returns 0 if the components have no such code. */
  int getHash() {
    return hashedCode.stream()
        .mapToInt(ReachableCode::computeHash)
        .reduce(0, (hash, next) -> 31 * hash + next);
  }

  /** Returns the erased {@code compareTo} of each declared type, whether or not it has one. */
  List<ReachableCode.MethodName> listComparisonMethods() {
    return declaredTypes.stream()
        .map(type -> new ReachableCode.MethodName(type, "compareTo", "(Ljava/lang/Object;)I"))
        .toList();
  }

  private Optional<ClassModel> findValueClass(ClassDesc type) {
    return Optional.ofNullable(ReachableCode.findApplicationClass(type, classFileFinder))
        .map(ClassFile.of()::parse)
        .filter(model -> !isContext(model));
  }

  private void addFieldTypes(ClassModel model) {
    streamFieldTypes(model).forEach(this::addDeclaredType);
  }

  private void addDeclaredType(ClassDesc type) {
    if (declaredTypes.add(type)) {
      addType(type);
      Stream.ofNullable(modelsByType.get(type))
          .flatMap(ReachableCode::streamPermittedSubclasses)
          .forEach(this::addDeclaredType);
    }
  }

  private void addType(ClassDesc type) {
    ClassModel model = modelsByType.containsKey(type) ? null : findValueClass(type).orElse(null);
    if (model != null) {
      modelsByType.put(type, model);
      Stream.concat(model.superclass().stream(), model.interfaces().stream())
          .forEach(supertype -> addType(supertype.asSymbol()));
      addFieldTypes(model);
    }
  }

  private void addMethods(ClassModel model, Set<String> names) {
    for (MethodModel method : model.methods()) {
      String name = method.methodName().stringValue();
      if (names.contains(name)) {
        hashedCode.add(
            ReachableCode.of(
                model.thisClass().asSymbol(),
                name,
                method.methodType().stringValue(),
                classFileFinder));
      }
    }
  }

  private static boolean isContext(ClassModel model) {
    return model.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
        .flatMap(attribute -> attribute.annotations().stream())
        .anyMatch(
            annotation -> annotation.className().equalsString(Context.class.descriptorString()));
  }

  private static Stream<ClassDesc> streamFieldTypes(ClassModel model) {
    return model.fields().stream()
        .filter(field -> !field.flags().has(AccessFlag.STATIC))
        .flatMap(ComponentCode::streamNamedClasses);
  }

  private static Stream<ClassDesc> streamNamedClasses(FieldModel field) {
    String signature =
        field
            .findAttribute(Attributes.signature())
            .map(attribute -> attribute.signature().stringValue())
            .orElse(field.fieldType().stringValue());
    return CLASS_IN_SIGNATURE
        .matcher(signature)
        .results()
        .map(match -> ClassDesc.ofInternalName(match.group(1)));
  }
}
