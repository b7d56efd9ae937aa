package dev.tenure.core.read;

import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.SliceReader;
import dev.tenure.core.codec.ByteReader;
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
  private ByteReader unsentReads = new ByteReader(new byte[0]);
  private ReadMessage.@Nullable Request request;
  private @Nullable Address destination;
  private long resendNs;
  private int lastSequence;
  private boolean isTruncated;

  /** The size of the last answers in a row that had remaining reads. */
  private long sequenceBytes;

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

  /** Starts to fetch the reads of {@code encodedReads}. The previous fetch must have ended. */
  void fetchUnits(byte[] encodedReads) {
    unsentReads = new ByteReader(encodedReads);
    isTruncated = false;
    sequenceBytes = 0;
    sendFetch(List.of());
  }

  void truncateFetch() {
    isTruncated = true;
  }

  /** Requests what follows {@code answer}, apart from what the next run should decide on. */
  void continueFetch(SnapshotFetched answer) {
    sequenceBytes += answer.encodedSlices().length;
    boolean isEnded =
        answer.remainingReads().isEmpty() || sequenceBytes >= SliceReader.MAX_REPLY_BYTES;
    sequenceBytes = isEnded ? 0 : sequenceBytes;
    sendFetch(isEnded ? List.of() : answer.remainingReads());
  }

  /** Requests {@code remainingReads} and the next few unsent ones, if there are any. */
  private void sendFetch(List<RangeRead> remainingReads) {
    List<RangeRead> sent = new ArrayList<>(remainingReads);
    for (int byteCount = sent.stream().mapToInt(RangeRead::countBytes).sum();
        unsentReads.hasRemaining()
            && sent.size() < MAX_READS_PER_FETCH
            && byteCount < MAX_FETCH_BYTES;
        byteCount += sent.getLast().countBytes()) {
      sent.add(RangeRead.readFrom(unsentReads));
    }
    if (!sent.isEmpty() && !isTruncated) {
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
