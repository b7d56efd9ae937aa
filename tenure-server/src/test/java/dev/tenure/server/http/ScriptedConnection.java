package dev.tenure.server.http;

import dev.tenure.client.Connection;
import dev.tenure.core.client.ClientProtocol;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.client.TopicClient;
import dev.tenure.core.client.WatchClient;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.routing.ShardRouter;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.transport.EventLoop;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** Runs the client protocol in real time, against 16 shards whose answers a test supplies. */
final class ScriptedConnection implements Connection, Network, ShardRouter {
  private static final Address LEADER = new Address("leader", 1);

  /** A reply, which is sent after {@code delay}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Answer(Reply.Status status, byte[] body, Duration delay) {}

  /** Returns null for a request that gets no answer. It runs on the loop. */
  volatile Function<Request, Answer> responder = _ -> null;

  private final EventLoop loop = new EventLoop("scripted-client", Throwable::printStackTrace);
  private final ClientProtocol protocol;
  private Handler handler;

  ScriptedConnection() {
    protocol =
        new ClientProtocol(
            loop, this, new SplittableRandom(1), new Counters(), this, ShardLayout.of(16));
  }

  @Override
  public void send(Address destination, Channel channel, Message message, Urgency urgency) {
    Request request = (Request) message;
    Answer answer =
        request.kind() == Request.Kind.PROBE
            ? new Answer(Reply.Status.READY, new byte[0], Duration.ZERO)
            : responder.apply(request);
    if (answer != null) {
      Reply reply =
          new Reply(answer.status(), request.id(), request.copy(), true, 1, 1, -1, answer.body());
      loop.schedule(
          answer.delay().toNanos(),
          () -> handler.handleMessage(LEADER, new ByteReader(reply.encode())));
    }
  }

  @Override
  public void submit(Submission submission, Consumer<Completion> callback) {
    submit(submission, System.nanoTime(), callback);
  }

  @Override
  public void submit(Submission submission, long startNs, Consumer<Completion> callback) {
    loop.execute(() -> protocol.submit(submission, startNs, callback));
  }

  @Override
  public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
    loop.execute(() -> protocol.lookUpOutcome(id, callback));
  }

  @Override
  public void useTopicClient(Consumer<TopicClient> task) {
    loop.execute(() -> task.accept(protocol.getTopicClient()));
  }

  @Override
  public void useWatchClient(Consumer<WatchClient> task) {
    loop.execute(() -> task.accept(protocol.getWatchClient()));
  }

  @Override
  public ShardLayout getShardLayout() {
    return protocol.getShardLayout();
  }

  @Override
  public void close() {
    loop.close();
  }

  @Override
  public Address getLocalAddress() {
    return new Address("client", 0);
  }

  @Override
  public void registerHandler(Channel channel, Handler newHandler) {
    handler = newHandler;
  }

  @Override
  public Address getLeader(int shard) {
    return LEADER;
  }

  @Override
  public void suspectLeader(int shard) {}

  @Override
  public void addLeaderListener(IntConsumer listener) {}
}
