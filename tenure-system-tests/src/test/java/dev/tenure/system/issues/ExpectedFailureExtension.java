package dev.tenure.system.issues;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    requireFailure(
        invocation,
        invocationContext.getExecutable().getAnnotation(ExpectedFailure.class).message());
  }

  static void requireFailure(Invocation<Void> invocation, String expectedMessage) throws Throwable {
    try {
      invocation.proceed();
    } catch (Throwable failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (String.valueOf(cause.getMessage()).contains(expectedMessage)) {
          throw new TestAbortedException("failed as expected: " + expectedMessage, failure);
        }
      }
      throw failure;
    }
    throw new AssertionError(
        "the test passed: remove @ExpectedFailure and the entry in the README's known issues");
  }
}
