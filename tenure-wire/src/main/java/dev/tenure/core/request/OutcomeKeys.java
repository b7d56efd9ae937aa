package dev.tenure.core.request;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.Arrays;
import java.util.UUID;

/** The unit keys of stored outcomes: a prefix, the session, and the sequence number. */
@SuppressWarnings("MutablePublicArray")
public final class OutcomeKeys {
  /** The prefix of all sessions and outcomes. */
  public static final byte[] SESSIONS = {1};

  /** The key of a session is this prefix of the keys of its outcomes. */
  public static final int SESSION_KEY_LENGTH = 1 + 2 * Long.BYTES;

  /**
   * A retry of a refused idempotency key has this sequence number plus its try's index, which
   * starts at 1. The first try has the sequence number 0.
   */
  private static final long RETRY_SEQUENCE_BASE = 1L << 62;

  private OutcomeKeys() {}

  public static byte[] createKey(RequestId id) {
    return createKey(id, id.sequence());
  }

  /** Returns the key of the request with {@code sequence} in the session of {@code id}. */
  public static byte[] createKey(RequestId id, long sequence) {
    return new ByteWriter(SESSION_KEY_LENGTH + Long.BYTES)
        .writeRaw(SESSIONS)
        .writeLong(id.session().getMostSignificantBits())
        .writeLong(id.session().getLeastSignificantBits())
        .writeLong(sequence)
        .getBuffer();
  }

  /** Returns the key of a try of the idempotency key that has the outcome at {@code outcomeKey}. */
  public static byte[] createTryKey(byte[] outcomeKey, int tryIndex) {
    return new ByteWriter(SESSION_KEY_LENGTH + Long.BYTES)
        .writeRaw(getSessionKey(outcomeKey))
        .writeLong(tryIndex == 0 ? 0 : RETRY_SEQUENCE_BASE + tryIndex)
        .getBuffer();
  }

  /** Returns the try's index in the key at {@code keyOffset}, or 0 without an idempotency key. */
  public static int readTryIndex(byte[] keyData, int keyOffset) {
    return (int) Math.max(0, readSequence(keyData, keyOffset) - RETRY_SEQUENCE_BASE);
  }

  /** Returns the id, without its epoch, of the request whose key is at {@code keyOffset}. */
  public static RequestId readRequestId(int shard, byte[] keyData, int keyOffset) {
    ByteReader reader = new ByteReader(keyData, keyOffset + SESSIONS.length, 2 * Long.BYTES);
    return new RequestId(
        shard,
        new UUID(reader.readLong(), reader.readLong()),
        isKeyed(keyData, keyOffset) ? 0 : readSequence(keyData, keyOffset),
        /* epoch= */ 0);
  }

  public static byte[] getSessionKey(byte[] outcomeKey) {
    return Arrays.copyOf(outcomeKey, SESSION_KEY_LENGTH);
  }

  /** Returns whether the key at {@code keyOffset} is that of a request with an idempotency key. */
  public static boolean isKeyed(byte[] keyData, int keyOffset) {
    long sequence = readSequence(keyData, keyOffset);
    return sequence == 0 || sequence > RETRY_SEQUENCE_BASE;
  }

  private static long readSequence(byte[] keyData, int keyOffset) {
    return new ByteReader(keyData, keyOffset + SESSION_KEY_LENGTH, Long.BYTES).readLong();
  }
}
