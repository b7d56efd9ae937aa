package dev.tenure.core.placement;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Network;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Generations;
import dev.tenure.core.map.Member;
import dev.tenure.core.placement.ClusterMessage.Admit;
import dev.tenure.core.placement.ClusterMessage.Join;
import dev.tenure.core.placement.ClusterMessage.JoinDelayed;
import dev.tenure.core.placement.ClusterMessage.MapUpdate;
import dev.tenure.core.placement.ClusterMessage.MapVersion;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains a node's first cluster map and keeps it current. Event loop only.
 *
 * <p>A node with no map asks the seeds, and any node that contacts it as a member. It receives the
 * map directly if that lists it (its disk was wiped), and else once the controller has admitted it
 * or the {@link Founder} has founded the cluster. From then on it compares versions with one
 * replication peer per second, and ignores the nodes of other clusters. Loop 0 joins for its whole
 * process, and the other loops ask it for the map.
 */
public final class MapService {
  private static final Logger LOG = LoggerFactory.getLogger(MapService.class);
  private static final int STARTUP_SAMPLE_SIZE = 3;
  private static final int MIN_UNPOLLED_ROUNDS = 5;

  /** A third of what the {@link Controller} polls per round when it is idle. */
  private static final int MEMBERS_PER_UNPOLLED_ROUND = 4;

  private static final long JOIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long GOSSIP_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final Environment environment;
  private final RelayNetwork relays;
  private final FoundingPlan plan;
  private final Join join;
  private final Consumer<ClusterMap> onInstalled;
  private final MapStore store;
  private final Founder founder;
  private final SeedCheck seedCheck;
  private BiConsumer<Address, ClusterMessage> placementHandler = (_, _) -> {};
  private List<Address> gossipPeers = List.of();
  private int gossipIndex;
  private int unpolledRoundCount;
  private boolean isFounding;
  private boolean hasCheckedPlan;
  private String joinProblem;

  /** Creates a service that calls {@code onInstalled} with each new map, once that is durable. */
  public MapService(
      Environment environment,
      RelayNetwork relays,
      Disk disk,
      Member self,
      FoundingPlan plan,
      Consumer<ClusterMap> onInstalled) {
    this.environment = environment;
    this.relays = relays;
    this.plan = plan;
    this.join =
        new Join(
            self,
            environment.process().getLoopCount(),
            plan.nodeCount() == 0 ? List.of() : plan.describeSettings());
    this.onInstalled = onInstalled;
    this.store = new MapStore(environment, disk, this::handleInstalledMap);
    this.founder = new Founder(environment, plan);
    this.seedCheck = new SeedCheck(plan.seeds());
    this.joinProblem =
        self.address().loop() == 0
            ? "waiting to be admitted through the seeds " + plan.seeds()
            : "a new loop is waiting to be admitted";
  }

  /** Installs the stored map before it returns or, if there is none, starts to join. */
  public void start() {
    environment.network().registerHandler(Channel.CLUSTER, this::handleMessage);
    store.loadMap();
    contactNodes();
  }

  /** Returns the newest durable map, or null until the node has joined. */
  public @Nullable ClusterMap getMap() {
    return store.getInstalledMap();
  }

  /**
   * Installs {@code map}, which the metadata group has committed, if it is newer than this node's.
   */
  public void offerMap(ClusterMap map) {
    store.offerMap(map);
  }

  /** Returns why the node has no map yet. */
  public String getJoinProblem() {
    return Objects.requireNonNullElse(store.getWriteFailure(), joinProblem);
  }

  /** Founds the cluster, if this is the first seed and every initial node is waiting for it. */
  public void tryFoundCluster() {
    ClusterMap map = isAwaitingFounding() ? founder.tryCreateMap() : null;
    if (map != null) {
      isFounding = true;
      store.offerMap(map);
    }
  }

