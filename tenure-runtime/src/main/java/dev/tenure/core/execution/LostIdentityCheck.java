package dev.tenure.core.execution;

import dev.tenure.core.hook.AbortReason;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.ValueCodecs;
import dev.tenure.core.value.ValueCopies;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rejects an event whose {@code ==} could be false only because one object was stored as copies:
 * the operands have equal content, and their class has lost its identity. Thread-safe.
 */
public final class LostIdentityCheck {
  private final ValueCodecs codecs;

  /** See {@link VersionHistory#classesWithLostIdentity}. */
  private final @Nullable Set<String> classNames;

  private volatile boolean needsRecording;

  LostIdentityCheck(ValueCodecs codecs, @Nullable Set<String> classNames) {
    this.codecs = codecs;
    this.classNames = classNames == null ? null : Set.copyOf(classNames);
  }

  /** Returns whether a run waits for an upgraded cluster to record the classes. */
  public boolean needsRecording() {
    return needsRecording;
  }

  /** Precedes {@code first == second}, which are distinct objects. */
  void checkComparison(Object first, Object second, ContextResolver resolver) {
    boolean mayHaveLostIdentity =
        classNames == null
            || (!classNames.isEmpty()
                && classNames.contains(ValueCopies.getStoredClassName(first)));
    if (!mayHaveLostIdentity || !ValueCopies.mayBeCopies(first, second, codecs, resolver)) {
      return;
    }
    if (classNames == null) {
      needsRecording = true;
      // A miss with nothing to fetch repeats the run after a pause.
      throw RunScope.getCurrent().abort(AbortReason.CACHE_MISS, "");
    }
    throw new InvalidValueException(
        "two instances of "
            + first.getClass().getSimpleName()
            + " with equal content are compared with ==, but an earlier version may have stored"
            + " one object of that class as copies; compare their content, or assign the stored"
            + " values again and run 'tenure deploy' with --reuse-stored identity");
  }
}
