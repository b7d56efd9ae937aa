package dev.tenure.core.deployment;

import dev.tenure.core.execution.FormerCall;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.StoredType;
import dev.tenure.core.value.ReachableCode;
import dev.tenure.core.value.StoredNames;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * Finds the methods in which parameters may have changed positions between the running version and
 * the next. Their order is verified by their names, by distinct and unchanged types, or else by
 * unchanged code.
 */
final class ParameterOrderCheck {
  /** Compares no methods. */
  static final ParameterOrderCheck EMPTY = new ParameterOrderCheck(Map.of(), Map.of());

  /** One name confirms all methods, since a jar lacks parameter names as a whole. */
  private static final String CONFIRMATION_NAME = "parameter-order";

  private record MethodKey(String className, String signature) {}

  /** What runs for {@code declaration} in one concrete context class. */
  private record Implementation(
      MethodModel declaration, List<String> parameterNames, IntSupplier codeHash) {}

  private final Map<MethodKey, String> movedParameters = new HashMap<>();
  private final Set<String> unverifiedMethods = new TreeSet<>();

  private ParameterOrderCheck(
      Map<MethodKey, Implementation> running, Map<MethodKey, Implementation> next) {
    running.forEach((key, previous) -> {
      Implementation successor = next.get(key);
      if (successor != null) {
        compareImplementations(key, previous, successor);
      }
    });
  }

  static ParameterOrderCheck of(Application running, Application next) {
    return new ParameterOrderCheck(findImplementations(running), findImplementations(next));
  }

  /**
   * Returns why the arguments of {@code call} may be in another order than {@code successor} takes.
   */
  @Nullable String findOrderProblem(StoredCall call, StoredCall successor) {
    String movedName = findMovedName(call.parameterNames(), successor.parameterNames());
    // A supported call has the order of the running version, whatever its own names are.
    boolean isSupported = call.support() != FormerCall.Support.NONE;
    if (movedName == null && isSupported) {
      movedName = movedParameters.get(new MethodKey(call.className(), call.signature()));
    }
    if (movedName != null) {
      return "changed the position of its parameter '" + movedName + "'.";
    }
    return isSupported
            || isOrderVerified(
                call.shape().arguments().types(),
                successor.shape().arguments().types(),
                call.parameterNames(),
                successor.parameterNames())
        ? null
        : "may have changed the positions of its parameters.";
  }

  void reportUnverifiedMethods(Problems problems) {
    if (!unverifiedMethods.isEmpty()) {
      problems.reportUnlessDropped(
          CONFIRMATION_NAME,
          CONFIRMATION_NAME,
          "cannot be verified for "
              + String.join(", ", unverifiedMethods)
              + ": the code changed, and parameters with one type or changed types have other names or none (javac -parameters records them)."
              + " If they were swapped, rename the method, since pending follow-up events and older clients keep the former order.",
          "If their order is unchanged");
    }
  }

  private void compareImplementations(
      MethodKey key, Implementation previous, Implementation successor) {
    String movedName = findMovedName(previous.parameterNames(), successor.parameterNames());
    // With equal fingerprints, a node could not tell the former calls from new ones.
    if (movedName != null
        && previous.declaration().getFingerprint() != successor.declaration().getFingerprint()) {
      movedParameters.put(key, movedName);
    } else if (!isOrderVerified(
            previous.declaration().computeShape().arguments().types(),
            successor.declaration().computeShape().arguments().types(),
            previous.parameterNames(),
            successor.parameterNames())
        && previous.codeHash().getAsInt() != successor.codeHash().getAsInt()) {
      unverifiedMethods.add(successor.declaration().toString());
    }
  }

  private static @Nullable String findMovedName(List<String> names, List<String> nextNames) {
    return names.stream()
        .filter(name -> nextNames.contains(name) && nextNames.indexOf(name) != names.indexOf(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the parameters that lack or change a name have distinct, unchanged types. */
  private static boolean isOrderVerified(
      List<StoredType> types,
      List<StoredType> nextTypes,
      List<String> names,
      List<String> nextNames) {
    int[] indexes =
        IntStream.range(0, types.size())
            .filter(index ->
                names.isEmpty()
                    || nextNames.isEmpty()
                    || !names.get(index).equals(nextNames.get(index)))
            .toArray();
    for (int first : indexes) {
      for (int second : indexes) {
        if (first != second
            && (types.get(first).equals(types.get(second))
                || !types.get(first).equals(nextTypes.get(first)))) {
          return false;
        }
      }
    }
    return true;
  }

  private static Map<MethodKey, Implementation> findImplementations(Application application) {
    Map<String, byte[]> classFiles = application.bundle().extractClassFiles();
    Schema schema = application.code().getSchema();
    Map<MethodKey, Implementation> implementations = new HashMap<>();
    for (ClassModel model : schema.getClasses()) {
      if (Modifier.isAbstract(model.getType().getModifiers())) {
        continue;
      }
      for (MethodModel method : schema.listEntryPoints(model)) {
        if (method.getParameterTypes().size() > 1) {
          implementations.put(
              new MethodKey(
                  StoredNames.getStoredName(model.getType()), method.getStoredSignature()),
              new Implementation(
                  method,
                  method.listImplementationParameterNames(model.getType()),
                  () ->
                      computeCodeHash(
                          model.getType(), method.getExecutable(), application, classFiles)));
        }
      }
    }
    return implementations;
  }

  private static int computeCodeHash(
      Class<?> target,
      Executable executable,
      Application application,
      Map<String, byte[]> classFiles) {
    Class<?> resultClass =
        executable instanceof Method method ? method.getReturnType() : void.class;
    List<Class<?>> classes = application.code().getClasses();
    return new ReachableCode(
            Type.getInternalName(target),
            executable instanceof Method ? executable.getName() : ConstantDescs.INIT_NAME,
            MethodType.methodType(resultClass, executable.getParameterTypes()).descriptorString(),
            internalName -> classFiles.get(internalName.replace('/', '.')),
            supertype ->
                classes.stream()
                    .filter(
                        type -> CodeSurvey.isSubtypeOf(type, ClassDesc.ofInternalName(supertype)))
                    .map(Type::getInternalName)
                    .sorted()
                    .toList())
        .computeHash();
  }
}
