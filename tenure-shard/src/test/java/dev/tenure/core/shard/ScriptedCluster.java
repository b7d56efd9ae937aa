package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.Envelope;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ReadMessage;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.VirtualClock;
import dev.tenure.core.environment.Workers;
import dev.tenure.core.flow.QueueDelays;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.routing.ShardRouter;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Real shard hosts on an ideal network and log, where a test holds back messages and changes
 * leaders.
 */
final class ScriptedCluster implements ShardRouter, EventRunner, Workers {
  private static final long LATENCY_NS = 100_000;
  private static final Address CLIENT = new Address("client", 0);
  private static final UUID SESSION = new UUID(1, 1);

  private long lagNs;

  /** The code of an event. */
  interface Script extends Function<ScriptedRun, Object> {}

  /** Holds back the messages that match a filter. */
  static final class Gate {
    private final List<Runnable> deliveries = new ArrayList<>();
    private Predicate<Envelope> filter;

    /** If positive, each message is delivered this much later. */
    private long delayNs;

    /** Lets later messages pass, and keeps those that it has. */
    void stopHolding() {
      assertThat(deliveries).as("held messages").isNotEmpty();
      filter = _ -> false;
    }

    /** Delivers the held messages. Calling it again delivers duplicates. */
    void deliverMessages() {
      stopHolding();
      deliveries.forEach(Runnable::run);
    }
  }

  /** One request and the replies to its copies. */
  final class Call {
    final List<Reply> replies = new ArrayList<>();
    private RequestId id;
    private final Script script;
    private ContextKey dominator;
    private long acknowledgedBelow;
    private int timeoutMs = 8_000;
    private int payloadIndex = calls.size();
    private long stepCount;
    int copyCount;

    private Call(RequestId id, Script script) {
      this.id = id;
      this.script = script;
      calls.add(this);
    }

    Call setExclusiveAt(ContextKey context) {
      dominator = context;
      return this;
    }

    Call setTimeoutMs(int remainingMs) {
      timeoutMs = remainingMs;
      return this;
    }

    Call requireWorker() {
      return requireSteps(Long.MAX_VALUE);
    }

    /** Makes a run need a worker if it is short and has fewer than {@code count} steps. */
    Call requireSteps(long count) {
      stepCount = count;
      return this;
    }

    /** Creates another request with the same payload. */
    Call createEqualCall() {
      Call call = createCall(id.shard(), script);
      call.payloadIndex = payloadIndex;
      return call;
    }

    Call acknowledgeEarlierCalls() {
      acknowledgedBelow = id.sequence();
      return this;
    }

    Call setEpoch(long epoch) {
      id = id.withEpoch(epoch);
      return this;
    }

    /** Sets the try of its idempotency key that later copies name. */
    Call setTryIndex(int index) {
      acknowledgedBelow = index;
      return this;
    }

    Call sendCopy(Request.Kind kind) {
      return sendCopy(kind, getLeader(id.shard()));
    }

    Call sendCopy(Request.Kind kind, Address destination) {
      byte[] payload = new ByteWriter().writeVarLong(payloadIndex).toByteArray();
      sendMessage(
          CLIENT,
          destination,
          Channel.CLIENT,
          new Request(
              kind, id, copyCount++, acknowledgedBelow, timeoutMs, dominator != null, payload));
      return this;
    }

    /**
     * Runs until there is a reply, for at most one second, so that no deadline can be what ends a
     * wait.
     */
    Reply awaitReply() {
      for (int elapsedMs = 0; replies.isEmpty() && elapsedMs < 1_000; elapsedMs++) {
        clock.runFor(1);
      }
      assertThat(replies).as("replies").isNotEmpty();
      return replies.removeFirst();
    }

    String awaitResult() {
      Reply reply = awaitReply();
      String body =
          reply.status() == Reply.Status.REFUSED
              ? Refusal.decode(reply.body()).reason()
              : new String(reply.body(), StandardCharsets.UTF_8);
      assertThat(reply.status()).as(body).isEqualTo(Reply.Status.COMMITTED);
      return body;
    }
  }

  final VirtualClock clock = new VirtualClock(0);
  final List<Envelope> sentEnvelopes = new ArrayList<>();

  /**
   * Unless it is null, every run waits in {@link #queuedRuns} for a worker, and has this result.
   */
  RunResult workerResult;

  /** Each element starts a run, and returns the action that delivers its result. */
  final List<Supplier<Runnable>> queuedRuns = new ArrayList<>();

  /** How long after its submission a script runs on a worker. */
  int workerDelayMs;

  /** The epoch in the ids of new calls. */
  long callEpoch = 1;

