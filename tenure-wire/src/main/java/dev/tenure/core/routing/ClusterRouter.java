package dev.tenure.core.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Generations;
import dev.tenure.core.map.Member;
import dev.tenure.core.routing.RoutingMessage.LeaderQuery;
import dev.tenure.core.routing.RoutingMessage.LeaderReply;
import dev.tenure.core.routing.RoutingMessage.MapQuery;
import dev.tenure.core.routing.RoutingMessage.MapReply;
import dev.tenure.core.unit.ShardLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ShardRouter} of nodes and clients. Event loop only.
 *
 * <p>It asks about no leader until one is suspected. A suspicion starts a <em>search</em>, which
 * queries the shard's replicas repeatedly until one answers that it leads. A node says so only of
 * itself, and only once it admits events, so a leader that the router reports is ready for them.
 * Answers carry the version of the sender's map, which is how the router notices moved replicas.
 */
public final class ClusterRouter implements ShardRouter {
  /** A new leader answers the queries that it has denied, so no failover waits for this. */
  private static final long QUERY_INTERVAL_NS = MILLISECONDS.toNanos(200);

  /** A live replica that owes so many answers is slow, and more queries would only queue. */
  private static final int MAX_UNANSWERED_QUERIES = 2;

  /** Such a replica gets one query in so many intervals, in case the others were lost. */
  private static final int SLOW_QUERY_PERIOD = 5;

  private static final long MAP_QUERY_INTERVAL_NS = MILLISECONDS.toNanos(100);
  private static final long MAP_REFRESH_INTERVAL_NS = SECONDS.toNanos(5);

  /** The least time between the last query of one search and the first query of the next. */
  private static final long MIN_SEARCH_GAP_NS = MILLISECONDS.toNanos(10);

  /** A search that lasts longer than this is not explained by an ordinary election. */
  private static final long LONG_SEARCH_NS = SECONDS.toNanos(1);

  private static final long MISSING_LEADER_NS = MILLISECONDS.toNanos(750);

  /** For how long the query to a live leader may be waiting in its queue. */
  private static final long SLOW_LEADER_NS = SECONDS.toNanos(3);

  /** Outlasts two retransmission timeouts, so that a client's own packet loss blames no node. */
  private static final long UNREACHABLE_TIMEOUT_NS = MILLISECONDS.toNanos(1_600);

  /** A search ends this long after the last suspicion, when every request has timed out. */
  private static final long SEARCH_TIMEOUT_NS = SECONDS.toNanos(10);

  /** The presumed leader of one shard, and the search for it. */
  private static final class Route {
    final int shard;
    final MajorityLossDetector majorityLoss = new MajorityLossDetector();

    /** The replicas that have answered during the current search. */
    final Set<Address> respondents = new TreeSet<>();

    /** By replica, the query intervals of the current search since its last answer. */
    final Map<Address, Integer> unansweredCounts = new HashMap<>();

    Address leader;
    long term;
    long searchStartNs;
    long lastSuspicionNs;
    long lastQueryNs;
    long previousQueryNs;

    /** Not null exactly during a search. */
    Scheduler.@Nullable Cancellable nextQuery;

    Route(int shard, Assignment assignment, long nowNs) {
      this.shard = shard;
      this.leader = assignment.getPreferredLeader();
      this.term = Generations.getFirstTerm(assignment.generation());
      this.lastQueryNs = nowNs - MIN_SEARCH_GAP_NS;
      this.previousQueryNs = lastQueryNs;
    }
  }

  private final Scheduler scheduler;
  private final Network network;
  private final RandomGenerator random;
  private final List<Route> routes = new ArrayList<>();
  private final List<IntConsumer> leaderListeners = new ArrayList<>();
  private final List<Runnable> readyCallbacks = new ArrayList<>();
  private final List<Consumer<ClusterMap>> mapListeners = new ArrayList<>();
  private final HandshakeFailures handshakeFailures;
  private Consumer<Address> suspicionListener = unused -> {};
  private @Nullable BiConsumer<Address, Address> relayProber;
  private Runnable refreshListener = () -> {};
  private @Nullable ClusterMap map;
  private long lastMapQueryNs;
  private long highestAnnouncedVersion;

  ClusterRouter(Scheduler scheduler, Network network, RandomGenerator random) {
    this.scheduler = scheduler;
    this.network = network;
    this.random = random;
    this.handshakeFailures = new HandshakeFailures(scheduler);
    this.lastMapQueryNs = scheduler.getNowNs() - MAP_QUERY_INTERVAL_NS;
  }

