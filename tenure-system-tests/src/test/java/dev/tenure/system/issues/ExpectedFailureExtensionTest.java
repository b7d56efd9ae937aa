package dev.tenure.system.issues;

import static dev.tenure.system.issues.ExpectedFailureExtension.requireFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureExtensionTest {
  @Test
  void expectedFailureAbortsTheTest() {
    Exception failure = new IllegalStateException("outer", new AssertionError("the row is lost"));

    assertThatThrownBy(() -> requireFailure(() -> throwFailure(failure), "row is lost"))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void otherFailureIsRethrown() {
    Exception failure = new IllegalStateException("the port is in use");

    assertThatThrownBy(() -> requireFailure(() -> throwFailure(failure), "row is lost"))
        .isSameAs(failure);
  }

  @Test
  void successFailsTheTest() {
    assertThatThrownBy(() -> requireFailure(() -> null, "row is lost"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the test passed");
  }

  private static Void throwFailure(Exception failure) throws Exception {
    throw failure;
  }
}
