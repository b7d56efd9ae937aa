package dev.tenure.system.issues;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of one of the README's known issues, or of a limit in docs/fault-model.md. The
 * test runs, and is reported as skipped if it fails with {@link #message}. Any other result fails
 * the build.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** Text that the message of the failure, or of one of its causes, contains. */
  String message();
}
