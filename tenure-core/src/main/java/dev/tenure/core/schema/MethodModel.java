package dev.tenure.core.schema;

import dev.tenure.Ref;
import dev.tenure.core.value.ArgumentsCodec;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.ExceptionCodec;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.TypeSurvey;
import dev.tenure.core.value.ValueCodec;
import dev.tenure.core.value.ValueCodecs;
import dev.tenure.core.value.ValueType;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A public method or constructor that an event can start at. Thread-safe.
 *
 * <p>It is identified by its declaration: the declaring type, the name and the parameter classes. A
 * client and a node therefore derive the same codecs, even where a subclass overrides a generic
 * method with narrower types. Invocation is virtual. The result of a constructor is a {@link Ref}.
 */
public final class MethodModel {
  private final Executable executable;
  private final int id;
  private final List<ValueType> parameterTypes;
  private final ArgumentsCodec argumentsCodec;
  private final ValueCodec resultCodec;
  private final ExceptionCodec exceptionCodec;

  /** Created on first use, since clients never invoke. A race creates two equivalent handles. */
  private volatile @Nullable MethodHandle invoker;

  /** Throws {@link InvalidValueException} if a parameter or the result is not a value. */
  MethodModel(Executable executable, ValueCodecs codecs) {
    this.executable = executable;
    this.id = StoredNames.computeId(getStoredSignature(executable));
    this.parameterTypes =
        Arrays.stream(executable.getGenericParameterTypes()).map(ValueType::of).toList();
    List<ValueCodec> parameterCodecs = parameterTypes.stream().map(codecs::getCodec).toList();
    this.argumentsCodec = new ArgumentsCodec(parameterCodecs);
    this.resultCodec = codecs.getCodec(findResultType(executable));
    this.exceptionCodec = new ExceptionCodec(codecs);
    parameterCodecs.forEach(TypeSurvey::of);
    TypeSurvey.of(resultCodec);
  }

  private static String getStoredSignature(Executable executable) {
    String name =
        StoredNames.getStoredName(executable.getDeclaringClass()) + "." + getName(executable);
    return Arrays.stream(executable.getParameterTypes())
        .map(StoredNames::getStoredName)
        .collect(Collectors.joining(",", name + "(", ")"));
  }

  private static ValueType findResultType(Executable executable) {
    if (executable instanceof Method method) {
      return ValueType.of(
          method.getReturnType() == void.class ? Void.class : method.getGenericReturnType());
    }
    return new ValueType(Ref.class, List.of(ValueType.of(executable.getDeclaringClass())));
  }

  private static String getName(Executable executable) {
    return executable instanceof Method ? executable.getName() : "new";
  }

  /** Returns the method's name, or {@code new} for a constructor. */
  public String getName() {
    return getName(executable);
  }

  public int getId() {
    return id;
  }

  public Executable getExecutable() {
    return executable;
  }

  public boolean isConstructor() {
    return executable instanceof Constructor;
  }

  /** Returns the declaring type: a context class, or one of its superclasses or interfaces. */
  public Class<?> getDeclaringClass() {
    return executable.getDeclaringClass();
  }

  public List<ValueType> getParameterTypes() {
    return parameterTypes;
  }

  public ValueType getResultType() {
    return resultCodec.getType();
  }

  /**
   * Calls the method on {@code target}. A constructor ignores {@code target} and returns the new
   * context.
   */
  public @Nullable Object invoke(@Nullable Object target, @Nullable Object[] arguments)
      throws Throwable {
    MethodHandle handle = invoker;
    if (handle == null) {
      handle = createInvoker();
      invoker = handle;
    }
    return (Object) handle.invokeExact(target, arguments);
  }

  private MethodHandle createInvoker() throws IllegalAccessException {
    executable.setAccessible(true);
    MethodHandle handle =
        executable instanceof Method method
            ? MethodHandles.lookup().unreflect(method).asFixedArity()
            : MethodHandles.dropArguments(
                MethodHandles.lookup()
                    .unreflectConstructor((Constructor<?>) executable)
                    .asFixedArity(),
                0,
                Object.class);
    return handle.asType(handle.type().generic()).asSpreader(Object[].class, parameterTypes.size());
  }

  public byte[] encodeArguments(@Nullable Object[] arguments, ContextResolver resolver) {
    return argumentsCodec.encode(arguments, resolver);
  }

  public @Nullable Object[] decodeArguments(byte[] bytes, ContextResolver resolver) {
    return argumentsCodec.decode(bytes, resolver);
  }

  public byte[] encodeResult(@Nullable Object result, ContextResolver resolver) {
    return resultCodec.encodeResult(result, resolver);
  }

  /**
   * Decodes a result. This model must come from {@link MethodReferences}, which finds classes by
   * name.
   */
  public @Nullable Object decodeResult(byte[] bytes, ContextResolver resolver) {
    return resultCodec.decode(bytes, resolver);
  }

  /**
   * Decodes the result of {@link Schema#encodeException}, under the condition of {@link
   * #decodeResult}.
   */
  public Throwable decodeException(byte[] bytes, ContextResolver resolver) {
    return exceptionCodec.decode(bytes, resolver);
  }

  static String describeExecutable(Executable executable) {
    return executable.getDeclaringClass().getSimpleName() + "." + getName(executable);
  }

  /** Returns the name qualified by the declaring type, such as {@code Course.enroll}. */
  @Override
  public String toString() {
    return describeExecutable(executable);
  }
}
