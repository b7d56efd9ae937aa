package dev.tenure.core.read;

import dev.tenure.core.cache.SliceReader;
import dev.tenure.core.cache.SnapshotCache;
import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.commit.FetchAnswers;
import dev.tenure.core.commit.GrantId;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ReadMessage;
import dev.tenure.core.commit.ReadMessage.CloseGate;
import dev.tenure.core.commit.ReadMessage.Drained;
import dev.tenure.core.commit.ReadMessage.EndRead;
import dev.tenure.core.commit.ReadMessage.FetchSnapshot;
import dev.tenure.core.commit.ReadMessage.SnapshotFetched;
import dev.tenure.core.commit.ReadMessage.SnapshotLost;
import dev.tenure.core.commit.ReadMessage.SnapshotTaken;
import dev.tenure.core.commit.ReadMessage.TakeSnapshot;
import dev.tenure.core.commit.ShardMessage.SnapshotStep;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.store.UnitReader;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A shard's side of the reads that other shards coordinate. It logs nothing. Event loop only. */
final class SnapshotServer {
  private static final int MAX_SESSION_COUNT = 64;

  /** Longer than any event, so it only ends the sessions whose {@link EndRead} was lost. */
  private static final long SESSION_TIMEOUT_NS = 10_000_000_000L;

  /** What this shard holds for one read. */
  private static final class Session {
    final GrantId drain;
    final ShardSnapshot snapshot;
    final Scheduler.Cancellable timer;
    boolean isDrained;
    @Nullable SnapshotTaken taken;

    Session(GrantId drain, ShardSnapshot snapshot, Scheduler.Cancellable timer) {
      this.drain = drain;
      this.snapshot = snapshot;
      this.timer = timer;
    }
  }

  private final LeaderTerm leader;
  private final Map<AttemptId, Session> sessions = new HashMap<>();
  private long lastDrainNumber;

  SnapshotServer(LeaderTerm leader) {
    this.leader = leader;
  }

  void handleRequest(Address sender, AttemptId read, ReadMessage.Request request) {
    switch (request) {
      case CloseGate close -> closeGate(sender, read, close);
      case TakeSnapshot take -> takeSnapshot(sender, read, take);
      case FetchSnapshot fetch -> answerFetch(sender, read, fetch);
      case EndRead _ -> endSession(read);
    }
  }

  private void closeGate(Address sender, AttemptId read, CloseGate close) {
    Session known = sessions.get(read);
    if (known != null) {
      if (known.isDrained) {
        sendAnswer(sender, read, new Drained(known.drain));
      }
    } else if (sessions.size() == MAX_SESSION_COUNT) {
      sendAnswer(sender, read, new SnapshotLost());
    } else {
      Session session =
          new Session(
              new GrantId(leader.getTerm(), ++lastDrainNumber),
              new ShardSnapshot(leader),
              leader.scheduleTask(SESSION_TIMEOUT_NS, () -> endSession(read)));
      sessions.put(read, session);
      session.snapshot.closeGate(
          close.reader(),
          close.contexts(),
          /* spansShards= */ true,
          () -> {
            session.isDrained = true;
            sendAnswer(sender, read, new Drained(session.drain));
          });
    }
  }

  /** The confirmation follows the request, so this leader still led when all shards had drained. */
  private void takeSnapshot(Address sender, AttemptId read, TakeSnapshot take) {
    Session session = findSession(sender, read, take.drain());
    if (session != null) {
      SnapshotTaken taken = session.taken == null ? session.snapshot.takeSnapshot() : session.taken;
      session.taken = taken;
      leader.getLog().runAfterConfirmation(() -> sendAnswer(sender, read, taken));
    }
  }

  private void answerFetch(Address sender, AttemptId read, FetchSnapshot fetch) {
    UnitReader units = leader.getStore();
    if (fetch.drain() != null) {
      Session session = findSession(sender, read, fetch.drain());
      if (session == null) {
        return;
      }
      units = session.snapshot.getSnapshot();
    }
    SliceReader.Answer answer = FetchAnswers.createAnswer(leader, sender, units, fetch.reads());
    if (answer != null) {
      sendAnswer(
          sender,
          read,
          new SnapshotFetched(
              fetch.sequence(),
              SnapshotCache.encodeSlices(answer.slices()),
              answer.remainingReads()));
    }
  }

  /**
   * Returns the session of {@code drain}, or answers that it is lost. A later drain of the same
   * read, which a duplicate causes, may follow the other shards' snapshots and so does not count.
   */
  private @Nullable Session findSession(Address sender, AttemptId read, GrantId drain) {
    Session session = sessions.get(read);
    if (session != null && session.drain.equals(drain) && session.snapshot.isReadable()) {
      return session;
    }
    sendAnswer(sender, read, new SnapshotLost());
    return null;
  }

  private void endSession(AttemptId read) {
    Session session = sessions.remove(read);
    if (session != null) {
      session.timer.cancel();
      session.snapshot.close();
    }
  }

  private void sendAnswer(Address sender, AttemptId read, ReadMessage answer) {
    leader.sendReply(sender, read.shard(), new SnapshotStep(read, answer), Urgency.IMMEDIATE);
  }
}
