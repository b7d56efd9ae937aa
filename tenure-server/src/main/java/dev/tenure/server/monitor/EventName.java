package dev.tenure.server.monitor;

import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.deployment.Application;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.unit.ContextKey;

/**
 * What an event invokes, for operators. It includes no arguments.
 *
 * @param method such as {@code University.enroll}
 * @param target such as {@code University/gullwing}; empty if unknown
 */
record EventName(String method, String target) {
  /** Decodes {@code payload}, which is empty for a follow-up and may be malformed. */
  static EventName decode(Application application, byte[] payload) {
    if (payload.length == 0) {
      return new EventName("follow-up", "");
    }
    try {
      Invocation invocation = Invocation.decode(payload);
      if (invocation.kind() == Invocation.Kind.SYSTEM_EVENT) {
        return new EventName(
            "system event", application.runner().describeContext(invocation.target()));
      }
      return of(application, invocation.methodId(), invocation.target());
    } catch (MalformedDataException _) {
      return new EventName("malformed request", "");
    }
  }

  static EventName of(Application application, int methodId, ContextKey target) {
    MethodModel method = application.code().getSchema().findMethod(methodId);
    return new EventName(
        method == null ? "unknown method" : method.toString(),
        application.runner().describeContext(target));
  }

  @Override
  public String toString() {
    return target.isEmpty() ? method : method + " on " + target;
  }
}
