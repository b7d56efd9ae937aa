package dev.tenure.core.execution;

import dev.tenure.RolesAllowed;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Caller;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.watch.WatchedResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client's {@link Caller} or watch may run. */
final class Permissions {
  private Permissions() {}

  /** Returns the refusal of a call of {@code method} on a {@code targetClass}, or null. */
  static @Nullable Refusal findRoleRefusal(
      Caller caller, MethodModel method, Class<?> targetClass) {
    RolesAllowed own = method.findRolesAllowed();
    return checkRoles(
        caller, own == null ? targetClass.getAnnotation(RolesAllowed.class) : own, method);
  }

  /** Returns the refusal of a look-up in an index of {@code type}, or null. */
  static @Nullable Refusal findRoleRefusal(Caller caller, Class<?> type) {
    return checkRoles(caller, type.getAnnotation(RolesAllowed.class), type.getSimpleName());
  }

  private static @Nullable Refusal checkRoles(
      Caller caller, @Nullable RolesAllowed allowed, Object subject) {
    if (allowed == null || caller.hasAnyRole(List.of(allowed.value()))) {
      return null;
    }
    String requirement =
        allowed.value().length == 0
            ? "the admin token"
            : "the role " + String.join(" or ", allowed.value());
    return RefusalCause.FORBIDDEN.createRefusal(
        "forbidden: %s requires %s, and the token %s has the roles %s"
            .formatted(subject, requirement, caller.getTokenName(), caller.roles()));
  }

  /** Returns the refusal of a run with {@code footprint} if it writes and must not, or null. */
  static @Nullable Refusal findWriteRefusal(Caller caller, Footprint footprint) {
    return caller.isReadOnly() && hasEffect(footprint)
        ? RefusalCause.FORBIDDEN.createRefusal(
            "forbidden: the event writes, and the token " + caller.getTokenName() + " is read-only")
        : null;
  }

  /** Returns the refusal of a watch whose run has {@code footprint} and {@code result}, or null. */
  static @Nullable Refusal findWatchRefusal(Footprint footprint, WatchedResult result) {
    if (hasEffect(footprint)) {
      return RefusalCause.FORBIDDEN.createRefusal("forbidden: a watched method must not write");
    }
    return result.sources().size() > WatchedResult.MAX_SOURCE_COUNT
            || result.value().length > WatchedResult.MAX_VALUE_BYTES
        ? RefusalCause.EVENT_SIZE.createRefusal(
            "too large: a watch may use %d contexts and return %d bytes, got %d and %d"
                .formatted(
                    WatchedResult.MAX_SOURCE_COUNT,
                    WatchedResult.MAX_VALUE_BYTES,
                    result.sources().size(),
                    result.value().length))
        : null;
  }

  private static boolean hasEffect(Footprint footprint) {
    return footprint.contexts().stream().anyMatch(ContextClaims::hasEffect);
  }
}
