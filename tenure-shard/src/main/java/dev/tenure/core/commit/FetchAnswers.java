package dev.tenure.core.commit;

import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.SliceReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Network;
import dev.tenure.core.store.UnitReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sizes the answers to other shards' fetches by the memory that is left for unsent messages. */
public final class FetchAnswers {
  private FetchAnswers() {}

  /** Returns the answer to {@code reads}, or null if {@code sender} has to send them again. */
  public static SliceReader.@Nullable Answer createAnswer(
      LeaderTerm leader, Address sender, UnitReader units, List<RangeRead> reads) {
    // An answer may take milliseconds to build, only for the network to drop it.
    if (leader.getEnvironment().network().getBacklogBytes(sender)
        >= Network.MAX_PEER_BACKLOG_BYTES) {
      return null;
    } else if (!leader.getMemory().isNodeBacklogFull()) {
      return SliceReader.answerReads(units, reads);
    }
    SliceReader.Answer answer = SliceReader.answerReads(units, reads, Fetcher.SMALL_FETCH_BYTES);
    if (answer.byteCount() > 4 * Fetcher.SMALL_FETCH_BYTES) {
      leader.incrementCounter("cache.deferred_answers");
      return null;
    }
    return answer;
  }
}
