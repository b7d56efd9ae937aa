package dev.tenure.core.deployment;

import dev.tenure.core.execution.VersionHistory;
import dev.tenure.core.hook.ApplicationCode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Loads bundles, and keeps the few most recent results. Thread-safe, and never used on the event
 * loop.
 */
final class ApplicationCache {
  static final String LOAD_FAILURE_PREFIX = "cannot load the application: ";

  /**
   * The current version, a staged one, and the previous one, on which a stale run may still plan.
   */
  private static final int CAPACITY = 3;

  private final Function<Map<String, byte[]>, ApplicationCode> loader;

  /** A failure is kept too, so that every event does not load an invalid bundle again. */
  private final SequencedMap<String, Supplier<Application>> resultsByDigest = new LinkedHashMap<>();

  ApplicationCache(Function<Map<String, byte[]>, ApplicationCode> loader) {
    this.loader = loader;
  }

  /**
   * Returns the application in {@code bundle}, or throws {@link IllegalArgumentException} if it is
   * invalid.
   */
  synchronized Application loadApplication(CodeBundle bundle) {
    Supplier<Application> result =
        resultsByDigest.computeIfAbsent(bundle.getDigest(), _ -> loadBundle(bundle));
    resultsByDigest.putLast(bundle.getDigest(), result);
    if (resultsByDigest.size() > CAPACITY) {
      resultsByDigest.pollFirstEntry();
    }
    return result.get();
  }

  private Supplier<Application> loadBundle(CodeBundle bundle) {
    try {
      ApplicationCode code = loader.apply(bundle.extractClassFiles());
      Application application = Application.of(bundle, code, VersionHistory.EMPTY);
      return () -> application;
    } catch (RuntimeException | LinkageError e) {
      return () -> {
        throw new IllegalArgumentException(LOAD_FAILURE_PREFIX + e.getMessage(), e);
      };
    }
  }
}
