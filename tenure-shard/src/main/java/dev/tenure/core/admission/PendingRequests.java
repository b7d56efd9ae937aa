package dev.tenure.core.admission;

import dev.tenure.core.access.HashChains;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.TermMemory;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.event.EventDiagnostics;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The unanswered requests of one shard, by their outcome keys, and the replies that end them. */
final class PendingRequests {
  private final LeaderTerm leader;
  private final OutcomeTable outcomes;
  private final EventDiagnostics diagnostics;
  private final Consumer<PendingRequest> onHandDownRemoved;
  private final HashChains<PendingRequest> pendingRequests = new HashChains<>();
  private final List<Counters.Counter> replyCounters = new ArrayList<>();

  PendingRequests(
      LeaderTerm leader,
      OutcomeTable outcomes,
      EventDiagnostics diagnostics,
      Consumer<PendingRequest> onHandDownRemoved) {
    this.leader = leader;
    this.outcomes = outcomes;
    this.diagnostics = diagnostics;
    this.onHandDownRemoved = onHandDownRemoved;
    for (Reply.Status status : Reply.Status.values()) {
      replyCounters.add(
          leader
              .getEnvironment()
              .counters()
              .getCounter("reply." + status.name().toLowerCase(Locale.ROOT)));
    }
  }

  int getSize() {
    return pendingRequests.getSize();
  }

  void addRequest(PendingRequest pending) {
    pendingRequests.addEntry(
        pending, UnitKeys.hashKey(pending.outcomeKey, 0, pending.outcomeKey.length));
  }

  /** Tells the clients with pending requests to look for the next leader. */
  void notifyClients() {
    // The id is that of a probe, so the reply ends no copy: a pending request may still commit.
    RequestId probeId = RequestId.createAnonymous(leader.getShard());
    Reply notice = new Reply(Reply.Status.NOT_LEADER, probeId, 0, false, 0, 0, -1, new byte[0]);
    pendingRequests.listEntries().stream()
        .flatMap(pending -> pending.copies.stream())
        .map(PendingRequest.Copy::client)
        .distinct()
        .forEach(client -> leader.getEnvironment().network().send(client, Channel.CLIENT, notice));
  }

  @Nullable PendingRequest findRequest(byte[] keyData, int keyOffset, int keyLength) {
    PendingRequest pending =
        pendingRequests.findFirstMatch(UnitKeys.hashKey(keyData, keyOffset, keyLength));
    while (pending != null
        && UnitKeys.compare(keyData, keyOffset, keyLength, pending.outcomeKey) != 0) {
      pending = pending.findNextMatch();
    }
    return pending;
  }

  void finishRequest(
      PendingRequest pending, EventOutcome outcome, boolean isLogged, int routingShard) {
    if (pending.isAnswered) {
      return;
    }
    removeRequest(pending);
    long durationNs = leader.getNowNs() - pending.arrivalNs;
    leader.getEnvironment().counters().getRequestLatency().recordDuration(durationNs);
    diagnostics.countRequest(pending.request.payload(), outcome.status(), durationNs);
    diagnostics.auditRequest(
        pending.request, TokenCheck.filterOutcome(pending.copies.getFirst(), outcome), isLogged);
    pending.trace.endTrace(outcome.status().name());
    int homeShard = routingShard < 0 ? pending.routingShard : routingShard;
    sendReply(pending, outcome, isLogged, homeShard == leader.getShard() ? -1 : homeShard);
    if (isLogged) {
      outcomes.sampleCompaction(pending.request, isLarge(outcome));
    } else if (isStorageAt(StorageLevel.NEARLY_FULL)) {
      // Acknowledged outcomes may be why no request is logged.
      outcomes.compactSession(pending.request);
    }
  }

  void removeRequest(PendingRequest pending) {
    pending.isAnswered = true;
    leader.getMemory().addEventBytes(-pending.reservedBytes);
    pendingRequests.removeEntry(pending);
    if (pending.wasHandedDown()) {
      onHandDownRemoved.accept(pending);
    }
    releaseTicket(pending);
  }

  static void releaseTicket(PendingRequest pending) {
    if (pending.ticket != null) {
      pending.ticket.releaseTicket();
      pending.ticket = null;
    }
  }

  void sendStatus(PendingRequest pending, Reply.Status status) {
    sendReply(pending, EventOutcome.ofStatus(status), false, -1);
  }

  void sendReply(PendingRequest pending, EventOutcome outcome, boolean isLogged, int homeShard) {
    replyCounters.get(outcome.status().ordinal()).increment();
    pending.sendReplies(leader, outcome, isLogged, outcomes.getEpoch(), homeShard);
  }

  boolean isStorageAt(StorageLevel level) {
    return leader.getMemory().getStorageLevel().isAtLeast(level);
  }

  boolean isOutcomeHeld(PendingRequest pending) {
    return leader.getAccessTable().isHeld(SystemContexts.OUTCOMES, pending.outcomeKey);
  }

  static boolean isLarge(EventOutcome outcome) {
    return outcome.body().length > TermMemory.SMALL_RESULT_BYTES;
  }
}
