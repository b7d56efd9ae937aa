package dev.tenure.core.deployment;

import dev.tenure.core.value.Sharing;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Finds the changes after which code could observe that a shared object has become copies. */
final class SharingCheck {
  /** One name confirms all classes, since a single {@code ==} of two objects affects every one. */
  static final String IDENTITY_NAME = "identity";

  private SharingCheck() {}

  /** Reports each change, and returns the classes that lose their identity once it is confirmed. */
  static Set<String> checkSharing(
      StoredIdentities previous, SchemaDescriptor next, Problems problems) {
    Set<String> newlyComparedClasses = new TreeSet<>();
    for (var entry : new TreeMap<>(next.getIdentities().sharingByClass()).entrySet()) {
      String className = entry.getKey();
      Sharing sharing = previous.sharingByClass().get(className);
      Sharing nextSharing = entry.getValue();
      StoredClass type = next.findClass(className);
      String displayName = type == null ? className : type.displayName();
      if (sharing == null || sharing == nextSharing || sharing == Sharing.REJECTED) {
        continue;
      }
      if (nextSharing == Sharing.REJECTED) {
        problems.reportUnlessDropped(
            className,
            displayName,
            "became mutable, so an instance that is stored in several locations would become a separate copy in each. Keep all its fields final.",
            "To accept such copies, which erases nothing");
      } else if (nextSharing == Sharing.INHERITED_EQUALS
          && (sharing == Sharing.COPIES
              || previous.classesWithLostIdentity().contains(className))) {
        // Unlike ==, equals cannot reject its event, since decoding a set calls it.
        problems.report(
            displayName
                + " would inherit equals, which compares by identity, but one instance may be stored as copies. Override equals, or add a class with another name.");
      } else if (nextSharing == Sharing.OBJECT_ID && sharing == Sharing.COPIES) {
        newlyComparedClasses.add(className);
      }
    }
    if (!newlyComparedClasses.isEmpty()) {
      problems.reportUnlessDropped(
          IDENTITY_NAME,
          IDENTITY_NAME,
          "became observable, by ==, for "
              + String.join(", ", newlyComparedClasses)
              + ", but an instance that is already stored in several locations is a separate copy in each. Compare their content instead.",
          "To let == reject its event for two instances with equal content");
    }
    return newlyComparedClasses;
  }
}
