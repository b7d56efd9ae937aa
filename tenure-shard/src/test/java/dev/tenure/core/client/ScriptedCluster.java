package dev.tenure.core.client;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.FailureDetector;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.environment.VirtualClock;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.routing.ShardRouter;
import dev.tenure.core.schema.VersionPin;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** Everything around one client, in virtual time. It answers probes; tests answer the requests. */
final class ScriptedCluster extends VirtualClock implements Network, ShardRouter {
  record Sent(Address destination, Request request) {}

  /** The requests other than probes, in the order in which they were sent. */
  final List<Sent> sent = new ArrayList<>();

  /** If false, the leader's node answers no keepalive either. */
  boolean isAnsweringProbes = true;

  /** Whether probes wait in the queue of a live leader. */
  boolean isQueueingProbes;

  boolean isSaturated;
  int probeCount;
  boolean isReceivingLargeReply;
  long epoch = 7;
  int suspicionCount;

  private Address leader = new Address("node", 1);
  private final FailureDetector detector = new FailureDetector(this::answerKeepalive);
  private Handler handler;
  private IntConsumer leaderListener;

  ScriptedCluster() {
    super(/* startNs= */ -123_456_789);
  }

  Request getRequest(int index) {
    return sent.get(index).request();
  }

  void replyLogged(int index, Reply.Status status) {
    deliverReply(sent.get(index), status, true, -1);
  }

  void replyUnlogged(int index, Reply.Status status) {
    deliverReply(sent.get(index), status, false, -1);
  }

  void refuseRequest(int index, Refusal refusal) {
    deliverReply(sent.get(index), Reply.Status.REFUSED, false, -1, refusal.encode());
  }

  void refuseStalePin(int index, VersionPin current) {
    byte[] reason = current.createRefusal().encode();
    deliverReply(sent.get(index), Reply.Status.REFUSED, true, -1, reason);
  }

  void deliverReply(Sent copy, Reply.Status status, boolean isLogged, int homeShard) {
    deliverReply(copy, status, isLogged, homeShard, new byte[0]);
  }

  private void deliverReply(
      Sent copy, Reply.Status status, boolean isLogged, int homeShard, byte[] body) {
    long replyEpoch = status == Reply.Status.NOT_LEADER ? 0 : epoch;
    Reply reply =
        new Reply(
            status,
            copy.request().id(),
            copy.request().copy(),
            isLogged,
            /* isDiscarded= */ false,
            isSaturated,
            replyEpoch,
            1,
            homeShard,
            body);
    detector.recordSignOfLife();
    handler.handleMessage(copy.destination(), new ByteReader(reply.encode()));
  }

  /** Moves every shard to another node, and reports the change for {@code shard}. */
  Address changeLeader(int shard) {
    leader = new Address("node", leader.port() + 1);
    leaderListener.accept(shard);
    runFor(0);
    return leader;
  }

  @Override
  public void send(Address destination, Channel channel, Message message, Urgency urgency) {
    Sent copy = new Sent(destination, (Request) message);
    if (copy.request().kind() != Request.Kind.PROBE) {
      sent.add(copy);
      return;
    }
    probeCount++;
    if (isAnsweringProbes && !isQueueingProbes) {
      execute(() -> deliverReply(copy, Reply.Status.READY, false, -1));
    }
  }

  @Override
  public long getSilenceNs(Address node) {
    return detector.pollSilenceNs(getNowNs());
  }

  private void answerKeepalive() {
    if (isAnsweringProbes) {
      execute(detector::recordSignOfLife);
    }
  }

  @Override
  public boolean isReceivingFrom(Address sender) {
    return isReceivingLargeReply;
  }

  @Override
  public Address getLocalAddress() {
    return new Address("client", 0);
  }

  @Override
  public void registerHandler(Channel channel, Handler handler) {
    this.handler = handler;
  }

  @Override
  public long getWallClockUs() {
    throw new AssertionError("the client must not depend on the wall clock");
  }

  @Override
  public Address getLeader(int shard) {
    return leader;
  }

  @Override
  public void suspectLeader(int shard) {
    suspicionCount++;
  }

  @Override
  public void addLeaderListener(IntConsumer listener) {
    leaderListener = listener;
  }
}
