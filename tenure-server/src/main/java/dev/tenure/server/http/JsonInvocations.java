package dev.tenure.server.http;

import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.TargetClassMark;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.TreeEncoder;
import dev.tenure.core.value.ValueType;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns the names in a path and the JSON in a body into an {@link Invocation}.
 *
 * <p>A class is named by its simple or qualified name, and type variables are resolved against it.
 * The event is rejected if the context has another class, for which the parameter types differ. Of
 * several overloads, one whose objects are complete is preferred.
 *
 * <p>An object's {@code "@type"} is a simple class name, or a binary one if that is ambiguous. The
 * event calls a constructor whose parameters match fields, by name or else by type, and sets the
 * other fields by their setters or by assignment. Those must be as accessible as their class. A
 * field that the class computes must equal the input, if the input has it.
 */
public final class JsonInvocations {
  private record EncodedCall(
      MethodModel method, List<ValueType> types, byte[] arguments, boolean hasOmittedMembers) {}

  private final Schema schema;

  JsonInvocations(Schema schema) {
    this.schema = schema;
  }

  /**
   * Returns the call of {@code methodName} on {@code target}, which has the form {@code Class/id}.
   *
   * @throws IllegalArgumentException if a name or {@code argumentsJson} does not fit {@code schema}
   */
  public static Invocation parseCall(
      Schema schema, String target, String methodName, String argumentsJson) {
    String[] names = target.split("/", 2);
    if (names.length < 2) {
      throw new IllegalArgumentException(
          "'" + target + "' does not name a context; expected Class/id");
    }
    try {
      return JsonArguments.convertBody(
              argumentsJson.getBytes(StandardCharsets.UTF_8),
              arguments ->
                  new JsonInvocations(schema).createCall(names[0], names[1], methodName, arguments))
          // An admin command may reach a node that cannot read the mark.
          .withTargetClassId(TargetClassMark.NO_CLASS);
    } catch (HttpException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  Invocation createCall(String className, String id, String methodName, JsonArguments arguments) {
    ClassModel model = findClass(className);
    List<MethodModel> overloads =
        listMethods(model).filter(method -> hasName(method, methodName)).toList();
    if (overloads.isEmpty()) {
      List<String> signatures = listMethods(model).map(JsonInvocations::formatSignature).toList();
      throw new HttpException(
          HttpStatus.NOT_FOUND,
          model + " has no public method '" + methodName + "'; it has " + signatures);
    }
    EncodedCall call = selectOverload(model, overloads, arguments);
    ContextKey target = new ContextKey(model.getRootId(), id);
    return Invocation.ofCall(target, call.method(), call.arguments())
        .withTargetClass(model.getType(), call.method())
        .withTypesHash(call.method().hashParameterTypes(call.types()))
        .withResultTypeHash(call.method());
  }

  /** {@code constructorName} is a class name, optionally followed by a list of parameter types. */
  Invocation createCreation(String constructorName, JsonArguments arguments) {
    String className = constructorName.replaceFirst("\\(.*", "");
    String name = "new" + constructorName.substring(className.length());
    ClassModel model = findClass(className);
    List<MethodModel> overloads =
        listConstructors(model).filter(constructor -> hasName(constructor, name)).toList();
    if (overloads.isEmpty()) {
      throw new HttpException(
          HttpStatus.NOT_FOUND, "there is no public constructor " + constructorName);
    }
    EncodedCall call = selectOverload(model, overloads, arguments);
    return Invocation.ofCreation(
            call.method(), arguments.listArguments(call.method()).toArray(), call.arguments())
        .withResultTypeHash(call.method());
  }

  /** Returns the public constructors and methods of each context class, as Java declarations. */
  Map<String, List<String>> describeClasses() {
    Map<String, List<String>> declarations = new LinkedHashMap<>();
    for (ClassModel model : schema.getClasses()) {
      if (isPrivate(model.getType())) {
        continue;
      }
      declarations.put(
          model.getType().getName(),
          Stream.concat(listConstructors(model), listMethods(model))
              .map(method -> formatDeclaration(model, method))
              .toList());
    }
    return declarations;
  }

  ClassModel findClass(String name) {
    ClassModel model;
    try {
      model = schema.getClassModel(name);
    } catch (IllegalArgumentException e) {
      throw new HttpException(HttpStatus.NOT_FOUND, String.valueOf(e.getMessage()));
    }
    if (isPrivate(model.getType())) {
      throw new HttpException(HttpStatus.NOT_FOUND, "the class " + model + " is private");
    }
    return model;
  }

  static boolean isPrivate(Class<?> type) {
    Class<?> outer = type.getEnclosingClass();
    return Modifier.isPrivate(type.getModifiers()) || (outer != null && isPrivate(outer));
  }

  static Stream<MethodModel> listConstructors(ClassModel model) {
    return model.getConstructors().stream()
        .filter(constructor -> !model.getAccessRule(constructor).isInternal());
  }

  static Stream<MethodModel> listMethods(ClassModel model) {
    return model.getMethods().stream().filter(method -> !model.getAccessRule(method).isInternal());
  }

  private EncodedCall selectOverload(
      ClassModel model, List<MethodModel> overloads, JsonArguments arguments) {
    List<EncodedCall> calls = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (MethodModel method : overloads) {
      try {
        List<ValueType> types = findParameterTypes(model, method);
        TreeEncoder encoder = arguments.encodeArguments(method, types, schema.getCodecs());
        calls.add(
            new EncodedCall(method, types, encoder.toByteArray(), encoder.hasOmittedMembers()));
      } catch (IllegalArgumentException e) {
        problems.add(formatSignature(method) + ": " + e.getMessage());
      }
    }
    if (calls.isEmpty()) {
      throw new IllegalArgumentException(String.join("; ", problems));
    }
    if (!calls.stream().allMatch(EncodedCall::hasOmittedMembers)) {
      calls.removeIf(EncodedCall::hasOmittedMembers);
    }
    if (calls.size() > 1) {
      throw new IllegalArgumentException(
          "the arguments fit several overloads; append one of these to the path: "
              + calls.stream().map(call -> formatParameterClasses(call.method())).toList());
    }
    return calls.getFirst();
  }

  /** The context is of a concrete class, so the subclasses of an abstract one have to agree. */
  List<ValueType> findParameterTypes(ClassModel model, MethodModel method) {
    Class<?> type = model.getType();
    if (method.getDeclaringClass().getTypeParameters().length == 0
        || !Modifier.isAbstract(type.getModifiers())) {
      return method.resolveParameterTypes(type);
    }
    List<List<ValueType>> alternatives =
        schema.getClasses().stream()
            .map(ClassModel::getType)
            .filter(
                other -> type.isAssignableFrom(other) && !Modifier.isAbstract(other.getModifiers()))
            .map(subclass -> method.resolveParameterTypes(subclass))
            .distinct()
            .toList();
    if (alternatives.size() != 1) {
      throw new IllegalArgumentException(
          "the parameter types depend on the subclass of " + model + "; name that in the path");
    }
    return alternatives.getFirst();
  }

  private static boolean hasName(MethodModel method, String name) {
    return name.equals(name.endsWith(")") ? formatSignature(method) : method.getName());
  }

  private static String formatSignature(MethodModel method) {
    return method.getName() + formatParameterClasses(method);
  }

  static String formatParameterClasses(MethodModel method) {
    return Arrays.stream(method.getExecutable().getParameterTypes())
        .map(Class::getSimpleName)
        .collect(Collectors.joining(",", "(", ")"));
  }

  static String formatDeclaration(ClassModel model, MethodModel method) {
    List<ValueType> types = method.resolveParameterTypes(model.getType());
    List<String> names = JsonArguments.listParameterNames(method);
    return IntStream.range(0, names.size())
        .mapToObj(index -> types.get(index) + " " + names.get(index))
        .collect(
            Collectors.joining(", ", method.getResultType() + " " + method.getName() + "(", ")"));
  }
}