  private final ProtocolOptions options;
  private final Counters counters = new Counters();
  private final Random random = new Random(1);
  private final ScriptedLeader[] leaders;
  private final Map<Address, ScriptedLeader> nodes = new HashMap<>();
  private final List<IntConsumer> leaderListeners = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private final List<Gate> gates = new ArrayList<>();
  private int contextCount;

  ScriptedCluster(int shardCount, ProtocolOptions options) {
    this.options = options;
    this.leaders = new ScriptedLeader[shardCount];
    for (int shard = 0; shard < shardCount; shard++) {
      startLeader(shard, 1, List.of());
    }
  }

  static ProtocolOptions createOptions(boolean stagesPlans) {
    return ProtocolOptions.DEFAULT.withDisabledFeatures(
        stagesPlans ? Set.of() : Set.of(ProtocolOptions.Feature.PARALLEL_COMMIT));
  }

  /** Returns an unused key whose hash shard is {@code shard}. */
  ContextKey createKey(int shard) {
    ContextKey context = new ContextKey(1000, "c" + contextCount++);
    return context.getHashShard(leaders.length) == shard ? context : createKey(shard);
  }

  ContextKey createContext(int shard, long level) {
    ContextKey context = createKey(shard);
    submitEvent(shard, run -> run.setLevel(context, level)).awaitResult();
    return context;
  }

  Call createCall(int shard, Script script) {
    return new Call(new RequestId(shard, SESSION, calls.size(), callEpoch), script);
  }

  Call createKeyedCall(int shard, Script script) {
    return new Call(new RequestId(shard, new UUID(2, calls.size()), 0, callEpoch), script);
  }

  private static int getCallIndex(RequestId id) {
    return (int)
        (id.session().equals(SESSION) ? id.sequence() : id.session().getLeastSignificantBits());
  }

  Call submitEvent(int shard, Script script) {
    return createCall(shard, script).sendCopy(Request.Kind.ONLY_COPY);
  }

  Call submitExclusiveEvent(int shard, ContextKey dominator, Script script) {
    return createCall(shard, script).setExclusiveAt(dominator).sendCopy(Request.Kind.ONLY_COPY);
  }

  long readField(ContextKey context, int field) {
    return Long.parseLong(
        submitEvent(context.getHashShard(leaders.length), run -> run.readField(context, field))
            .awaitResult());
  }

  Gate holdMessages(int fromShard, int toShard, Class<? extends ShardMessage> type) {
    Gate gate = new Gate();
    gate.filter = createFilter(fromShard, toShard, type);
    gates.add(gate);
    return gate;
  }

  void delayMessages(int fromShard, int toShard, Class<? extends ShardMessage> type, int delayMs) {
    holdMessages(fromShard, toShard, type).delayNs = delayMs * 1_000_000L;
  }

  /**
   * Sends a duplicate of the first recorded message of {@code type} to its shard's current leader.
   */
  void resendToLeader(Class<? extends ShardMessage> type) {
    Envelope envelope =
        sentEnvelopes.stream()
            .filter(sent -> type.isInstance(sent.message()))
            .findFirst()
            .orElseThrow();
    sendMessage(
        getLeader(envelope.fromShard()), getLeader(envelope.toShard()), Channel.COMMIT, envelope);
  }

  long countMessages(int fromShard, int toShard, Class<? extends ShardMessage> type) {
    return sentEnvelopes.stream().filter(createFilter(fromShard, toShard, type)).count();
  }

  private static Predicate<Envelope> createFilter(
      int fromShard, int toShard, Class<? extends ShardMessage> type) {
    return envelope ->
        envelope.fromShard() == fromShard
            && envelope.toShard() == toShard
            && type.isInstance(envelope.message());
  }

  Gate holdSteps(int fromShard, int toShard, Class<? extends ReadMessage> type) {
    Gate gate = holdMessages(fromShard, toShard, ShardMessage.SnapshotStep.class);
    gate.filter = createStepFilter(fromShard, toShard, type);
    return gate;
  }

  static Predicate<Envelope> createStepFilter(
      int fromShard, int toShard, Class<? extends ReadMessage> type) {
    return envelope ->
        envelope.fromShard() == fromShard
            && envelope.toShard() == toShard
            && envelope.message() instanceof ShardMessage.SnapshotStep step
            && type.isInstance(step.message());
  }

  ScriptedLeader getLeaderNode(int shard) {
    return leaders[shard];
  }

  /** Elects a new leader, and returns the old one, which goes on believing that it leads. */
  ScriptedLeader replaceLeader(int shard, boolean keepsUncommittedEntries) {
    ScriptedLeader old = leaders[shard];
    old.stallReplication();
    startLeader(
        shard,
        old.term + 1,
        keepsUncommittedEntries ? old.log : old.log.subList(0, old.committedCount));
    leaderListeners.forEach(listener -> listener.accept(shard));
    return old;
  }

