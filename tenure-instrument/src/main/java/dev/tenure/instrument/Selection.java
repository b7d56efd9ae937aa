package dev.tenure.instrument;

import java.util.Set;

/** The parsed classes of an application, which rewriting then changes in place. */
record Selection(
    ClassRepository repository,
    ClassHierarchy hierarchy,
    ContextLayout layout,
    Reachability reachability) {

  /** Returns whether the unreachable methods were removed. */
  boolean isPruned() {
    return !reachability.equals(Reachability.WHOLE);
  }

  Set<String> findViolations() {
    return new CodeValidator(hierarchy, layout, reachability).findViolations();
  }
}
