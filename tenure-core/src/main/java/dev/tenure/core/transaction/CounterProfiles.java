package dev.tenure.core.transaction;

import dev.tenure.core.escrow.CounterProfile;
import dev.tenure.core.unit.ContextKey;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One node's {@link CounterProfile}s, by context class and field. Thread-safe. */
public final class CounterProfiles {
  private final Map<Long, CounterProfile> profiles = new ConcurrentHashMap<>();

  /** Returns the profile that {@code unitKey} shares across all contexts of one class. */
  public CounterProfile getProfile(ContextKey context, byte[] unitKey) {
    Long profileKey = ((long) context.getClassId() << Integer.SIZE) + Arrays.hashCode(unitKey);
    CounterProfile profile = profiles.get(profileKey);
    return profile != null
        ? profile
        : profiles.computeIfAbsent(profileKey, _ -> new CounterProfile());
  }
}
