package dev.tenure.core.deployment;

import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.execution.RegionalRulesCheck;
import dev.tenure.core.execution.VersionHistory;
import dev.tenure.core.hook.ApplicationCode;
import java.util.List;

/**
 * One version of the application, loaded on this node.
 *
 * @param isStub whether {@code code} consists of the {@link DeclarationStubs} of {@code bundle}
 */
public record Application(
    CodeBundle bundle,
    ApplicationCode code,
    ApplicationRunner runner,
    RegionalRulesCheck rulesCheck,
    boolean isStub) {
  /** Returns the first version of an application, whose {@code code} is that of {@code bundle}. */
  public static Application ofFirstVersion(CodeBundle bundle, ApplicationCode code) {
    return of(bundle, code, VersionHistory.EMPTY);
  }

  /**
   * Throws {@link IllegalArgumentException} if this application stores or sends a {@code transient}
   * field, unless {@code droppedNames} confirm that.
   */
  public void checkTransientFields(List<String> droppedNames) {
    CodeChanges.checkFirstVersion(this, droppedNames);
  }

  static Application of(CodeBundle bundle, ApplicationCode code, VersionHistory history) {
    RegionalRulesCheck rulesCheck = new RegionalRulesCheck(history.rules());
    return new Application(
        bundle,
        code,
        new ApplicationRunner(code, history, rulesCheck),
        rulesCheck,
        /* isStub= */ false);
  }

  /** Returns these loaded stubs as the description of {@code original}. */
  Application toStubOf(CodeBundle original) {
    return new Application(original, code, runner, rulesCheck, /* isStub= */ true);
  }

  /**
   * Returns this application as the successor of the versions in {@code history}. It has a runner
   * of its own, since every run writes that runner's counter profiles, and loops share no writes.
   */
  Application withHistory(VersionHistory history) {
    return of(bundle, code, history);
  }
}