  long getCount(String counterName) {
    return counters.getCounter(counterName).getValue();
  }

  /** Lets timeouts pass, and checks that no access, prepare record or decision is left. */
  void assertNothingLeaked() {
    clock.runFor(3_000);
    for (int shard = 0; shard < leaders.length; shard++) {
      ShardHost host = leaders[shard].host;
      assertThat(host.getLeader(shard).isIdle()).as("shard %d is idle", shard).isTrue();
      assertThat(host.getStore(shard).getAllUnits(SystemContexts.PREPARES)).isEmpty();
      assertThat(host.getStore(shard).getAllUnits(SystemContexts.DECISIONS)).isEmpty();
    }
  }

  void sendMessage(Address sender, Address destination, Channel channel, Message message) {
    if (message instanceof Reply reply) {
      calls.get(getCallIndex(reply.id())).replies.add(reply);
      return;
    }
    byte[] encoded =
        lagNs > 0 && message instanceof Envelope sent
            ? new Envelope(
                    sent.fromShard(), sent.toShard(), sent.message(), new QueueDelays(lagNs, lagNs))
                .encode()
            : message.encode();
    Runnable delivery =
        () ->
            clock.schedule(
                LATENCY_NS,
                () ->
                    nodes
                        .get(destination)
                        .handlers
                        .get(channel)
                        .handleMessage(sender, new ByteReader(encoded)));
    if (message instanceof Envelope envelope) {
      sentEnvelopes.add(envelope);
      for (Gate gate : gates) {
        if (gate.filter.test(envelope)) {
          if (gate.delayNs > 0) {
            clock.schedule(gate.delayNs, delivery);
          } else {
            gate.deliveries.add(delivery);
          }
          return;
        }
      }
    }
    delivery.run();
  }

  @Override
  public Address getLeader(int shard) {
    return leaders[shard].address;
  }

  @Override
  public void suspectLeader(int shard) {}

  /**
   * Makes every later message report a queueing delay of {@code lagMs}, without delaying a message.
   */
  void setLagMs(int lagMs) {
    lagNs = lagMs * 1_000_000L;
  }

  @Override
  public void addLeaderListener(IntConsumer listener) {
    leaderListeners.add(listener);
  }

  @Override
  public RunResult runEvent(EventInput input, StateView view) {
    if (workerResult != null) {
      return input.isOnEventLoop() ? RunResult.Incomplete.NEEDS_WORKER : workerResult;
    }
    ScriptedRun run = new ScriptedRun(view, input.timeUs(), input.randomSeed());
    if (input.origin() == EventInput.Origin.SYSTEM) {
      // Scripted contexts cannot move.
      return new RunResult.Planned(run.buildFootprint(false), true, new byte[0]);
    } else if (input.isShort() && input.stepBudget() < findCall(input).stepCount) {
      return RunResult.Incomplete.NEEDS_WORKER;
    }
    try {
      String result = String.valueOf(findCall(input).script.apply(run));
      return new RunResult.Planned(
          run.buildFootprint(true), false, result.getBytes(StandardCharsets.UTF_8));
    } catch (ScriptedRun.Rejection _) {
      return new RunResult.Planned(run.buildFootprint(false), true, new byte[0]);
    } catch (CacheMissException _) {
      return RunResult.Incomplete.CACHE_MISS;
    }
  }

  @Override
  public ContextKey findDominator(EventInput input, StateView view) {
    return findCall(input).dominator;
  }

  @Override
  public <T> void submit(Supplier<T> task, Consumer<T> callback) {
    if (workerResult == null) {
      clock.schedule(workerDelayMs * 1_000_000L, () -> callback.accept(task.get()));
      return;
    }
    queuedRuns.add(() -> {
      T result = task.get();
      return () -> callback.accept(result);
    });
  }

  private Call findCall(EventInput input) {
    return calls.get(new ByteReader(input.payload()).readVarInt());
  }

  private void startLeader(int shard, long term, List<byte[]> log) {
    ScriptedLeader leader = new ScriptedLeader(this, shard, term, log);
    leader.host =
        new ShardHost(
            new Environment(clock, leader, this, random, counters),
            this,
            this,
            leaders.length,
            false,
            options);
    leader.stateMachine = leader.host.createStateMachine(shard);
    leaders[shard] = leader;
    nodes.put(leader.address, leader);
    log.forEach(entry -> leader.stateMachine.applyEntry(new ByteReader(entry)));
    leader.stateMachine.onLeadershipAcquired(leader, term);
  }
}