  /**
   * Returns a client's router, which handles {@link Channel#ROUTING} and asks {@code seeds} in turn
   * until one sends the map. Call it on the event loop.
   */
  public static ClusterRouter connectToSeeds(
      Scheduler scheduler, Network network, RandomGenerator random, List<Address> seeds) {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("seeds must have at least one address");
    }
    ClusterRouter router = new ClusterRouter(scheduler, network, random);
    network.registerHandler(
        Channel.ROUTING,
        (sender, reader) -> router.handleReply(sender, RoutingMessage.readFrom(reader)));
    router.refreshMap(List.copyOf(seeds), random.nextInt(seeds.size()));
    return router;
  }

  /** Returns whether the map has arrived. Until then, no shard can be looked up or suspected. */
  public boolean isReady() {
    return map != null;
  }

  /** Runs {@code callback} when the map arrives, or now if it has. */
  public void runWhenReady(Runnable callback) {
    if (isReady()) {
      callback.run();
    } else {
      readyCallbacks.add(callback);
    }
  }

  /** Calls {@code listener} with each later map, before the router acts on it. */
  public void addMapListener(Consumer<ClusterMap> listener) {
    mapListeners.add(listener);
  }

  @Override
  public void addLayoutListener(Consumer<ShardLayout> listener) {
    listener.accept(getMap().shardLayout());
    addMapListener(newMap -> listener.accept(newMap.shardLayout()));
  }

  @Override
  public void addActiveVersionListener(IntConsumer listener) {
    listener.accept(getMap().activeVersion());
    addMapListener(newMap -> listener.accept(newMap.activeVersion()));
  }

  /** Sets the listener that receives each replica that has not answered a query of a search. */
  public void setSuspicionListener(Consumer<Address> listener) {
    suspicionListener = listener;
  }

  /** Sets the function that probes a silent replica, its first argument, through another node. */
  void setRelayProber(BiConsumer<Address, Address> prober) {
    relayProber = prober;
  }

  /** Records that {@code node} has other credentials, or belongs to another cluster. */
  public void recordHandshakeFailure(Address node, String reason) {
    handshakeFailures.recordFailure(node, reason);
  }

  /** Returns why one of {@code nodes} has recently failed a handshake, or null if none has. */
  public @Nullable String describeHandshakeFailure(List<Address> nodes) {
    return handshakeFailures.describeFailure(nodes);
  }

  @Override
  public @Nullable String describeHandshakeFailure(int shard) {
    return describeHandshakeFailure(getHosts(shard));
  }

  /** Returns the newest map that this router has seen. */
  public ClusterMap getMap() {
    if (map == null) {
      throw new IllegalStateException("the cluster map has not arrived yet");
    }
    return map;
  }

  /** {@inheritDoc} {@code shard} may be {@link ClusterMap#METADATA_SHARD}. */
  @Override
  public Address getLeader(int shard) {
    return getRoute(shard).leader;
  }

  @Override
  public long getTerm(int shard) {
    return getRoute(shard).term;
  }

  @Override
  public void setRefreshListener(Runnable listener) {
    refreshListener = listener;
  }

  @Override
  public List<Address> getHosts(int shard) {
    return getAssignment(shard).getHosts();
  }

  @Override
  public void suspectLeader(int shard) {
    Route route = getRoute(shard);
    long nowNs = scheduler.getNowNs();
    route.lastSuspicionNs = nowNs;
    if (route.nextQuery == null) {
      route.searchStartNs = nowNs;
      route.majorityLoss.clearEvidence();
      route.respondents.clear();
      route.unansweredCounts.clear();
      scheduleQuery(route, Math.max(0, route.lastQueryNs + MIN_SEARCH_GAP_NS - nowNs));
    }
  }

  @Override
  public void refreshGeneration(int shard) {
    Route route = getRoute(shard);
    if (route.nextQuery == null) {
      network.send(
          route.leader,
          Channel.ROUTING,
          new RoutingMessage.GenerationQuery(shard, Generations.getGeneration(route.term)));
    }
  }

  @Override
  public void refreshTerm(int shard) {
    Route route = getRoute(shard);
    if (route.term == Generations.getFirstTerm(Generations.getGeneration(route.term))) {
      network.send(
          route.leader,
          Channel.ROUTING,
          new LeaderQuery(getMap().clusterId(), shard, scheduler.getNowNs()));
    } else {
      refreshGeneration(shard);
    }
  }

  @Override
  public boolean hasSearchedSince(int shard, long sinceNs) {
    return getRoute(shard).previousQueryNs - sinceNs >= 0;
  }

  @Override
  public boolean isLeaderAnswering(int shard) {
    return !isLeaderMissing(shard) && !isMajorityLost(shard, getRoute(shard).searchStartNs);
  }

  @Override
  public boolean isLeaderMissing(int shard) {
    Route route = getRoute(shard);
    if (route.nextQuery == null) {
      return false;
    }
    boolean isSlow =
        !route.respondents.contains(route.leader) && !network.isSuspected(route.leader);
    return scheduler.getNowNs() - route.searchStartNs
        > (isSlow ? SLOW_LEADER_NS : MISSING_LEADER_NS);
  }

  @Override
  public boolean isMajorityLost(int shard, long sinceNs) {
    Route route = getRoute(shard);
    if (route.nextQuery != null && route.majorityLoss.isConfirmedSince(sinceNs)) {
      return true;
    }
    if (!isSearchLong(route)) {
      return false;
    }
    List<Address> hosts = getHosts(shard);
    return 2 * handshakeFailures.countFailedNodes(hosts, sinceNs) > hosts.size();
  }

  @Override
  public boolean isMajorityLossReported(int shard) {
    Route route = getRoute(shard);
    return route.nextQuery != null && route.majorityLoss.isReported();
  }

  /** {@inheritDoc} It is never called for the metadata group. */
  @Override
  public void addLeaderListener(IntConsumer listener) {
    leaderListeners.add(listener);
  }

  void handleReply(Address sender, RoutingMessage message) {
    handshakeFailures.recordSuccess(sender);
    if (message instanceof MapReply reply) {
      updateMap(reply.map());
    } else if (message instanceof LeaderReply reply && map != null) {
      handleLeaderReply(sender, reply);
    }
  }

  void updateMap(ClusterMap newMap) {
    if (!newMap.isSuccessorOf(map)) {
      return;
    }
    map = newMap;
    mapListeners.forEach(listener -> listener.accept(newMap));
    if (routes.isEmpty()) {
      addRoutesThrough(newMap.getShardCount() - 1);
      readyCallbacks.forEach(Runnable::run);
      readyCallbacks.clear();
      return;
    }
    for (Route route : routes) {
      Assignment assignment = getAssignment(route.shard);
      long minTerm = Generations.getFirstTerm(assignment.generation());
      if (!assignment.isHostedBy(route.leader) || route.term < minTerm) {
        setLeader(route, assignment.getPreferredLeader(), Math.max(route.term, minTerm));
      }
      if (route.nextQuery != null) {
        queryReplicas(route);
      }
    }
  }

  private void addRoutesThrough(int lastShard) {
    int capacity = getMap().shardLayout().getCapacity();
    if (lastShard >= capacity) {
      throw new IndexOutOfBoundsException(
          "expected a shard below " + capacity + ", got " + lastShard);
    }
    for (int shard = routes.size() - 1; shard <= lastShard; shard++) {
      routes.add(new Route(shard, getAssignment(shard), scheduler.getNowNs()));
    }
  }

  /**
   * A shard that was added after this router's map is sought at the metadata group, whose answers
   * announce the newer map.
   */
  private Assignment getAssignment(int shard) {
    return getMap().hasShard(shard)
        ? getMap().getAssignment(shard)
        : getMap().getAssignment(ClusterMap.METADATA_SHARD).withGeneration(0);
  }

  private Route getRoute(int shard) {
    if (shard + 1 >= routes.size()) {
      addRoutesThrough(shard);
    }
    return routes.get(shard + 1);
  }

  private void handleLeaderReply(Address sender, LeaderReply reply) {
    if (reply.mapVersion() > getMap().version()
        && (reply.mapVersion() > highestAnnouncedVersion || isMapQueryDue())) {
      highestAnnouncedVersion = Math.max(highestAnnouncedVersion, reply.mapVersion());
      queryMap(sender);
    }
    if (!getMap().hasShard(reply.shard())) {
      return;
    }
    Route route = getRoute(reply.shard());
    route.respondents.add(sender);
    route.unansweredCounts.remove(sender);
    route.majorityLoss.recordReply(reply.isWaitingForMajority());
    // A lower term is normally a deposed leader's. But old or damaged disks can lose terms, so it
    // is accepted once a long search has found nothing better. A lower generation never is.
    if (reply.term() == LeaderReply.NOT_LEADING
        || Generations.getGeneration(reply.term()) < Generations.getGeneration(route.term)
        || (reply.term() < route.term && !isSearchLong(route))) {
      return;
    }
    if (route.nextQuery != null) {
      route.nextQuery.cancel();
      route.nextQuery = null;
    }
    if (reply.term() != route.term || !sender.equals(route.leader)) {
      setLeader(route, sender, reply.term());
    }
  }

  private void setLeader(Route route, Address leader, long term) {
    route.leader = leader;
    route.term = term;
    if (route.shard != ClusterMap.METADATA_SHARD) {
      leaderListeners.forEach(listener -> listener.accept(route.shard));
    }
  }

  private void scheduleQuery(Route route, long delayNs) {
    route.nextQuery = scheduler.schedule(delayNs, () -> continueSearch(route, delayNs));
  }

  private void continueSearch(Route route, long intervalNs) {
    if (scheduler.getNowNs() - route.lastSuspicionNs > SEARCH_TIMEOUT_NS) {
      route.nextQuery = null;
      return;
    }
    route.majorityLoss.endQueryInterval(route.lastQueryNs, intervalNs);
    queryReplicas(route);
    reportSilentReplicas(route);
    if (isSearchLong(route) && isMapQueryDue()) {
      // Every replica that this map names may have left the cluster.
      queryMap(pickMember());
    }
    scheduleQuery(route, QUERY_INTERVAL_NS);
  }

  /** The silent replica of a long search may be a leader that only this process cannot reach. */
  private void reportSilentReplicas(Route route) {
    long durationNs = scheduler.getNowNs() - route.searchStartNs;
    for (Address host : getHosts(route.shard)) {
      if (route.respondents.contains(host) || !network.isSuspected(host)) {
        continue;
      }
      suspicionListener.accept(host);
      if (durationNs > UNREACHABLE_TIMEOUT_NS) {
        RoutingMessage complaint = new RoutingMessage.UnreachableNode(host);
        route.respondents.forEach(node -> network.send(node, Channel.ROUTING, complaint));
        probeThroughRelays(host, route);
      }
    }
  }

  /** The only node that reaches {@code host} may have no replica of the shard. */
  private void probeThroughRelays(Address host, Route route) {
    BiConsumer<Address, Address> prober = relayProber;
    // A relay must not bypass a node's rejection of this client's credentials.
    if (prober != null && describeHandshakeFailure(List.of(host)) == null) {
      route.respondents.forEach(relay -> prober.accept(host, relay));
      prober.accept(host, pickMember());
    }
  }

  private boolean isSearchLong(Route route) {
    return route.nextQuery != null && scheduler.getNowNs() - route.searchStartNs > LONG_SEARCH_NS;
  }

  private void queryReplicas(Route route) {
    route.previousQueryNs = route.lastQueryNs;
    route.lastQueryNs = scheduler.getNowNs();
    LeaderQuery query = new LeaderQuery(getMap().clusterId(), route.shard, route.lastQueryNs);
    for (Address host : getHosts(route.shard)) {
      int count = route.unansweredCounts.merge(host, 1, Integer::sum);
      if (count <= MAX_UNANSWERED_QUERIES
          || count % SLOW_QUERY_PERIOD == 0
          || network.isSuspected(host)) {
        network.send(host, Channel.ROUTING, query);
      }
    }
  }

  /**
   * Keeps a client's map recent, so that it still knows a member after those it started with leave.
   */
  private void refreshMap(List<Address> seeds, int seedIndex) {
    queryMap(map == null ? seeds.get(seedIndex) : pickMember());
    refreshListener.run();
    scheduler.schedule(
        map == null ? MAP_QUERY_INTERVAL_NS : MAP_REFRESH_INTERVAL_NS,
        () -> refreshMap(seeds, (seedIndex + 1) % seeds.size()));
  }

  private Address pickMember() {
    List<Member> members = getMap().members();
    return members.get(random.nextInt(members.size())).address();
  }

  private boolean isMapQueryDue() {
    return scheduler.getNowNs() - lastMapQueryNs >= MAP_QUERY_INTERVAL_NS;
  }

  private void queryMap(Address node) {
    lastMapQueryNs = scheduler.getNowNs();
    network.send(node, Channel.ROUTING, new MapQuery(map == null ? 0 : map.version()));
  }
}
