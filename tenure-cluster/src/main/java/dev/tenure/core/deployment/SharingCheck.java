package dev.tenure.core.deployment;

import dev.tenure.core.value.Sharing;
import java.util.ArrayList;
import java.util.List;

/** Finds the changes after which code could observe that a shared object has become copies. */
final class SharingCheck {
  /** One name confirms all classes, since a single {@code ==} of two objects affects every one. */
  private static final String IDENTITY_NAME = "identity";

  private SharingCheck() {}

  static void checkSharing(SchemaDescriptor previous, SchemaDescriptor next, Problems problems) {
    List<String> newlyComparedClasses = new ArrayList<>();
    previous
        .getSharingByClass()
        .forEach((className, sharing) -> {
          Sharing nextSharing = next.getSharingByClass().get(className);
          StoredClass stored = previous.findClass(className);
          if (sharing == Sharing.COPIES && nextSharing == Sharing.OBJECT_ID) {
            newlyComparedClasses.add(className);
          } else if (sharing != Sharing.REJECTED
              && nextSharing == Sharing.REJECTED
              && stored != null) {
            problems.reportUnlessDropped(
                className,
                stored.displayName(),
                "became mutable, so an instance that is stored in several locations would become a separate copy in each. Keep all its fields final.",
                "To accept such copies, which erases nothing");
          }
        });
    if (!newlyComparedClasses.isEmpty()) {
      problems.reportUnlessDropped(
          IDENTITY_NAME,
          IDENTITY_NAME,
          "became observable, by == or an inherited equals, for "
              + String.join(", ", newlyComparedClasses)
              + ", but an instance that is already stored in several locations is a separate copy in each. Compare their content instead.",
          "To accept such copies, which erases nothing");
    }
  }
}
