package dev.tenure.chaos;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.testkit.history.Violation;
import org.junit.jupiter.api.Test;

final class VersionCheckerTest {
  private final VersionChecker checker = new VersionChecker();

  @Test
  void finalVersionMustEqualTheNumberOfCommittedWrites() {
    checker.recordWrite("s1", 2);
    checker.recordWrite("s1", 1);

    checker.checkFinalVersion("s1", 2);
    assertThatThrownBy(() -> checker.checkFinalVersion("s1", 1)).isInstanceOf(Violation.class);
    assertThatThrownBy(() -> checker.checkFinalVersion("s1", 3)).isInstanceOf(Violation.class);
    assertThatThrownBy(() -> checker.checkFinalVersion("s2", 1)).isInstanceOf(Violation.class);
  }

  @Test
  void repeatedVersionRevealsALostWrite() {
    checker.recordWrite("s1", 1);

    assertThatThrownBy(() -> checker.recordWrite("s1", 1)).isInstanceOf(Violation.class);
  }
}
