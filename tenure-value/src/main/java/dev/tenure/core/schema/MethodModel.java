package dev.tenure.core.schema;

import dev.tenure.Ref;
import dev.tenure.core.value.ArgumentsCodec;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.ExceptionCodec;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.TypeArguments;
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
  private final long fingerprint;
  private final long resultTypeHash;
  private final List<ValueType> parameterTypes;
  private final ArgumentsCodec argumentsCodec;
  private final ValueCodec resultCodec;
  private final ExceptionCodec exceptionCodec;
  private final List<Class<?>> resultContextClasses;

  /** Created on first use, since clients never invoke. A race creates two equivalent handles. */
  private volatile @Nullable MethodHandle invoker;

  /** Throws {@link InvalidValueException} if a parameter or the result is not a value. */
  MethodModel(Executable executable, ValueCodecs codecs) {
    this.executable = executable;
    this.id = computeId(executable.getDeclaringClass());
    CallShape shape = computeShape();
    this.fingerprint = Fingerprints.computeFingerprint(shape, listParameterNames());
    this.resultTypeHash = Fingerprints.computeResultTypeHash(shape);
    this.parameterTypes =
        Arrays.stream(executable.getGenericParameterTypes()).map(ValueType::of).toList();
    List<ValueCodec> parameterCodecs = parameterTypes.stream().map(codecs::getCodec).toList();
    this.argumentsCodec = new ArgumentsCodec(parameterCodecs);
    this.resultCodec = codecs.getCodec(findResultType(executable));
    this.exceptionCodec = new ExceptionCodec(codecs);
    parameterCodecs.forEach(TypeSurvey::of);
    this.resultContextClasses = TypeSurvey.of(resultCodec).listDeclaredContextClasses();
  }

  /** Returns the id that this method has if {@code declaringClass} declares it. */
  public int computeId(Class<?> declaringClass) {
    return StoredNames.computeId(
        StoredNames.getStoredName(declaringClass) + "." + getStoredSignature());
  }

  /** Returns the shape of the declaration, in which type variables stand for their bounds. */
  public CallShape computeShape() {
    return new CallShape(
        CallShape.Part.of(
            Arrays.stream(executable.getGenericParameterTypes()).map(ValueType::of).toList()),
        CallShape.Part.of(List.of(findResultType(executable))));
  }

  /** Returns the names of the parameters, or none if the class file does not record them. */
  public List<String> listParameterNames() {
    return ParameterNames.listNames(executable);
  }

  /** Like {@link #listParameterNames}, for the override that runs in {@code contextClass}. */
  public List<String> listImplementationParameterNames(Class<?> contextClass) {
    return ParameterNames.listNames(
        PublicMethods.groupOverrides(contextClass).stream()
            .filter(overrides -> overrides.contains(executable))
            .<Executable>map(List::getFirst)
            .findFirst()
            .orElse(executable));
  }

  /** See {@link Fingerprints}. */
  public long getFingerprint() {
    return fingerprint;
  }

  /** See {@link Fingerprints#computeResultTypeHash}. */
  long getResultTypeHash() {
    return resultTypeHash;
  }

  /**
   * Returns the stored name and parameter classes, such as {@code enroll(java.lang.String,int)}.
   */
  public String getStoredSignature() {
    String name = StoredNames.getStoredName(executable);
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

  /** Returns the parameter types with the type arguments that {@code contextClass} supplies. */
  public List<ValueType> resolveParameterTypes(Class<?> contextClass) {
    if (getDeclaringClass().getTypeParameters().length == 0) {
      return parameterTypes;
    }
    ValueType declaringType =
        TypeArguments.resolveSupertype(ValueType.of(contextClass), getDeclaringClass());
    return Arrays.stream(executable.getGenericParameterTypes())
        .map(declaringType::resolveType)
        .toList();
  }

  /** Returns a hash of {@code resolvedTypes}, which is 0 if they are the same for every class. */
  public int hashParameterTypes(List<ValueType> resolvedTypes) {
    return getDeclaringClass().getTypeParameters().length == 0
        ? 0
        : StoredNames.computeId(resolvedTypes.stream().map(StoredType::of).toList().toString());
  }

  public ValueType getResultType() {
    return resultCodec.getType();
  }

  /** Returns the context classes that the result's type declares, at any depth. */
  public List<Class<?>> getResultContextClasses() {
    return resultContextClasses;
  }

  /**
   * Calls the method on {@code target}. A constructor ignores {@code target} and returns the new
   * context.
   */
  public @Nullable Object invoke(@Nullable Object target, @Nullable Object[] arguments)
      throws Throwable {
    return (Object) getInvoker().invokeExact(target, arguments);
  }

  /** Does the setup of the first {@link #invoke} in advance. */
  public void prepareInvoker() {
    try {
      var unused = getInvoker();
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot access " + this, e);
    }
  }

  private MethodHandle getInvoker() throws IllegalAccessException {
    MethodHandle handle = invoker;
    if (handle == null) {
      handle = createInvoker();
      invoker = handle;
    }
    return handle;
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
    // A later version of a void method may return a value.
    return getResultType().rawClass() == Void.class ? null : resultCodec.decode(bytes, resolver);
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
