package dev.tenure.core.read;

import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.commit.GrantId;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ReadMessage;
import dev.tenure.core.commit.ReadMessage.CloseGate;
import dev.tenure.core.commit.ReadMessage.Drained;
import dev.tenure.core.commit.ReadMessage.EndRead;
import dev.tenure.core.commit.ReadMessage.FetchSnapshot;
import dev.tenure.core.commit.ReadMessage.SnapshotFetched;
import dev.tenure.core.commit.ReadMessage.SnapshotTaken;
import dev.tenure.core.commit.ReadMessage.TakeSnapshot;
import dev.tenure.core.commit.ShardMessage.SnapshotStep;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Urgency;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One {@link Cut}'s exchange with another shard, one request at a time. Event loop only. */
final class RemoteSnapshot {
  private static final long RESEND_INTERVAL_NS = 300_000_000;

  /** An answer to this many reads delays the shard's other work by about a millisecond. */
  private static final int MAX_READS_PER_FETCH = 512;

  private static final int MAX_FETCH_BYTES = 1 << 20;

  final int shard;

  /** Null before the drain, and for a shard without a gate, of which only hints are fetched. */
  @Nullable GrantId drain;

  /** When the unanswered request was first sent. */
  long requestedNs;

  private final LeaderTerm leader;
  private final AttemptId read;
  private final ArrayDeque<RangeRead> unsentReads = new ArrayDeque<>();
  private ReadMessage.@Nullable Request request;
  private @Nullable Address destination;
  private long resendNs;
  private int lastSequence;

  RemoteSnapshot(LeaderTerm leader, AttemptId read, int shard) {
    this.leader = leader;
    this.read = read;
    this.shard = shard;
  }

  boolean isPending() {
    return request != null;
  }

  void sendRequest(ReadMessage.Request next) {
    request = next;
    requestedNs = leader.getNowNs();
    resendNs = requestedNs + RESEND_INTERVAL_NS;
    sendMessage(next);
  }

  /** Returns whether {@code answer} is the first to the pending request, which it then ends. */
  boolean acceptAnswer(ReadMessage answer) {
    boolean isExpected =
        switch (answer) {
          case Drained _ -> request instanceof CloseGate;
          case SnapshotTaken _ -> request instanceof TakeSnapshot;
          case SnapshotFetched fetched ->
              request instanceof FetchSnapshot && fetched.sequence() == lastSequence;
          default -> false;
        };
    if (isExpected) {
      request = null;
    }
    return isExpected;
  }

  /** Puts {@code reads} ahead of the unsent ones, and requests the first few, if there are any. */
  void fetchUnits(List<RangeRead> reads) {
    reads.reversed().forEach(unsentReads::addFirst);
    List<RangeRead> sent = new ArrayList<>();
    for (int byteCount = 0;
        !unsentReads.isEmpty() && sent.size() < MAX_READS_PER_FETCH && byteCount < MAX_FETCH_BYTES;
        byteCount += sent.getLast().countBytes()) {
      sent.add(unsentReads.removeFirst());
    }
    if (!sent.isEmpty()) {
      sendRequest(new FetchSnapshot(drain, ++lastSequence, sent));
    }
  }

  /** Resends to a new leader at once, and otherwise at intervals that double. */
  void resendIfDue(long nowNs) {
    if (request != null
        && (nowNs - resendNs >= 0 || !leader.getLinks().getLeader(shard).equals(destination))) {
      resendNs = nowNs + Math.max(RESEND_INTERVAL_NS, nowNs - requestedNs);
      sendMessage(request);
    }
  }

  void close() {
    if (drain != null || request instanceof CloseGate) {
      sendMessage(new EndRead());
    }
    request = null;
  }

  private void sendMessage(ReadMessage message) {
    destination = leader.getLinks().getLeader(shard);
    leader.sendReply(destination, shard, new SnapshotStep(read, message), Urgency.IMMEDIATE);
  }
}
