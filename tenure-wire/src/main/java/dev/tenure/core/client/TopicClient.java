package dev.tenure.core.client;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.routing.ShardRouter;
import dev.tenure.core.topic.TopicRequest;
import dev.tenure.core.topic.TopicResponse;
import dev.tenure.core.topic.TopicResponse.Failure;
import dev.tenure.core.topic.TopicResponse.FailureKind;
import dev.tenure.core.watch.WatchRequest;
import dev.tenure.core.watch.WatchResponse;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends {@link TopicRequest}s and {@link WatchRequest}s to the leaders of shards, and resends them
 * across failovers. They are not events, so they bypass admission, and a leader may hold one as a
 * long poll. Event loop only.
 */
public final class TopicClient {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(8);

  /** The timeout of a batch for as long as its leader's large replies keep arriving. */
  private static final long TRANSFER_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(2);

  private static final long MIN_RESEND_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long REDIRECT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final Failure CLOSED = new Failure(FailureKind.CLOSED, "the client is closed");

  private static final class Call {
    final Request request;
    final long waitNs;
    final long deadlineNs;
    final Consumer<ByteReader> onReply;
    final Consumer<Failure> onFailure;

    /** Whether the reply can be large, so that each further copy would send it again. */
    boolean awaitsBatch;

    /** How long after {@link #deadlineNs} it waits while large replies arrive. */
    long extensionNs;

    boolean wasReceiving;
    long resendDelayNs = MIN_RESEND_DELAY_NS;
    Scheduler.@Nullable Cancellable timer;

    Call(
        Request request,
        long waitNs,
        long deadlineNs,
        Consumer<ByteReader> onReply,
        Consumer<Failure> onFailure) {
      this.request = request;
      this.waitNs = waitNs;
      this.deadlineNs = deadlineNs;
      this.onReply = onReply;
      this.onFailure = onFailure;
    }

    void cancelTimer() {
      if (timer != null) {
        timer.cancel();
      }
    }
  }

  private final Scheduler scheduler;
  private final Network network;
  private final ShardRouter router;
  private final RandomGenerator random;
  private final UUID session;
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private final Set<Runnable> closeListeners = new LinkedHashSet<>();
  private long lastSequence;
  private boolean isClosed;

