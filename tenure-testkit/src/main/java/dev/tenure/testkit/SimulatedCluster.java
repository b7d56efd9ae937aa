package dev.tenure.testkit;

import dev.tenure.Ref;
import dev.tenure.client.Message;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.LogLine;
import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.Node;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.core.replication.GroupStatus;
import dev.tenure.core.replication.ReplicationOptions;
import dev.tenure.core.request.Caller;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.history.Violation;
import dev.tenure.testkit.simulation.SimulatedNetwork;
import dev.tenure.testkit.simulation.SimulatedProcess;
import dev.tenure.testkit.simulation.Simulation;
import dev.tenure.testkit.state.OwnershipChecker;
import dev.tenure.testkit.state.ShardImage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real nodes and clients on simulated time, network and disks, in the calling thread.
 *
 * <p>Time passes only inside a blocking client call and the {@code run}, {@code await} and {@code
 * advance} methods here. Equal seeds and equal calls give identical executions. An exception that
 * would stop a real node propagates to the caller. There is nothing to close.
 */
public final class SimulatedCluster {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration TIMER_GRACE = Duration.ofSeconds(2);
  private static final Duration LAZY_WRITE_GRACE = Duration.ofMillis(200);
  private static final int MAX_SEED_NODE_COUNT = 3;
  private static final int PORT = 7000;
  private static final int MAX_LOG_LINE_COUNT = 10_000;

  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final Supplier<EventRunner> runnerFactory;
  private final NodeConfig.Builder nodeConfig;
  private final List<Address> seeds;
  private final int loopCount;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final Counters clientCounters = new Counters();
  private final Deque<LogLine> logLines = new ArrayDeque<>();
  private Consumer<LogLine> logListener = _ -> {};
  private Duration clockOffset = Duration.ZERO;
  private @Nullable ClusterMap newestMap;

  /**
   * The settings of a cluster. The defaults are seed 1 and three nodes with one loop each and the
   * server's defaults.
   */
  public static final class Builder {
    private final Supplier<EventRunner> runnerFactory;
    private long seed = 1;
    private int nodeCount = 3;
    private int loopCount = 1;
    private Consumer<NodeConfig.Builder> configuration = _ -> {};

    private Builder(Supplier<EventRunner> runnerFactory) {
      this.runnerFactory = runnerFactory;
    }

    public Builder setSeed(long seed) {
      this.seed = seed;
      return this;
    }

    public Builder setNodeCount(int nodeCount) {
      if (nodeCount < 1) {
        throw new IllegalArgumentException("nodeCount must be at least 1, got " + nodeCount);
      }
      this.nodeCount = nodeCount;
      return this;
    }

    /** Sets the number of event loops of each node. */
    public Builder setLoopCount(int loopCount) {
      if (loopCount < 1 || loopCount > Address.MAX_LOOP_COUNT) {
        throw new IllegalArgumentException(
            "loopCount must be from 1 to " + Address.MAX_LOOP_COUNT + ", got " + loopCount);
      }
      this.loopCount = loopCount;
      return this;
    }

    /** Changes the settings of every node, such as the shard count and the placement. */
    public Builder configureNodes(Consumer<NodeConfig.Builder> change) {
      configuration = configuration.andThen(change);
      return this;
    }

    /** Starts the nodes and one client, and runs until every shard serves. */
    public SimulatedCluster start() {
      SimulatedCluster cluster = new SimulatedCluster(this);
      for (int index = 0; index < nodeCount; index++) {
        cluster.addNode();
      }
      cluster.nodeConfig.setInitialNodeCount(0).setShardCount(0);
      Node founder = cluster.nodes.getFirst().getNode();
      cluster.runUntil(
          () -> founder.tryFoundCluster().clusterId() != ClusterMap.NO_CLUSTER,
          "the cluster is founded");

      cluster.runUntil(
          () -> cluster.getLoops().stream().allMatch(loop -> loop.getNode().isReady()),
          "every node is ready");
      cluster.runUntilSettled();
      cluster.addClient();
      return cluster;
    }
  }

  private SimulatedCluster(Builder builder) {
    simulation = new Simulation(builder.seed);
    network = new SimulatedNetwork(simulation);
    runnerFactory = builder.runnerFactory;
    seeds =
        IntStream.range(0, Math.min(builder.nodeCount, MAX_SEED_NODE_COUNT))
            .mapToObj(SimulatedCluster::getNodeAddress)
            .toList();
    nodeConfig =
        NodeConfig.builder(seeds)
            .setSeedsManaged(true)
            .setInitialNodeCount(builder.nodeCount)
            .setReplicationOptions(ReplicationOptions.SMALL);
    builder.configuration.accept(nodeConfig);
    loopCount = builder.loopCount;
  }

  /** Starts the settings of a cluster that runs {@code application}, which clusters may share. */
  public static Builder builder(ApplicationCode application) {
    return new Builder(() -> new ApplicationRunner(application));
  }

  /**
   * Starts the settings of a cluster in which each node process gets a runner from {@code
   * runnerFactory}.
   */
  public static Builder builder(Supplier<EventRunner> runnerFactory) {
    return new Builder(runnerFactory);
  }

