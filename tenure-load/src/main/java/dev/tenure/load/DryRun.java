package dev.tenure.load;

import dev.tenure.client.Connection;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.ClientProtocol;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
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
import dev.tenure.load.ClusterLoad.EventSubmitter;
import dev.tenure.transport.EventLoop;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Loads and compiles the load generator's own code, so that a run's first second measures the
 * cluster. It drives the real client protocol against an in-memory peer that refuses every request,
 * and opens no socket.
 */
final class DryRun implements Connection {
  private static final int MAX_REQUEST_COUNT = 50_000;
  private static final long REQUEST_INTERVAL_US = 20;
  private static final int SHARD_COUNT = 16;
  private static final Address PEER = new Address("dry-run", 1);

  private final EventLoop loop =
      new EventLoop(
          "load-dry-run",
          failure -> {
            throw new AssertionError("the dry run failed", failure);
          });
  private final RefusingPeer peer = new RefusingPeer();
  private final ClientProtocol protocol =
      new ClientProtocol(loop, peer, new SplittableRandom(), new Counters(), peer, SHARD_COUNT);

  private DryRun() {}

  static void warmUp(Workload workload, EventSubmitter submitter) throws InterruptedException {
    Workload schedule =
        new UniformSchedule(Math.min(workload.getRequestCount(), MAX_REQUEST_COUNT));
    try (TenureClient client = new TenureClient(new DryRun())) {
      OpenLoopDriver.run(
          schedule,
          List.of(index -> submitter.submitEvent(client, index)),
          new PrintWriter(Writer.nullWriter()));
    }
  }

  @Override
  public void submit(Submission submission, Consumer<Completion> callback) {
    loop.execute(() -> protocol.submit(submission, callback));
  }

  @Override
  public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
    loop.execute(() -> protocol.lookUpOutcome(id, callback));
  }

  @Override
  public void close() {
    loop.close();
  }

  private record UniformSchedule(int requestCount) implements Workload {
    @Override
    public int getRequestCount() {
      return requestCount;
    }

    @Override
    public long getScheduledUs(int index) {
      return index * REQUEST_INTERVAL_US;
    }

    @Override
    public String getOperationName(int index) {
      return "dry run";
    }
  }

  private final class RefusingPeer implements Network, ShardRouter {
    private Handler replyHandler = (_, _) -> {};

    @Override
    public void send(Address destination, Channel channel, Message message, Urgency urgency) {
      Request request = Request.readFrom(new ByteReader(message.encode()));
      Reply.Status status =
          request.kind() == Request.Kind.PROBE ? Reply.Status.READY : Reply.Status.REFUSED;
      Reply reply = new Reply(status, request.id(), request.copy(), true, 1, 1, -1, new byte[0]);
      loop.execute(() -> replyHandler.handleMessage(PEER, new ByteReader(reply.encode())));
    }

    @Override
    public void registerHandler(Channel channel, Handler handler) {
      replyHandler = handler;
    }

    @Override
    public Address getLocalAddress() {
      return PEER;
    }

    @Override
    public Address getLeader(int shard) {
      return PEER;
    }

    @Override
    public void suspectLeader(int shard) {}

    @Override
    public void addLeaderListener(IntConsumer listener) {}
  }
}
