package dev.tenure.core.execution;

import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.refusal.RequiredRoles;
import dev.tenure.core.request.Caller;
import dev.tenure.core.schema.AccessRule;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.watch.WatchedResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a client's {@link Caller} may run and see. {@code TokenCheck} checks its validity.
 */
public final class Permissions {
  private Permissions() {}

  /**
   * Returns the roles that a client needs to call {@code method} on an instance of {@code target}.
   *
   * @throws IllegalArgumentException if no client may
   */
  static RequiredRoles getCallRoles(ClassModel target, MethodModel method) {
    AccessRule rule = target.getAccessRule(method);
    if (rule.isInternal()) {
      throw new IllegalArgumentException(method + " is @Internal, so a client cannot call it");
    }
    return rule.roles();
  }

  /** Returns the refusal of {@code subject}, which requires {@code roles}, or null. */
  public static @Nullable Refusal findRoleRefusal(
      Caller caller, RequiredRoles roles, Object subject) {
    List<String> missing = findMissingRoles(caller, roles);
    if (missing == null) {
      return null;
    }
    String requirement =
        missing.isEmpty() ? "the admin token" : "the role " + String.join(" or ", missing);
    return RefusalCause.FORBIDDEN.createRefusal(
        "forbidden: %s requires %s, and the token %s has the roles %s"
            .formatted(subject, requirement, caller.getTokenName(), caller.roles()));
  }

  /** Returns whether a search by {@code caller} may find instances of {@code model}. */
  static boolean mayFindInstances(Caller caller, @Nullable ClassModel model) {
    return model != null && findMissingRoles(caller, model.getSearchRoles()) == null;
  }

  /**
   * Returns why {@code caller} may not use subscriptions, or null if it may.
   *
   * @param isAdministration whether the request creates, changes or deletes a subscription
   */
  public static @Nullable String findSubscriberProblem(Caller caller, boolean isAdministration) {
    if (!caller.equals(Caller.SHARED) && !caller.hasAnyRole(List.of(Caller.SUBSCRIBER_ROLE))) {
      return "forbidden: subscriptions require the role %s, which the token %s lacks"
          .formatted(Caller.SUBSCRIBER_ROLE, caller.getTokenName());
    }
    return caller.isReadOnly() && isAdministration
        ? "forbidden: the token %s is read-only, so it cannot create, change or delete a subscription"
            .formatted(caller.getTokenName())
        : null;
  }

  private static @Nullable List<String> findMissingRoles(Caller caller, RequiredRoles roles) {
    for (int index = 0; index < roles.roleLists().size(); index++) {
      if (!caller.hasAnyRole(roles.roleLists().get(index))) {
        return roles.roleLists().get(index);
      }
    }
    return null;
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
