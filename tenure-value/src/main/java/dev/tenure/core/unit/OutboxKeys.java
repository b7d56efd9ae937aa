package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;

/**
 * The keys of {@link SystemContexts#OUTBOX}: the due time in ms, the time of sending in ms, a nonce
 * and a number that orders by the microseconds of the due time, and then by sending. The due time
 * is 0 for a follow-up with no delay, so that no jump of a clock postpones it.
 *
 * <p>The follow-ups from one event to one target form a <i>stream</i>, and share the time of
 * sending and the nonce. Those that also share the due time form a <i>batch</i>, and are adjacent.
 */
public final class OutboxKeys {
  /** Orders keys, or batch prefixes, by {@link #getDueMs}. */
  public static final Comparator<byte[]> DUE_ORDER =
      Comparator.<byte[]>comparingLong(OutboxKeys::getDueMs).thenComparing(UnitKeys.ORDER);

  private static final int BATCH_PREFIX_LENGTH = 3 * Long.BYTES;

  private static final int KEY_LENGTH = BATCH_PREFIX_LENGTH + Integer.BYTES;

  /** The limits of an event allow fewer follow-ups than these bits can number. */
  private static final int SEQUENCE_BITS = 21;

  /** Identifies a stream. */
  public record StreamId(long sentMs, long nonce) {}

  /**
   * A due time, as a key stores it.
   *
   * @param batchMs the time rounded up to ms, or 0 for the batch of the follow-ups with no delay
   * @param offsetUs orders the due times within that batch, from 0 to 2,000
   */
  public record DueTime(long batchMs, int offsetUs) {
    /** Its offset leaves room for the negative delays that do not round to an earlier ms. */
    public static final DueTime IMMEDIATE = new DueTime(0, 2_000);

    /** Converts the {@code dueTime} of a follow-up that is sent at {@code sentUs}. */
    public static DueTime of(Instant dueTime, long sentUs) {
      long dueUs = dueTime.getEpochSecond() * 1_000_000 + Math.ceilDiv(dueTime.getNano(), 1_000);
      long dueMs = Math.ceilDiv(dueUs, 1_000);
      if (dueUs <= sentUs && dueMs >= sentUs / 1_000) {
        return new DueTime(0, IMMEDIATE.offsetUs() - (int) (sentUs - dueUs));
      }
      return dueMs < 1 ? new DueTime(1, 0) : new DueTime(dueMs, Math.floorMod(dueUs - 1, 1_000));
    }
  }

  private OutboxKeys() {}

  public static byte[] createKey(DueTime dueTime, long sentMs, long nonce, int sequence) {
    return new ByteWriter(KEY_LENGTH)
        .writeLong(dueTime.batchMs())
        .writeLong(sentMs)
        .writeLong(nonce)
        .writeInt((dueTime.offsetUs() << SEQUENCE_BITS) + sequence)
        .toByteArray();
  }

  /** Returns the nonce of a stream. Applications can read it, so it is a digest of the seed. */
  public static long computeNonce(long randomSeed, ContextKey target) {
    ByteWriter stream = new ByteWriter().writeLong(randomSeed);
    target.writeTo(stream);
    return new ByteReader(Digests.digestValue(stream.toByteArray())).readLong();
  }

  /** Returns a key after all follow-ups with no delay, and before all timers. */
  public static byte[] createTimerLowerBound() {
    return createLowerBound(1);
  }

  /** Returns a key that precedes exactly the timers that are due from {@code dueMs} on. */
  public static byte[] createLowerBound(long dueMs) {
    return new ByteWriter(Long.BYTES).writeLong(dueMs).toByteArray();
  }

  public static boolean isTimer(byte[] key) {
    return new ByteReader(key).readLong() != 0;
  }

  /** Returns whether {@code key} is that of a timer that was due before it was sent. */
  public static boolean hasNegativeDelay(byte[] key) {
    return getDueMs(key) < getStreamId(key).sentMs();
  }

  /** Returns the due time of a timer, or else the time of sending. */
  public static long getDueMs(byte[] key) {
    return isTimer(key) ? new ByteReader(key).readLong() : getStreamId(key).sentMs();
  }

  /**
   * Returns a time that is not before the exact due time. A timer's key has that rounded up, but a
   * follow-up with no delay has only the time of sending, rounded down.
   */
  public static long getMinRunTimeUs(byte[] key) {
    return getDueMs(key) * 1_000 + (isTimer(key) ? 0 : 999);
  }

  public static StreamId getStreamId(byte[] key) {
    ByteReader reader = new ByteReader(key, Long.BYTES, 2 * Long.BYTES);
    return new StreamId(reader.readLong(), reader.readLong());
  }

  public static byte[] getBatchPrefix(byte[] key) {
    return Arrays.copyOf(key, BATCH_PREFIX_LENGTH);
  }

  /**
   * Returns a <i>qualified</i> key, which names the shard of its outbox for another coordinator.
   */
  public static byte[] appendShard(byte[] key, int shard) {
    return new ByteWriter().writeRaw(key).writeInt(shard).toByteArray();
  }

  public static boolean isQualified(byte[] key) {
    return key.length > KEY_LENGTH;
  }

  /** Returns the shard that {@code key} names if it is qualified, else {@code coordinatorShard}. */
  public static int getShard(byte[] key, int coordinatorShard) {
    return isQualified(key)
        ? new ByteReader(key, KEY_LENGTH, Integer.BYTES).readInt()
        : coordinatorShard;
  }

  /** Returns the key of the unit, whether or not {@code key} is qualified. */
  public static byte[] removeShard(byte[] key) {
    return isQualified(key) ? Arrays.copyOf(key, KEY_LENGTH) : key;
  }
}
