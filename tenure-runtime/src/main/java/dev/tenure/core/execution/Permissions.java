package dev.tenure.core.execution;

import dev.tenure.RolesAllowed;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Caller;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.Footprint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client's {@link Caller} may run. */
final class Permissions {
  private Permissions() {}

  /** Returns the refusal of a call of {@code method} on a {@code targetClass}, or null. */
  static @Nullable Refusal findRoleRefusal(
      Caller caller, MethodModel method, Class<?> targetClass) {
    RolesAllowed own = method.findRolesAllowed();
    RolesAllowed allowed = own == null ? targetClass.getAnnotation(RolesAllowed.class) : own;
    if (allowed == null || caller.hasAnyRole(List.of(allowed.value()))) {
      return null;
    }
    String requirement =
        allowed.value().length == 0
            ? "the admin token"
            : "the role " + String.join(" or ", allowed.value());
    return RefusalCause.FORBIDDEN.createRefusal(
        "forbidden: %s requires %s, and the token %s has the roles %s"
            .formatted(method, requirement, caller.getTokenName(), caller.roles()));
  }

  /** Returns the refusal of a run with {@code footprint} if it writes and must not, or null. */
  static @Nullable Refusal findWriteRefusal(Caller caller, Footprint footprint) {
    return caller.isReadOnly() && footprint.contexts().stream().anyMatch(ContextClaims::hasEffect)
        ? RefusalCause.FORBIDDEN.createRefusal(
            "forbidden: the event writes, and the token " + caller.getTokenName() + " is read-only")
        : null;
  }
}
