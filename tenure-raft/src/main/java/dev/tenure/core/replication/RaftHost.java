package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.log.RecoveredLog;
import dev.tenure.core.log.SharedLog;
import dev.tenure.core.replication.RaftMessage.AbsentLoopQuery;
import dev.tenure.core.replication.RaftMessage.AbsentLoopReply;
import dev.tenure.core.replication.RaftMessage.Heartbeat;
import dev.tenure.core.replication.RaftMessage.RecoveryQuery;
import dev.tenure.core.replication.RaftMessage.RecoveryReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Owns a node's replicas, and passes them their messages and ticks.
 *
 * <p>One timer drives all groups, so what they send on a tick shares one write per peer with the
 * node's heartbeat. An idle group adds no timer, wake-up, system call or disk write.
 */
final class RaftHost implements ReplicationHost {
  private final Environment environment;
  private final Disk disk;
  private final ReplicationOptions options;
  private final Listener listener;
  private final PeerMonitor peers;
  private final Map<Integer, RaftGroup> groups = new TreeMap<>();
  private final Set<Integer> changedGroups = new TreeSet<>();
  private @Nullable HostServices services;
  private @Nullable LogCompactor compactor;
  private long tickCount;

  RaftHost(Environment environment, Disk disk, ReplicationOptions options, Listener listener) {
    this.environment = environment;
    this.disk = disk;
    this.options = options;
    this.listener = listener;
    peers = new PeerMonitor(environment);
  }