  /** Returns the typed interface of the first client. Its blocking calls run the simulation. */
  public TenureClient getClient() {
    return new TenureClient(clients.getFirst());
  }

  public List<SimulatedClient> getClients() {
    return Collections.unmodifiableList(clients);
  }

  public List<SimulatedNode> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  /** Returns the loops of all nodes. */
  public List<SimulatedLoop> getLoops() {
    List<SimulatedLoop> loops = new ArrayList<>();
    nodes.forEach(node -> loops.addAll(node.getLoops()));
    return loops;
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public int getShardCount() {
    return getShardLayout().shardCount();
  }

  public ShardLayout getShardLayout() {
    return getMap().shardLayout();
  }

  /** Returns the newest map that a node is known to have had. */
  ClusterMap getMap() {
    for (SimulatedNode node : nodes) {
      ClusterMap map = node.getNode().getMap();
      if (map != null && map.isSuccessorOf(newestMap)) {
        newestMap = map;
      }
    }
    return Objects.requireNonNull(newestMap);
  }

  /**
   * Connects another client process. Pass it to {@link TenureClient}'s constructor for typed calls.
   */
  public SimulatedClient addClient() {
    return addClient(Caller.SHARED);
  }

  /** Connects a client that holds the token of {@code caller}, whether or not that is valid. */
  public SimulatedClient addClient(Caller caller) {
    Address address = new Address(caller.createAddress("client" + clients.size()).host(), PORT);
    clients.add(new SimulatedClient(this, address, seeds, clientCounters));
    return clients.getLast();
  }

  /** Creates a named token with {@code roles}, and returns a client that holds it. */
  public TenureClient connectWithToken(String name, String... roles) {
    Caller caller =
        Caller.createNamed(name, clients.size(), List.of(roles), /* isReadOnly= */ false);
    SimulatedClient client = addClient(caller);
    await(client.getTokenRegistry().editCallers(List.of(caller), List.of()));
    return new TenureClient(client);
  }

  /** Starts a node with an empty disk, which joins the cluster as time passes. */
  public SimulatedNode addNode() {
    nodes.add(new SimulatedNode(this, getNodeAddress(nodes.size()), nodeConfig.build(), loopCount));
    return nodes.getLast();
  }

  /** Returns the running node that leads {@code shard} in the highest term, if there is one. */
  public Optional<SimulatedNode> findLeader(int shard) {
    return findLeaderLoop(shard)
        .flatMap(loop -> nodes.stream().filter(node -> node.getLoops().contains(loop)).findAny());
  }

  /** Like {@link #findLeader}, but returns the loop. */
  public Optional<SimulatedLoop> findLeaderLoop(int shard) {
    SimulatedLoop leader = null;
    long leaderTerm = -1;
    for (SimulatedLoop loop : getLoops()) {
      GroupStatus status = loop.getReplicaStatus(shard);
      if (status != null && status.isLeader() && status.term() > leaderTerm) {
        leader = loop;
        leaderTerm = status.term();
      }
    }
    return Optional.ofNullable(leader);
  }

  /** Runs until {@code shard} has a leader, and returns it. */
  public SimulatedNode awaitLeader(int shard) {
    runUntil(() -> findLeader(shard).isPresent(), "shard " + shard + " has a leader");
    return findLeader(shard).orElseThrow();
  }

  /** Runs until the home shard of {@code context} has a leader, and returns it. */
  public SimulatedNode awaitLeader(Ref<?> context) {
    return awaitLeader(findHomeShard(context));
  }

  /** Returns the shard on which {@code context} lives, or its hash shard if it does not exist. */
  public int findHomeShard(Ref<?> context) {
    ContextKey key = StoredNames.getContextKey(context);
    int hashShard = getShardLayout().getHashShard(key);
    return Header.findHomeShard(
        hashShard, awaitLeaderStore(hashShard).getValue(key, UnitKeys.HEADER));
  }

  public void healPartitions() {
    network.healPartitions();
  }

  /** Returns the wall-clock time of the nodes that have no clock skew. */
  public Instant getTime() {
    return SimulatedProcess.START_TIME.plusNanos(simulation.getNowNs()).plus(clockOffset);
  }

  /**
   * Moves every wall clock forward by {@code duration} at once, however long it is. Then runs for
   * two more seconds, in which a healthy cluster fires the timers that have become due.
   */
  public void advanceClock(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("duration must not be negative, got " + duration);
    }
    clockOffset = clockOffset.plus(duration);
    nodes.forEach(SimulatedNode::updateWallClock);
    runFor(TIMER_GRACE);
  }

  public void runFor(Duration duration) {
    simulation.runFor(duration);
  }

  /**
   * Runs until {@code condition} holds. After 30 simulated seconds, fails with {@code description}.
   */
  public void runUntil(BooleanSupplier condition, String description) {
    if (!simulation.runUntil(condition, WAIT_TIMEOUT)) {
      throw new Violation(
          "progress", "expected within " + WAIT_TIMEOUT.toSeconds() + " s: " + description);
    }
  }

