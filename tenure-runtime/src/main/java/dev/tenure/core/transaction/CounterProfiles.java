package dev.tenure.core.transaction;

import dev.tenure.core.escrow.CounterProfile;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.IdTable;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One node's {@link CounterProfile}s, by context class and field. Thread-safe. */
public final class CounterProfiles {
  private final Map<Long, CounterProfile> profilesById = new HashMap<>();

  /** A copy of {@link #profilesById}, which is read without the lock. */
  private volatile IdTable<CounterProfile> profiles = new IdTable<>(profilesById);

  /**
   * Returns the profile that {@code unitKey} shares across one class, or null if no run has used
   * it.
   */
  public @Nullable CounterProfile findProfile(ContextKey context, byte[] unitKey) {
    return profiles.findValue(computeProfileId(context, unitKey));
  }

  CounterProfile getProfile(ContextKey context, byte[] unitKey) {
    CounterProfile profile = findProfile(context, unitKey);
    return profile != null ? profile : addProfile(computeProfileId(context, unitKey));
  }

  private synchronized CounterProfile addProfile(long id) {
    CounterProfile profile = profilesById.computeIfAbsent(id, _ -> new CounterProfile());
    profiles = new IdTable<>(profilesById);
    return profile;
  }

  /** A collision is harmless, since a profile never affects a result. */
  private static long computeProfileId(ContextKey context, byte[] unitKey) {
    return UnitKeys.packWord(unitKey, 0, unitKey.length) + context.getClassId();
  }
}