  TopicClient(Scheduler scheduler, Network network, ShardRouter router, RandomGenerator random) {
    this.scheduler = scheduler;
    this.network = network;
    this.router = router;
    this.random = random;
    this.session = new UUID(random.nextLong(), random.nextLong());
    // The router may report a change from within suspectLeader.
    router.addLeaderListener(shard -> scheduler.execute(() -> resendCalls(shard)));
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  /** Returns a random id for a lease or a creation. It is not 0. */
  public long createId() {
    return random.nextLong() | 1;
  }

  /** Runs {@code listener} when the client closes, before its pending requests fail. */
  public void addCloseListener(Runnable listener) {
    if (isClosed) {
      listener.run();
    } else {
      closeListeners.add(listener);
    }
  }

  public void removeCloseListener(Runnable listener) {
    closeListeners.remove(listener);
  }

  /** Calls {@code callback} exactly once, within 8 seconds. */
  public void sendRequest(int partition, TopicRequest request, Consumer<TopicResponse> callback) {
    sendRequest(partition, request, TIMEOUT_NS, callback);
  }

  /** Calls {@code callback} exactly once, within {@code timeoutNs} and 8 seconds. */
  public void sendRequest(
      int partition, TopicRequest request, long timeoutNs, Consumer<TopicResponse> callback) {
    startCall(createTopicCall(partition, request, Math.min(timeoutNs, TIMEOUT_NS), callback));
  }

  /** Like {@link #sendRequest}, but waits up to two minutes while its batch may be arriving. */
  public void sendPoll(int partition, TopicRequest.Poll poll, Consumer<TopicResponse> callback) {
    Call call = createTopicCall(partition, poll, TIMEOUT_NS, callback);
    call.extensionNs = TRANSFER_TIMEOUT_NS - TIMEOUT_NS;
    startCall(call);
  }

  private Call createTopicCall(
      int partition, TopicRequest request, long timeoutNs, Consumer<TopicResponse> callback) {
    int waitMs = request instanceof TopicRequest.Poll poll ? poll.waitMs() : 0;
    Call call =
        new Call(
            createRequest(partition, Request.Kind.TOPIC, request),
            TimeUnit.MILLISECONDS.toNanos(waitMs),
            scheduler.getNowNs() + timeoutNs,
            reply -> callback.accept(TopicResponse.readFrom(reply)),
            callback::accept);
    call.awaitsBatch = request instanceof TopicRequest.Poll poll && poll.maxCount() > 0;
    return call;
  }

  /**
   * Calls {@code callback} within 8 seconds, unless the client closes. A timeout counts as the end
   * of the session.
   */
  void sendWatchRequest(int shard, WatchRequest request, Consumer<WatchResponse> callback) {
    int waitMs = request instanceof WatchRequest.Poll ? WatchRequest.POLL_WAIT_MS : 0;
    startCall(
        new Call(
            createRequest(shard, Request.Kind.WATCH, request),
            TimeUnit.MILLISECONDS.toNanos(waitMs),
            scheduler.getNowNs() + TIMEOUT_NS,
            reply -> callback.accept(WatchResponse.readFrom(reply)),
            unused -> {
              if (!isClosed) {
                callback.accept(WatchResponse.ENDED);
              }
            }));
  }

  private Request createRequest(int shard, Request.Kind kind, Message message) {
    RequestId id = new RequestId(shard, session, ++lastSequence, 0);
    return new Request(kind, id, 0, 0, 0, false, message.encode());
  }

  private void startCall(Call call) {
    if (isClosed) {
      call.onFailure.accept(CLOSED);
    } else {
      calls.put(call.request.id().sequence(), call);
      transmitCall(call);
    }
  }

  /** Returns false if {@code reply} belongs to another session. */
  boolean handleReply(Reply reply) {
    if (!reply.id().session().equals(session)) {
      return false;
    }
    Call call = calls.get(reply.id().sequence());
    if (call != null && reply.status() == Reply.Status.NOT_LEADER) {
      router.suspectLeader(reply.id().shard());
      scheduleResend(call, REDIRECT_DELAY_NS);
    } else if (call != null) {
      removeCall(call).onReply.accept(new ByteReader(reply.body()));
    }
    return true;
  }

  void close() {
    isClosed = true;
    List.copyOf(closeListeners).forEach(Runnable::run);
    List.copyOf(calls.values()).forEach(call -> removeCall(call).onFailure.accept(CLOSED));
  }

  private void transmitCall(Call call) {
    network.send(router.getLeader(call.request.id().shard()), Channel.CLIENT, call.request);
    scheduleResend(call, call.waitNs + call.resendDelayNs);
  }

  private void scheduleResend(Call call, long delayNs) {
    call.cancelTimer();
    long remainingNs = Math.max(0, call.deadlineNs - scheduler.getNowNs());
    call.timer = scheduler.schedule(Math.min(delayNs, remainingNs), () -> resendCall(call));
  }

  private void resendCall(Call call) {
    int shard = call.request.id().shard();
    long lateNs = scheduler.getNowNs() - call.deadlineNs;
    boolean isReceiving = call.awaitsBatch && network.isReceivingFrom(router.getLeader(shard));
    // The link is idle for a moment between two replies, so one more check follows the last.
    boolean mayBeArriving = isReceiving || call.wasReceiving;
    call.wasReceiving = isReceiving;
    if (mayBeArriving && lateNs < call.extensionNs) {
      // Suspicion replaces or bypasses a leader, but this one may have stalled within a reply.
      if (lateNs >= TIMEOUT_NS) {
        router.suspectLeader(shard);
      }
      call.cancelTimer();
      call.timer =
          scheduler.schedule(
              Math.min(MIN_RESEND_DELAY_NS, call.extensionNs - lateNs), () -> resendCall(call));
      return;
    }
    router.suspectLeader(shard);
    if (lateNs >= 0) {
      String reason = "no leader of shard " + shard + " answered in time";
      removeCall(call).onFailure.accept(new Failure(FailureKind.UNAVAILABLE, reason));
    } else {
      call.resendDelayNs = Math.min(2 * call.resendDelayNs, 4 * MIN_RESEND_DELAY_NS);
      transmitCall(call);
    }
  }

  private void resendCalls(int shard) {
    calls.values().stream()
        .filter(call -> call.request.id().shard() == shard)
        .forEach(this::transmitCall);
  }

  private Call removeCall(Call call) {
    call.cancelTimer();
    calls.remove(call.request.id().sequence());
    return call;
  }
}
