package dev.tenure.core.request;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * When an unsent keyed call was submitted, relative to its client's last news of the shard. It is
 * encoded in the epoch of the call's id, so that any client can look the call up.
 *
 * @param epoch the last outcome epoch that the client had learned
 * @param termHash the {@linkplain #hashTerm hash} of the last term that it had learned
 * @param elapsedSeconds a lower bound of the time for which it had known both
 */
public record SubmissionTime(long epoch, long termHash, long elapsedSeconds) {
  private static final int EPOCH_BITS = 28;
  private static final int TERM_BITS = 17;
  private static final int ELAPSED_BITS = 16;
  private static final int MARKER_SHIFT = EPOCH_BITS + TERM_BITS + ELAPSED_BITS;

  /** The high bits of an encoded time, which no epoch has. */
  private static final long MARKER = 0b110;

  public static SubmissionTime create(long epoch, long term, long elapsedNs) {
    long seconds = TimeUnit.NANOSECONDS.toSeconds(elapsedNs);
    return new SubmissionTime(
        epoch, hashTerm(term), Math.clamp(seconds, 0, createMask(ELAPSED_BITS)));
  }

  /** Returns the time that {@code id} has in place of an epoch, or null. */
  public static @Nullable SubmissionTime findInId(RequestId id) {
    long encoded = id.epoch();
    return !id.isKeyed() || encoded >>> MARKER_SHIFT != MARKER
        ? null
        : new SubmissionTime(
            encoded & createMask(EPOCH_BITS),
            (encoded >>> EPOCH_BITS) & createMask(TERM_BITS),
            (encoded >>> (EPOCH_BITS + TERM_BITS)) & createMask(ELAPSED_BITS));
  }

  /** The modulus is prime, so the generation in the high half of {@code term} counts too. */
  public static long hashTerm(long term) {
    return term % createMask(TERM_BITS);
  }

  public long encodeAsEpoch() {
    return (MARKER << MARKER_SHIFT)
        | (elapsedSeconds << (EPOCH_BITS + TERM_BITS))
        | (termHash << EPOCH_BITS)
        | epoch;
  }

  private static long createMask(int bitCount) {
    return (1L << bitCount) - 1;
  }
}
