package dev.tenure.core.execution;

import dev.tenure.core.schema.Fingerprints;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.value.IdTable;
import dev.tenure.core.value.ValueType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the method that runs an invocation, whichever version of the classes encoded it.
 * Thread-safe.
 */
final class MethodLookup {
  private final ApplicationCatalog catalog;
  private final IdTable<List<FormerCall>> formerCallsByMethodId;
  private final Map<Integer, List<FormerCall>> formerCallsBySuccessorId;

  MethodLookup(ApplicationCatalog catalog, List<FormerCall> formerCalls) {
    this.catalog = catalog;
    this.formerCallsByMethodId =
        new IdTable<>(formerCalls.stream().collect(Collectors.groupingBy(FormerCall::methodId)));
    this.formerCallsBySuccessorId =
        formerCalls.stream().collect(Collectors.groupingBy(FormerCall::successorId));
  }

  /**
   * Returns the ids that {@code method} of {@code type} can have had in any version: in each
   * supertype, and in those that deployments have removed.
   */
  SortedSet<Integer> listEquivalentIds(Class<?> type, MethodModel method) {
    int id = method.computeId(type);
    SortedSet<Integer> ids = new TreeSet<>(List.of(id));
    formerCallsBySuccessorId.getOrDefault(id, List.of()).forEach(call -> ids.add(call.methodId()));
    Stream.concat(Stream.ofNullable(type.getSuperclass()), Arrays.stream(type.getInterfaces()))
        .forEach(supertype -> ids.addAll(listEquivalentIds(supertype, method)));
    return ids;
  }

  /**
   * Returns the method or constructor that runs {@code event}.
   *
   * @param isFromRuntime whether it is a follow-up or a call of a {@link Migration}
   * @throws IllegalArgumentException if there is none, or the call would change its meaning
   */
  MethodModel findMethod(Invocation event, boolean isFromRuntime, ContextTable table) {
    MethodModel method = catalog.getSchema().findMethod(event.methodId());
    boolean isCurrent =
        method != null
            && (event.fingerprint() == Fingerprints.NONE
                || Fingerprints.haveSameShape(event.fingerprint(), method.getFingerprint()));
    FormerCall former = findFormerCall(event, isCurrent ? method : null, table);
    boolean isSupported = isCurrent;
    if (former != null) {
      isSupported =
          former.support() == FormerCall.Support.ALL
              || (isFromRuntime && former.support() == FormerCall.Support.FOLLOW_UPS);
      method = catalog.getSchema().findMethod(former.successorId());
    }
    boolean isCreation = event.kind() != Invocation.Kind.CALL;
    if (method == null || method.isConstructor() != isCreation) {
      throw new IllegalArgumentException(
          "the deployed application has no public "
              + (isCreation ? "constructor " : "method ")
              + (former == null
                  ? "with id " + Integer.toHexString(event.methodId())
                  : former.displayName())
              + " for "
              + catalog.describeContext(event.target())
              + "; the caller may use another version of the class");
    } else if (!isSupported) {
      throw new IllegalArgumentException(
          "the parameters or the result of "
              + method
              + " differ between the caller's classes and the deployed application, so the event did not run; build the caller against the deployed version");
    }
    if (event.typesHash() != 0) {
      checkParameterTypes(event, method, table);
    }
    return method;
  }

  /** Refuses arguments that were converted for another class than the target has. */
  private static void checkParameterTypes(
      Invocation event, MethodModel method, ContextTable table) {
    // The first context that a run locates is the one whose home the reply reports.
    table.getInstance(event.findRoutingContext()).getUnits();
    Class<?> targetClass =
        table.resolveContext(event.target(), method.getDeclaringClass()).getClass();
    List<ValueType> types = method.resolveParameterTypes(targetClass);
    if (method.hashParameterTypes(types) != event.typesHash()) {
      throw new IllegalArgumentException(
          "the target is a "
              + targetClass.getSimpleName()
              + ", for which "
              + method
              + " takes "
              + types
              + "; name that class in the path");
    }
  }

  /** Returns a name such as {@code Course.enroll}, even if a deployment has removed the method. */
  String describeMethod(Invocation event) {
    MethodModel method = catalog.getSchema().findMethod(event.methodId());
    if (method != null) {
      return method.toString();
    }
    List<FormerCall> calls = formerCallsByMethodId.findValue(event.methodId());
    return calls == null ? "(unknown)" : calls.getFirst().displayName();
  }

  private @Nullable FormerCall findFormerCall(
      Invocation event, @Nullable MethodModel current, ContextTable table) {
    List<FormerCall> calls = formerCallsByMethodId.findValue(event.methodId());
    FormerCall sameShape = null;
    for (int index = 0; calls != null && index < calls.size(); index++) {
      FormerCall call = calls.get(index);
      if (call.fingerprint() == event.fingerprint() && isTargetOf(call, event, table)) {
        return call;
      } else if ((current == null
              || (call.support() == FormerCall.Support.NONE
                  && event.fingerprint() != current.getFingerprint()))
          && (sameShape == null || sameShape.support() != FormerCall.Support.NONE)
          && Fingerprints.haveSameShape(call.fingerprint(), event.fingerprint())
          && isTargetOf(call, event, table)) {
        // The caller's class file differs only in its parameter names, so it may have the order of
        // any version.
        sameShape = call;
      }
    }
    return sameShape;
  }

  private static boolean isTargetOf(FormerCall call, Invocation event, ContextTable table) {
    if (event.kind() != Invocation.Kind.CALL) {
      return true;
    }
    // The first context that a run locates is the one whose home the reply reports.
    table.getInstance(event.findRoutingContext()).getUnits();
    return table.getInstance(event.target()).getUnits().peekHeader().classId() == call.classId();
  }
}