  @Override
  public void start() {
    try {
      RecoveredLog recovered = RecoveredLog.readFrom(disk, options.segmentBytes());
      services =
          new HostServices(
              environment,
              disk,
              new SharedLog(environment, disk, options.segmentBytes(), recovered),
              peers,
              new TimeoutExtension(),
              new BufferPool(),
              new CatchUpQueue(),
              listener,
              groups.values());
      new ReplicaLoader(recovered, services).loadReplicas(this::addReplica);
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "cannot read the data directory: " + failure.getMessage(), failure);
    }
    environment.network().registerHandler(Channel.REPLICATION, this::handleMessage);
    registerGauge("replication.leaderless_replicas", ReplicaMonitor::isLeaderless);
    registerGauge("replication.lagging_replicas", ReplicaMonitor::isLagging);
    registerGauge("replication.under_replicated_shards", ReplicaMonitor::lacksVoter);
    environment.counters().registerGauge("replication.cached_bytes", this::sumCachedBytes);
    compactor = new LogCompactor(getServices(), groups.values(), options);
    scheduleTick(compactor, new Scrubber(getServices(), groups.values()));
  }

  @Override
  public void createGroup(int group, List<Address> initialMembers) {
    requireDistinctMembers(initialMembers);
    hostGroup(group, new Membership(initialMembers, List.of(), 0), initialMembers);
  }

  @Override
  public void setFounders(int group, long generation, List<Address> founders) {
    requireDistinctMembers(founders);
    RaftGroup replica = groups.get(group);
    if (replica != null) {
      replica.setFounders(generation, founders);
    }
  }

  @Override
  public void joinGroup(int group, List<Address> peers) {
    hostGroup(group, Membership.UNKNOWN, peers);
  }

  @Override
  public void removeGroup(int group) {
    RaftGroup replica = groups.remove(group);
    if (replica != null) {
      replica.deleteReplica();
    }
  }

  @Override
  public void changeMembers(int group, List<Address> voters, long version) {
    requireDistinctMembers(voters);
    runOnLeader(group, leader -> leader.changeMembers(voters, version));
  }

  @Override
  public void transferLeadership(int group, Address target) {
    // Deferred, because the caller may be the state machine that is about to lose leadership.
    environment
        .scheduler()
        .execute(() -> runOnLeader(group, leader -> leader.transferLeadership(target::equals)));
  }

  @Override
  public void suspectLeader(int group) {
    RaftGroup replica = groups.get(group);
    if (replica != null) {
      replica.suspectLeader();
    }
  }

  @Override
  public boolean isWaitingForMajority(int group) {
    RaftGroup replica = groups.get(group);
    return replica != null && replica.isWaitingForMajority();
  }

  @Override
  public void forceSoleMembership(int group) {
    RaftGroup replica = groups.get(group);
    if (replica != null) {
      replica.forceSoleMembership();
    }
  }

  @Override
  public void requireGeneration(int group, long generation, List<Address> peers) {
    RaftGroup replica = groups.get(group);
    // A damaged replica may have reached the generation in records that it cannot read for now.
    if (replica != null && !replica.repair.isDamaged()) {
      replica.requireGeneration(generation, peers);
    }
  }

  @Override
  public boolean declareIntact(int group) {
    RaftGroup replica = groups.get(group);
    return replica != null && replica.getRecovery().declareIntact();
  }

  @Override
  public List<Integer> getGroups() {
    return List.copyOf(groups.keySet());
  }

  @Override
  public @Nullable GroupStatus getStatus(int group) {
    RaftGroup replica = groups.get(group);
    return replica == null ? null : replica.getStatus();
  }

  @Override
  public void announceStop() {
    peers.announceStop();
  }

  @Override
  public void syncWitness(Runnable callback) {
    getServices().sharedLog().syncWitness(callback);
  }

  @Override
  public List<PeerStatus> getPeers() {
    return peers.getStatuses();
  }

  @Override
  public @Nullable String getDiskFailure() {
    return services == null ? null : services.sharedLog().describeFailure();
  }

  @Override
  public void replaceLostSegment(String file) {
    getServices().sharedLog().replaceLostSegment(file);
  }

  @Override
  public @Nullable String getFileProblem() {
    return compactor == null ? null : compactor.describeProblem();
  }

  private void registerGauge(String name, Predicate<ReplicaMonitor> condition) {
    environment
        .counters()
        .registerGauge(
            name,
            () -> groups.values().stream().filter(group -> condition.test(group.monitor)).count());
  }

  private static void requireDistinctMembers(List<Address> members) {
    if (members.isEmpty() || new HashSet<>(members).size() != members.size()) {
      throw new IllegalArgumentException("expected one or more distinct members, got " + members);
    }
  }

  private HostServices getServices() {
    return Objects.requireNonNull(services, "the replication host has not been started");
  }

  private void runOnLeader(int group, Consumer<Leader> action) {
    RaftGroup replica = groups.get(group);
    Leader leader = replica == null ? null : replica.getLeaderRole();
    if (leader != null) {
      action.accept(leader);
    }
  }

  private void hostGroup(int group, Membership membership, List<Address> contacts) {
    RaftGroup replica = groups.get(group);
    if (replica == null) {
      SharedLog sharedLog = getServices().sharedLog();
      LogRecord.State state =
          LogRecord.State.createEmpty(group, membership, sharedLog.getOpenSequence());
      sharedLog.appendRecord(state);
      replica = addReplica(state);
      if (sharedLog.hasDamage()) {
        // The damaged frames may have held an earlier replica of this group.
        replica.repair.recordLoss(LogPosition.UNBOUNDED, Map.of());
      }
    }
    replica.getRecovery().addContacts(contacts);
  }

  private RaftGroup addReplica(LogRecord.State state) {
    int group = state.group();
    RaftGroup replica =
        new RaftGroup(
            getServices(), state, listener.createStateMachine(group), () -> markChanged(group));
    groups.put(group, replica);
    return replica;
  }

  private void markChanged(int group) {
    if (changedGroups.isEmpty()) {
      environment.scheduler().execute(this::publishChanges);
    }
    changedGroups.add(group);
  }

  private void publishChanges() {
    Set<Address> members = new TreeSet<>();
    for (RaftGroup replica : groups.values()) {
      members.addAll(replica.log.getMembership().getMembers());
      // An empty replica knows no membership, but its leader needs the health of its disk.
      Optional.ofNullable(replica.getLeaderAddress()).ifPresent(members::add);
    }
    peers.setMembers(members);
    List<Integer> changed = List.copyOf(changedGroups);
    changedGroups.clear();
    for (int group : changed) {
      if (groups.containsKey(group)) {
        listener.onGroupChanged(group);
      }
    }
  }

  private void handleMessage(Address sender, ByteReader reader) {
    Envelope envelope = Envelope.readFrom(reader);
    int group = envelope.group();
    RaftGroup replica = groups.get(group);
    if (envelope.body() instanceof Heartbeat heartbeat) {
      peers.handleHeartbeat(sender, heartbeat);
    } else if (envelope.body() instanceof RaftMessage.Busy) {
      // Its arrival has told the failure detector all that it says.
    } else if (envelope.body() instanceof AbsentLoopQuery(long nonce, Address loop)) {
      if (loop.loop() >= environment.process().getLoopCount()) {
        sendWithoutReplica(
            sender, group, new AbsentLoopReply(nonce, loop, listener.getHosts(group)));
      }
    } else if (replica != null && envelope.body() instanceof AbsentLoopReply reply) {
      replica.getRecovery().handleReply(reply.loop(), 0, reply.toRecoveryReply());
    } else if (replica != null) {
      replica.handleMessage(sender, envelope);
    } else if (envelope.body() instanceof RecoveryQuery query) {
      sendWithoutReplica(
          sender, group, RecoveryReply.ofMissingReplica(query.nonce(), listener.getHosts(group)));
    }
  }

  private void sendWithoutReplica(Address destination, int group, RaftMessage message) {
    environment.network().send(destination, Channel.REPLICATION, new Envelope(group, 0, message));
  }

  private void scheduleTick(LogCompactor logCompactor, Scrubber scrubber) {
    long dueNs = environment.scheduler().getNowNs() + Ticks.INTERVAL_NS;
    environment
        .scheduler()
        .schedule(
            Ticks.INTERVAL_NS,
            () -> {
              boolean isSlowTick = ++tickCount % Ticks.SLOW_TICK_PERIOD == 0;
              long latenessNs = environment.scheduler().getNowNs() - dueNs;
              getServices().timeoutExtension().recordTick(latenessNs, isSlowTick);
              getServices().sharedLog().recordLoopDelay(latenessNs);
              peers.onTick(isSlowTick, getServices().sharedLog().getHealth());
              List.copyOf(groups.values()).forEach(replica -> replica.onTick(isSlowTick));
              limitEntryCaches();
              logCompactor.onTick();
              scrubber.onTick();
              getServices().sharedLog().summarizeFrames(this::createSummary);
              scheduleTick(logCompactor, scrubber);
            });
  }

  private LogRecord.Summary createSummary() {
    SortedMap<Integer, LogPosition> positions = new TreeMap<>();
    groups.forEach((group, replica) -> positions.put(group, replica.repair.getStoredPosition()));
    positions.values().removeIf(LogPosition.UNBOUNDED::equals);
    return new LogRecord.Summary(positions);
  }

  private long sumCachedBytes() {
    long totalBytes = 0;
    for (RaftGroup replica : groups.values()) {
      totalBytes += replica.applier.getCachedBytes();
    }
    return totalBytes;
  }

  /**
   * Shrinks all caches in proportion when they exceed their shared limit. A leader first spools the
   * entries that a follower needs. Each eviction adds a block to each spool, so it frees an eighth
   * of the limit at once.
   */
  private void limitEntryCaches() {
    long totalBytes = sumCachedBytes();
    if (totalBytes <= options.entryCacheBytes()) {
      return;
    }
    environment.counters().increment("replication.cache_overflows");
    long targetBytes = options.entryCacheBytes() - options.entryCacheBytes() / 8;
    for (RaftGroup replica : groups.values()) {
      Leader leader = replica.getLeaderRole();
      long share = replica.applier.getCachedBytes() * targetBytes / totalBytes;
      if (leader != null) {
        leader.spoolEntries(replica.applier.findEvictionIndex(share));
      }
      replica.applier.limitCachedBytes(share);
    }
  }
}
