package dev.tenure.core.schema;

import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.ExceptionCodec;
import dev.tenure.core.value.IdTable;
import dev.tenure.core.value.ValueCodecs;
import dev.tenure.core.value.ValueType;
import java.lang.reflect.Executable;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The model of one application's context classes, rewritten or not. Immutable and thread-safe. */
public final class Schema {
  private final Map<Integer, ClassModel> classesById = new LinkedHashMap<>();
  private final Map<Class<?>, ClassModel> classesByType = new HashMap<>();
  private final List<MethodModel> methods;
  private final IdTable<MethodModel> methodsById;
  private final Map<Integer, MethodModel> methodsByResultId;
  private final ValueCodecs codecs;
  private final ExceptionCodec exceptionCodec;

  Schema(List<ClassModel> classes, Map<Integer, MethodModel> methodsById, ValueCodecs codecs) {
    for (ClassModel model : classes) {
      classesById.put(model.getId(), model);
      classesByType.put(model.getType(), model);
    }
    this.methods = List.copyOf(methodsById.values());
    this.methodsById = new IdTable<>(methodsById);
    // An outcome that release 0.1.0 stored is looked up with the method's own id.
    this.methodsByResultId = new HashMap<>(methodsById);
    methodsById.forEach((id, method) -> {
      methodsByResultId.put(Fingerprints.computeShortResultId(id, method.getFingerprint()), method);
      methodsByResultId.put(Fingerprints.computeResultId(id, method.getResultTypeHash()), method);
    });
    this.codecs = codecs;
    this.exceptionCodec = new ExceptionCodec(codecs);
  }

  /**
   * Builds the schema of the application that consists of {@code classes}, contexts and others.
   *
   * @throws SchemaException if a context class cannot be stored
   */
  public static Schema of(Collection<? extends Class<?>> classes, AccessRule.Source accessRules) {
    return new SchemaBuilder(classes, accessRules).buildSchema();
  }

  /** Builds a schema without access rules, for classes that no node runs. */
  public static Schema of(Collection<? extends Class<?>> classes) {
    return of(classes, (type, member) -> AccessRule.OPEN);
  }

  /** Returns the context classes in order of name. */
  public List<ClassModel> getClasses() {
    return List.copyOf(classesById.values());
  }

  /**
   * Returns the class with the simple or qualified {@code name}.
   *
   * @throws IllegalArgumentException unless exactly one context class has that name
   */
  public ClassModel getClassModel(String name) {
    List<ClassModel> matches =
        classesById.values().stream()
            .filter(model ->
                model.getType().getName().equals(name)
                    || model.getType().getSimpleName().equals(name))
            .toList();
    if (matches.size() != 1) {
      throw new IllegalArgumentException(
          "'%s' names %d context classes; expected one of %s"
              .formatted(
                  name,
                  matches.size(),
                  classesById.values().stream().map(model -> model.getType().getName()).toList()));
    }
    return matches.getFirst();
  }

  public @Nullable ClassModel findClass(int id) {
    return classesById.get(id);
  }

  /**
   * Returns the model of {@code type}, or throws {@link IllegalArgumentException} if it has none.
   */
  public ClassModel getClassModel(Class<?> type) {
    ClassModel model = classesByType.get(type);
    if (model == null) {
      throw new IllegalArgumentException(
          type.getName() + " is not a @Context class of the application");
    }
    return model;
  }

  /**
   * Returns the method or constructor with {@code id}. The caller checks that a method's target has
   * it.
   */
  public @Nullable MethodModel findMethod(int id) {
    return methodsById.findValue(id);
  }

  /** Returns null if the method of {@code resultId} is gone or has another result type. */
  public @Nullable ValueType findResultType(int resultId) {
    MethodModel method = methodsByResultId.get(resultId);
    return method == null ? null : method.getResultType();
  }

  /**
   * Returns every method and constructor at which an event on an instance of {@code model} can
   * start, overridden declarations included, nearest class first.
   */
  public List<MethodModel> listEntryPoints(ClassModel model) {
    Map<Executable, MethodModel> methods = new HashMap<>();
    this.methods.forEach(method -> methods.put(method.getExecutable(), method));
    return Stream.concat(
            model.getConstructors().stream(),
            PublicMethods.listDeclarations(model.getType()).stream()
                .filter(methods::containsKey)
                .map(methods::get))
        .toList();
  }

  public ValueCodecs getCodecs() {
    return codecs;
  }

  /** Encodes the exception that rejected an event, for {@link MethodModel#decodeException}. */
  public byte[] encodeException(Throwable exception, ContextResolver resolver) {
    return exceptionCodec.encode(exception, resolver);
  }
}
