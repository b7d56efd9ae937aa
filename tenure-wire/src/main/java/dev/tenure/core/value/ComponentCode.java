package dev.tenure.core.value;

import dev.tenure.Context;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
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

  private final List<ClassDesc> componentTypes = new ArrayList<>();
  private int hash;

  ComponentCode(ClassDesc record, Function<String, byte @Nullable []> classFileFinder) {
    Set<ClassDesc> visitedTypes = new HashSet<>();
    Deque<ClassDesc> pendingTypes = new ArrayDeque<>();
    Stream.ofNullable(ReachableCode.findApplicationClass(record, classFileFinder))
        .map(ClassFile.of()::parse)
        .flatMap(ComponentCode::streamFieldTypes)
        .filter(visitedTypes::add)
        .forEach(pendingTypes::add);
    while (!pendingTypes.isEmpty()) {
      ClassDesc type = pendingTypes.remove();
      byte[] classFile = ReachableCode.findApplicationClass(type, classFileFinder);
      ClassModel model = classFile == null ? null : ClassFile.of().parse(classFile);
      if (model == null || isContext(model)) {
        continue;
      }
      componentTypes.add(type);
      streamContainedTypes(model).filter(visitedTypes::add).forEach(pendingTypes::add);
      for (MethodModel method : model.methods()) {
        String name = method.methodName().stringValue();
        if (CALLBACK_NAMES.contains(name)
            || (name.equals(ConstantDescs.CLASS_INIT_NAME) && model.flags().has(AccessFlag.ENUM))) {
          String descriptor = method.methodType().stringValue();
          hash =
              31 * hash
                  + new ReachableCode(type, name, descriptor, classFileFinder, _ -> List.of())
                      .computeHash();
        }
      }
    }
  }

  /** Returns 0 if the components have no such code. */
  int getHash() {
    return hash;
  }

  /** Returns the erased {@code compareTo} of each hashed class, whether or not it declares one. */
  List<ReachableCode.MethodName> listComparisonMethods() {
    return componentTypes.stream()
        .map(type -> new ReachableCode.MethodName(type, "compareTo", "(Ljava/lang/Object;)I"))
        .toList();
  }

  static Stream<ClassDesc> streamPermittedSubclasses(ClassModel model) {
    return model.findAttribute(Attributes.permittedSubclasses()).stream()
        .flatMap(attribute -> attribute.permittedSubclasses().stream())
        .map(ClassEntry::asSymbol);
  }

  private static boolean isContext(ClassModel model) {
    return model.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
        .flatMap(attribute -> attribute.annotations().stream())
        .anyMatch(
            annotation -> annotation.className().equalsString(Context.class.descriptorString()));
  }

  /** Returns the supertypes, the permitted subclasses, and the classes in instance fields. */
  private static Stream<ClassDesc> streamContainedTypes(ClassModel model) {
    Stream<ClassEntry> supertypes =
        Stream.concat(model.superclass().stream(), model.interfaces().stream());
    return Stream.concat(
        Stream.concat(supertypes.map(ClassEntry::asSymbol), streamPermittedSubclasses(model)),
        streamFieldTypes(model));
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
