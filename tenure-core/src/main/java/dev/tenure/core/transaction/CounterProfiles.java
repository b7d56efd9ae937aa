package dev.tenure.core.transaction;

import dev.tenure.core.escrow.CounterProfile;
import dev.tenure.core.unit.ContextKey;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One node's {@link CounterProfile}s, by context class and field. Thread-safe. */
public final class CounterProfiles {
  private final Map<Long, CounterProfile> profiles = new ConcurrentHashMap<>();

  /**
   * Returns the profile that {@code unitKey} shares across one class, or null if no run has used
   * it.
   */
  public @Nullable CounterProfile findProfile(ContextKey context, byte[] unitKey) {
    return profiles.get(computeProfileKey(context, unitKey));
  }

  CounterProfile getProfile(ContextKey context, byte[] unitKey) {
    CounterProfile profile = findProfile(context, unitKey);
    return profile != null
        ? profile
        : profiles.computeIfAbsent(computeProfileKey(context, unitKey), _ -> new CounterProfile());
  }

  /** A collision is harmless, since a profile never affects a result. */
  private static long computeProfileKey(ContextKey context, byte[] unitKey) {
    return ((long) context.getClassId() << Integer.SIZE) + Arrays.hashCode(unitKey);
  }
}
