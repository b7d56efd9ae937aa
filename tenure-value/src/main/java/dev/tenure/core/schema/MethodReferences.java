package dev.tenure.core.schema;

import dev.tenure.MethodReference;
import dev.tenure.core.value.ClassCatalog;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.ValueCodecs;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodType;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Finds the method that a {@link MethodReference} names, in any class loader. Thread-safe. */
public final class MethodReferences {
  /** Each method reference expression has a class of its own, so that class is the cache key. */
  private static final ClassValue<AtomicReference<@Nullable MethodModel>> MODELS =
      new ClassValue<>() {
        @Override
        protected AtomicReference<@Nullable MethodModel> computeValue(Class<?> lambdaClass) {
          return new AtomicReference<>();
        }
      };

  private MethodReferences() {}

  /**
   * Returns the model of the method or constructor that {@code reference} names.
   *
   * @throws IllegalArgumentException if it is a lambda expression or cannot start an event
   */
  public static MethodModel resolve(MethodReference reference) {
    var cached = MODELS.get(reference.getClass());
    MethodModel model = cached.get();
    if (model == null) {
      try {
        model = createModel(findExecutable(reference));
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException(
            "expected a method reference such as Course::enroll, got "
                + reference.getClass().getName(),
            e);
      }
      cached.set(model);
    }
    return model;
  }

  /** Returns a caller's model of {@code executable}, which can decode results and exceptions. */
  public static MethodModel createModel(Executable executable) {
    return createModel(executable, ClassCatalog.ofCodeSource(executable.getDeclaringClass()));
  }

  /**
   * Like {@link #createModel(Executable)}, with the {@code catalog} in which it finds classes by
   * name.
   */
  public static MethodModel createModel(Executable executable, ClassCatalog catalog) {
    String name = MethodModel.describeExecutable(executable);
    if (!PublicMethods.isEntryPoint(executable)) {
      throw new IllegalArgumentException(
          name + " cannot start an event; declare it public and not static");
    }
    try {
      return new MethodModel(executable, new ValueCodecs(catalog));
    } catch (InvalidValueException e) {
      throw new IllegalArgumentException(name + " cannot start an event: " + e.getMessage(), e);
    }
  }

  private static Executable findExecutable(MethodReference reference)
      throws ReflectiveOperationException {
    Method writeReplace = reference.getClass().getDeclaredMethod("writeReplace");
    writeReplace.setAccessible(true);
    SerializedLambda lambda = (SerializedLambda) writeReplace.invoke(reference);
    String name = lambda.getImplMethodName();
    boolean isGenerated =
        name.startsWith("lambda$")
            || (name.contains("$")
                && lambda.getImplMethodKind() == MethodHandleInfo.REF_invokeStatic);
    if (isGenerated || lambda.getCapturedArgCount() > 0) {
      throw new IllegalArgumentException(
          "expected a reference to a public method through its class, such as Course::enroll, but "
              + lambda.getCapturingClass().replace('/', '.')
              + " passes a lambda expression, a bound reference or variable arguments outside an array, or omits a default argument");
    }
    ClassLoader loader = reference.getClass().getClassLoader();
    Class<?> owner = Class.forName(lambda.getImplClass().replace('/', '.'), false, loader);
    Class<?>[] parameterClasses =
        MethodType.fromMethodDescriptorString(lambda.getImplMethodSignature(), loader)
            .parameterArray();
    if (name.equals("<init>")) {
      return owner.getDeclaredConstructor(parameterClasses);
    }
    return PublicMethods.listDeclarations(owner).stream()
        .filter(method ->
            method.getName().equals(name)
                && Arrays.equals(method.getParameterTypes(), parameterClasses))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                owner.getSimpleName()
                    + "."
                    + name
                    + " cannot start an event; declare it public and not static in a context class"));
  }
}