  public FoundingStatus getFoundingStatus() {
    ClusterMap map = getMap();
    if (map != null) {
      return new FoundingStatus(plan.getFounder(), map.clusterId(), "", false);
    }
    String conflict = isAwaitingFounding() ? founder.findConflict() : null;
    return new FoundingStatus(
        plan.getFounder(),
        ClusterMap.NO_CLUSTER,
        Objects.requireNonNullElseGet(conflict, this::getJoinProblem),
        conflict != null);
  }

  Member getSelf() {
    return join.member();
  }

  RelayNetwork getRelays() {
    return relays;
  }

  MapStore getStore() {
    return store;
  }

  /** Sets the receiver of this cluster's messages that do not concern the map's distribution. */
  void setPlacementHandler(BiConsumer<Address, ClusterMessage> handler) {
    placementHandler = handler;
  }

  void sendMessage(Address destination, ClusterMessage message) {
    sendToAll(List.of(destination), message);
  }

  void sendToAll(Collection<Address> destinations, ClusterMessage message) {
    ClusterMap map = store.getNewestMap();
    ByteWriter encoded =
        new ByteWriter().writeLong(map == null ? ClusterMap.NO_CLUSTER : map.clusterId());
    message.writeTo(encoded);
    boolean isLinkTest =
        message instanceof ClusterMessage.Ping || message instanceof ClusterMessage.Pong;
    Network network = isLinkTest ? relays.getDirectNetwork() : relays;
    for (Address destination : destinations) {
      network.send(
          destination,
          Channel.CLUSTER,
          writer -> writer.writeRaw(encoded.getBuffer(), 0, encoded.getSize()));
    }
  }

  private void contactNodes() {
    ClusterMap map = getMap();
    if (map == null) {
      Address self = getSelf().address();
      sendToAll(self.loop() == 0 ? plan.seeds() : List.of(self.getProcess()), join);
    } else if (!seedCheck.isPassed()) {
      seedCheck.startRound(map);
      sendToAll(getStartupContacts(map), new MapVersion(map.version()));
    } else if (++unpolledRoundCount
        > MIN_UNPOLLED_ROUNDS + map.members().size() / MEMBERS_PER_UNPOLLED_ROUND) {
      // The metadata group may need this node's map, or have been recovered with one that lacks
      // this node and all its peers.
      unpolledRoundCount = 0;
      SortedSet<Address> contacts = getStartupContacts(map);
      contacts.addAll(getMetadataHosts(map));
      sendToAll(contacts, new MapVersion(map.version()));
    } else if (!gossipPeers.isEmpty()) {
      gossipIndex = (gossipIndex + 1) % gossipPeers.size();
      sendMessage(gossipPeers.get(gossipIndex), new MapVersion(map.version()));
    }
    environment
        .scheduler()
        .schedule(map == null ? JOIN_INTERVAL_NS : GOSSIP_INTERVAL_NS, this::contactNodes);
  }

  /** The node's peers may have been lost with it, so it also asks a sample of all members. */
  private SortedSet<Address> getStartupContacts(ClusterMap map) {
    SortedSet<Address> contacts = new TreeSet<>(plan.seeds());
    contacts.addAll(gossipPeers);
    List<Member> members = map.members();
    for (int index = 1; index <= STARTUP_SAMPLE_SIZE; index++) {
      contacts.add(members.get(index * (members.size() - 1) / STARTUP_SAMPLE_SIZE).address());
    }
    contacts.remove(getSelf().address());
    return contacts;
  }

  private boolean isAwaitingFounding() {
    return store.getNewestMap() == null && plan.getFounder().equals(getSelf().address());
  }

