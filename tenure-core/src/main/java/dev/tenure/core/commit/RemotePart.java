package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.ShardMessage.Confirm;
import dev.tenure.core.commit.ShardMessage.Granted;
import dev.tenure.core.commit.ShardMessage.Prepare;
import dev.tenure.core.commit.ShardMessage.Release;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.SystemContexts;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Another shard's part. Its prepares and releases are numbered, so that late ones are ignored. */
final class RemotePart extends Part {
  static final int MAX_DEMAND_BYTES = Network.MAX_MESSAGE_BYTES * 3 / 4;

  int sequence;

  /** When the pending request was sent or last answered. */
  long lastContactNs;

  /** Whether the last demand was not sent, because it exceeds the size of a message. */
  boolean isOversized;

  /** Whether the grant cannot commit a staged plan. */
  boolean isFenced;

  private final LeaderTerm leader;
  private final AttemptId attempt;
  private final RetryTimer retryTimer = new RetryTimer(0);
  private @Nullable ShardMessage request;
  private @Nullable GrantId grant;
  private boolean isInWindow;

  RemotePart(LeaderTerm leader, AttemptId attempt, int shard) {
    super(shard);
    this.leader = leader;
    this.attempt = attempt;
  }

  @Override
  void requestAccess(Demand demand, boolean isLogged) {
    boolean isDurableEnough =
        isAsked() && request instanceof Prepare last && (last.isLogged() || !isLogged);
    if (isDurableEnough && contexts.equals(demand.contexts())) {
      return;
    }

    ByteWriter writer = new ByteWriter(512);
    demand.writeTo(writer, false);
    byte[] encoded = writer.toByteArray();
    contexts = demand.contexts();
    if (isDurableEnough
        && request instanceof Prepare last
        && Arrays.equals(last.demand(), encoded)) {
      return;
    }
    if (queuedAt != null && !includesPosition(queuedAt.position())) {
      queuedAt = null;
    }
    isOversized = encoded.length > MAX_DEMAND_BYTES;
    sequence++;
    if (!isInWindow) {
      isInWindow = true;
      leader.getLinks().getPrepareWindow(shard).addPrepare();
    }
    sendRequest(
        isOversized
            ? new Release(attempt, sequence)
            : new Prepare(attempt, sequence, isLogged, encoded));
  }

  @Override
  void releaseAccess() {
    if (state != State.IDLE) {
      request = new Release(attempt, ++sequence);
      resendRequest();
    }
    leaveWindow();
    super.releaseAccess();
  }

  void leaveWindow() {
    if (isInWindow) {
      isInWindow = false;
      leader.getLinks().getPrepareWindow(shard).removePrepare(lastContactNs);
    }
  }

  void requestConfirmation() {
    sendRequest(new Confirm(attempt, getGrant()));
  }

  void recordGrant(Granted granted) {
    retryTimer.recordAnswer(leader.getLinks(), shard);
    grant = granted.grant();
    isFenced = granted.isFenced();
    state = State.GRANTED;
  }

  GrantId getGrant() {
    return Objects.requireNonNull(grant, "part is not granted");
  }

  boolean hasOutcomeUnit() {
    for (ContextClaims claims : contexts) {
      if (claims.context().equals(SystemContexts.OUTCOMES)) {
        return true;
      }
    }
    return false;
  }

  /** A queued request is silent in the normal course, until a resend asks how it stands. */
  boolean isAnswerOverdue(long nowNs) {
    return queuedAt == null || nowNs - lastContactNs > 2 * RetryTimer.MAX_INTERVAL_NS;
  }

  void resendIfDue(long nowNs) {
    if (retryTimer.pollDue(leader.getLinks(), shard, nowNs)) {
      leader.incrementCounter("coordinator.resent_requests");
      resendRequest();
    }
  }

  void resendRequest() {
    if (request != null) {
      leader.sendMessage(shard, request, Urgency.IMMEDIATE);
    }
  }

  private boolean includesPosition(OwnershipOrder position) {
    return contexts.stream().anyMatch(claims -> OwnershipOrder.of(claims).equals(position));
  }

  private void sendRequest(ShardMessage message) {
    request = message;
    state = State.PENDING;
    lastContactNs = leader.getNowNs();
    retryTimer.restart(lastContactNs);
    resendRequest();
  }
}
