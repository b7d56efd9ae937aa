package dev.tenure.core.routing;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.map.Generations;
import dev.tenure.core.request.Caller;
import dev.tenure.core.routing.RoutingMessage.LeaderQuery;
import dev.tenure.core.routing.RoutingMessage.LeaderReply;
import dev.tenure.core.routing.RoutingMessage.MapQuery;
import dev.tenure.core.routing.RoutingMessage.MapReply;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * A node's end of the routing channel: it answers queries, and owns the node's own router.
 *
 * <p>It remembers the queries that it recently denied, and answers them again when it becomes the
 * leader. A search therefore ends one message delay after an election, not at its next query.
 */
public final class RoutingService {
  private static final int MAX_DENIED_QUERIES = 4096;
  private static final long DENIED_QUERY_TTL_NS = TimeUnit.SECONDS.toNanos(1);

  private record DeniedQuery(Address sender, int shard) {}

  private final Scheduler scheduler;
  private final Network network;
  private final Counters counters;
  private final ClusterRouter router;
  private final Map<Integer, Long> leaderTerms = new HashMap<>();
  private final SequencedMap<DeniedQuery, Long> denialTimesNs = new LinkedHashMap<>();
  private IntConsumer leaderSearchListener = unused -> {};
  private Consumer<Address> unreachableNodeListener = unused2 -> {};
  private IntPredicate majorityWaitPredicate = unused3 -> false;

  /** Registers the handler of {@link Channel#ROUTING}, which is silent until there is a map. */
  public RoutingService(Environment environment) {
    this(
        environment.scheduler(),
        environment.network(),
        environment.random(),
        environment.counters());
  }

  public RoutingService(
      Scheduler scheduler, Network network, RandomGenerator random, Counters counters) {
    this.scheduler = scheduler;
    this.network = network;
    this.counters = counters;
    router = new ClusterRouter(scheduler, network, random);
    network.registerHandler(Channel.ROUTING, this::handleMessage);
  }

  public ClusterRouter getRouter() {
    return router;
  }

  /** Sets the listener for queries about a shard that this node does not lead. */
  public void setLeaderSearchListener(IntConsumer listener) {
    leaderSearchListener = listener;
  }

  /** Sets the source of {@link LeaderReply#isWaitingForMajority}, whose argument is a shard. */
  public void setMajorityWaitPredicate(IntPredicate predicate) {
    majorityWaitPredicate = predicate;
  }

  /** Sets the listener for the nodes that a client reports it cannot reach. */
  public void setUnreachableNodeListener(Consumer<Address> listener) {
    unreachableNodeListener = listener;
  }

  public void updateMap(ClusterMap map) {
    router.updateMap(map);
  }

  /** Announces that this node now admits the events of {@code shard}. */
  public void onLeadershipAcquired(int shard, long term) {
    leaderTerms.put(shard, term);
    long nowNs = scheduler.getNowNs();
    denialTimesNs.values().removeIf(timeNs -> nowNs - timeNs > DENIED_QUERY_TTL_NS);
    for (DeniedQuery query : denialTimesNs.keySet()) {
      if (query.shard() == shard) {
        sendLeaderReply(query.sender(), shard, LeaderReply.NO_QUERY);
      }
    }
    sendLeaderReply(network.getLocalAddress(), shard, LeaderReply.NO_QUERY);
  }

  public void onLeadershipLost(int shard) {
    leaderTerms.remove(shard);
  }

  private void handleMessage(Address sender, ByteReader reader) {
    RoutingMessage message = RoutingMessage.readFrom(reader);
    if (!router.isReady()) {
      return;
    }
    ClusterMap map = router.getMap();
    switch (message) {
      case MapQuery query -> {
        if (map.version() > query.knownVersion()) {
          network.send(sender, Channel.ROUTING, new MapReply(convertMapFor(sender, map)));
        }
      }
      case LeaderQuery query -> {
        if (query.clusterId() == map.clusterId()) {
          handleLeaderQuery(sender, query.shard(), query.sentNs());
        }
      }
      case RoutingMessage.GenerationQuery(int shard, long knownGeneration) -> {
        long term = leaderTerms.getOrDefault(shard, LeaderReply.NOT_LEADING);
        if (Generations.getGeneration(term) > knownGeneration) {
          sendLeaderReply(sender, shard, LeaderReply.NO_QUERY);
        }
      }
      case RoutingMessage.UnreachableNode(Address node) -> {
        // Nodes monitor their links from both ends, which also shows whose fault a silence is.
        if (map.findMember(sender) == null) {
          unreachableNodeListener.accept(node);
        }
      }
      default -> {
        // A reply. Clients share this channel, and must not be able to redirect a node's traffic.
        if (map.findMember(sender) != null) {
          router.handleReply(sender, message);
        }
      }
    }
  }

  /** A client may be older than the active version. A node or an administrator is not. */
  private static ClusterMap convertMapFor(Address receiver, ClusterMap map) {
    boolean isClient = receiver.port() == 0 && !Caller.ofClient(receiver).equals(Caller.ADMIN);
    return isClient ? map.withActiveVersion(ClusterVersion.OLDEST) : map;
  }

  private void handleLeaderQuery(Address sender, int shard, long sentNs) {
    if (!leaderTerms.containsKey(shard)) {
      leaderSearchListener.accept(shard);
      denialTimesNs.putLast(new DeniedQuery(sender, shard), scheduler.getNowNs());
      if (denialTimesNs.size() > MAX_DENIED_QUERIES) {
        denialTimesNs.pollFirstEntry();
      }
    }
    sendLeaderReply(sender, shard, sentNs);
  }

  private void sendLeaderReply(Address destination, int shard, long querySentNs) {
    long term = leaderTerms.getOrDefault(shard, LeaderReply.NOT_LEADING);
    boolean isWaitingForMajority = majorityWaitPredicate.test(shard);
    if (isWaitingForMajority) {
      counters.increment("routing.no_majority_replies");
    }
    network.send(
        destination,
        Channel.ROUTING,
        new LeaderReply(shard, term, router.getMap().version(), isWaitingForMajority, querySentNs));
  }
}