  private void handleInstalledMap(ClusterMap map) {
    SortedSet<Address> peers = map.getPeers(getSelf().address());
    // A host that missed a forced recovery must learn of it even while the survivor is down.
    map.assignments().stream()
        .filter(assignment -> Generations.isForced(assignment.generation()))
        .forEach(assignment -> peers.addAll(assignment.getHosts()));
    peers.remove(getSelf().address());
    gossipPeers = peers.isEmpty() ? getMetadataHosts(map) : List.copyOf(peers);
    if (isFounding) {
      isFounding = false;
      LOG.info(
          "Founded cluster {} with {}",
          ClusterMap.formatClusterId(map.clusterId()),
          String.join(", ", plan.describeSettings()));
      environment.counters().increment("placement.clusters_founded");
      sendToAll(map.members().stream().map(Member::address).toList(), new MapUpdate(map));
    }
    if (!hasCheckedPlan && getSelf().address().loop() == 0) {
      hasCheckedPlan = true;
      for (String mismatch : plan.describeMismatches(map)) {
        LOG.warn("Ignoring an option that is fixed when a cluster is founded: {}", mismatch);
        environment.counters().increment("placement.ignored_options");
      }
    }
    onInstalled.accept(map);
  }

  private void handleMessage(Address sender, ByteReader reader) {
    long clusterId = reader.readLong();
    ClusterMessage message = ClusterMessage.readFrom(reader);
    ClusterMap map = getMap();
    if (map != null && !sender.sharesProcessWith(getSelf().address())) {
      seedCheck.recordMessage(map, sender, clusterId);
    }
    if (map == null) {
      // While its first map is being written, a node must neither found a cluster nor reveal that
      // map.
      if (store.getNewestMap() == null) {
        handleWithoutMap(sender, message);
      }
    } else if (message instanceof Join request) {
      handleJoin(map, request);
    } else if (clusterId == map.clusterId()) {
      handleWithMap(map, sender, message);
    } else if (clusterId != ClusterMap.NO_CLUSTER) {
      reportForeignNode(sender, clusterId);
      if (message instanceof MapVersion) {
        sendMessage(sender, new ClusterMessage.ForeignCluster());
      }
    }
  }

  private void handleWithoutMap(Address sender, ClusterMessage message) {
    switch (message) {
      case Join request -> {
        if (isAwaitingFounding() && sender.loop() == 0) {
          founder.addCandidate(request);
          sendMessage(sender, new JoinDelayed(founder.explainDelay()));
        }
      }
      case JoinDelayed(String reason) -> {
        if (!reason.equals(joinProblem)) {
          joinProblem = reason;
          LOG.info("This node belongs to no cluster: {}", reason);
        }
      }
      case MapUpdate update -> {
        if (update.map().findMember(getSelf().address()) != null) {
          store.offerMap(update.map());
        }
      }
      default -> sendMessage(sender, join);
    }
  }

  private void handleJoin(ClusterMap map, Join request) {
    Member member = request.member();
    if (map.findMember(member.address()) != null) {
      environment.counters().increment("placement.maps_sent_to_empty_members");
      sendMessage(member.address(), new MapUpdate(map));
    } else if (member.address().loop() == 0) {
      String obstacle = plan.findGrowthObstacle(getSelf().address(), map);
      if (obstacle == null) {
        sendToAll(getMetadataHosts(map), new Admit(member, request.loopCount()));
      } else {
        sendMessage(member.address(), new JoinDelayed(obstacle));
      }
    }
  }

  private void handleWithMap(ClusterMap map, Address sender, ClusterMessage message) {
    if (message instanceof ClusterMessage.Poll) {
      unpolledRoundCount = 0;
    }
    switch (message) {
      case MapVersion(long version) -> {
        if (version != map.version()) {
          sendMessage(
              sender, version < map.version() ? new MapUpdate(map) : new MapVersion(map.version()));
        }
      }
      case MapUpdate update -> store.offerMap(update.map());
      default -> placementHandler.accept(sender, message);
    }
  }

  private void reportForeignNode(Address sender, long clusterId) {
    Counters.Counter counter = environment.counters().getCounter("placement.foreign_messages");
    if (counter.getValue() == 0) {
      LOG.error(
          "Ignoring node {}, whose data directory belongs to another cluster, {}",
          sender,
          ClusterMap.formatClusterId(clusterId));
    }
    counter.increment();
  }

  private static List<Address> getMetadataHosts(ClusterMap map) {
    return map.getAssignment(ClusterMap.METADATA_SHARD).getHosts();
  }
}
