package dev.tenure.core.unit;

import java.time.Duration;

/**
 * How long the tombstone of a deleted id was kept at least, before its time was merged into a unit
 * that it shares with other ids.
 */
public enum TombstoneRetention {
  /** Applies while the storage is nearly full. Formats 2 and 3 had no other. */
  NONE(0, Duration.ZERO),
  /** Applies while a shard has many tombstones. It exceeds the duration of a client's event. */
  SHORT(1, Duration.ofSeconds(30)),
  /** Exceeds the duration of the longest follow-up. */
  LONG(2, Duration.ofMinutes(10));

  private final int fieldId;
  private final long durationMs;

  TombstoneRetention(int fieldId, Duration duration) {
    this.fieldId = fieldId;
    durationMs = duration.toMillis();
  }

  public long getDurationMs() {
    return durationMs;
  }

  byte[] createKeyPrefix() {
    return UnitKeys.createEntryPrefix(fieldId);
  }
}