  /** Runs until {@code future}, which came from one of this cluster's clients, is complete. */
  public <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone, "the request has an outcome");
    return future.join();
  }

  /**
   * Like {@link #await}, but looks up an unknown outcome, so the result is committed, rejected or
   * refused. Fails if the outcome is still unknown after 30 more simulated seconds.
   */
  public <R> Outcome<R> awaitOutcome(CompletableFuture<Outcome<R>> request) {
    Outcome<R> outcome = await(request);
    long deadlineNs = simulation.getNowNs() + WAIT_TIMEOUT.toNanos();
    while (outcome instanceof Outcome.Unknown<R> unknown) {
      if (simulation.getNowNs() >= deadlineNs) {
        throw new Violation(
            "progress", "not resolved after " + WAIT_TIMEOUT.toSeconds() + " s: " + unknown);
      }
      outcome = await(getClient().lookUpOutcome(unknown));
    }
    return outcome;
  }

  /**
   * Runs until every shard has a leader and current replicas, and no request, access, prepare,
   * decision or due follow-up event is left. After 30 simulated seconds, fails naming what remains.
   */
  public void runUntilSettled() {
    long deadlineNs = simulation.getNowNs() + WAIT_TIMEOUT.toNanos();
    for (String work = Quiescence.findPendingWork(this);
        work != null;
        work = Quiescence.findPendingWork(this)) {
      if (simulation.getNowNs() >= deadlineNs) {
        throw new Violation(
            "progress", "not settled after " + WAIT_TIMEOUT.toSeconds() + " s: " + work);
      }
      runFor(POLL_INTERVAL);
    }
  }

  /**
   * Runs until the cluster has settled, then checks replicas, directory, edges, levels and
   * dominators.
   */
  public void checkInvariants() {
    runUntilSettled();
    // A leader's store is ahead of its log by the writes that nobody waits for.
    long entryCount;
    do {
      entryCount = Quiescence.countLogEntries(this);
      runFor(LAZY_WRITE_GRACE);
      runUntilSettled();
    } while (Quiescence.countLogEntries(this) != entryCount);
    getLoops().forEach(SimulatedLoop::checkVoters);
    List<ShardImage> shards = new ArrayList<>();
    for (int shard = 0; shard < getShardCount(); shard++) {
      Map<Address, ShardImage> replicas = new TreeMap<>();
      for (SimulatedLoop voter : Quiescence.getRunningVoters(this, shard)) {
        replicas.put(
            voter.getAddress(),
            ShardImage.copyOf(Objects.requireNonNull(voter.getShardHost().getStore(shard))));
      }
      shards.add(ShardImage.requireEqualReplicas(shard, replicas));
    }
    OwnershipChecker.checkShards(shards, getShardLayout());
  }

  /** Runs until the cluster has settled, and returns the follow-up events that were rejected. */
  public List<DeadLetter> listDeadLetters() {
    runUntilSettled();
    return IntStream.range(0, getShardCount())
        .mapToObj(this::awaitLeaderStore)
        .flatMap(store -> store.getAllUnits(SystemContexts.DEAD_LETTERS).stream())
        .map(DeadLetter::decode)
        .toList();
  }

  /**
   * Runs until the cluster has settled, and returns the messages that {@code topic} holds: all that
   * were published, until subscribers acknowledge them. Those of one key are in order.
   */
  public <T> List<Message<T>> listMessages(String topic, Class<T> valueClass) {
    Class<?> caller =
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE).getCallerClass();
    runUntilSettled();
    return PublishedMessages.listMessages(
            topic, getShardLayout().hashShardCount(), this::awaitLeaderStore)
        .stream()
        .map(Message.createDecoder(valueClass, caller))
        .toList();
  }

  /** Returns the sum of each counter over all nodes and clients, crashed processes included. */
  public Map<String, Long> getCounters() {
    Map<String, Long> sums = new TreeMap<>(clientCounters.getValues());
    for (SimulatedNode node : nodes) {
      node.getCounters().getValues().forEach((name, value) -> sums.merge(name, value, Long::sum));
    }
    return sums;
  }

  /**
   * Returns the latest 10,000 lines of all nodes about events: those that the application has
   * logged, at every level, undeclared exceptions and slow events.
   */
  public List<LogLine> getLogLines() {
    return List.copyOf(logLines);
  }

  /** Passes each later line of {@link #getLogLines} to {@code listener}, in place of any other. */
  public void setLogListener(Consumer<LogLine> listener) {
    logListener = listener;
  }

  void addLogLine(LogLine line) {
    if (logLines.size() == MAX_LOG_LINE_COUNT) {
      logLines.removeFirst();
    }
    logLines.add(line);
    logListener.accept(line);
  }

  Duration getClockOffset() {
    return clockOffset;
  }

  EventRunner createRunner() {
    return runnerFactory.get();
  }

  private UnitStore awaitLeaderStore(int shard) {
    awaitLeader(shard);
    return Objects.requireNonNull(
        findLeaderLoop(shard).orElseThrow().getShardHost().getStore(shard));
  }

  private static Address getNodeAddress(int index) {
    return new Address("node" + index, PORT);
  }
}
