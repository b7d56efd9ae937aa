package dev.tenure.core.shard;

import dev.tenure.core.admission.LongRunSlots;
import dev.tenure.core.admission.RequestAdmission;
import dev.tenure.core.admission.TokenCheck;
import dev.tenure.core.cache.NodeState;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.commit.Envelope;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.NodeMemory;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.RecoveryMarker;
import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.commit.ShardLinks;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.commit.SystemKeyMigration;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Message;
import dev.tenure.core.event.ContendedUnits;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.event.LargeRunQueue;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.routing.ShardRouter;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.schema.TargetClassMark;
import dev.tenure.core.store.ReplicatedStore;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.store.StorageMeter;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.topic.TopicResponse;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.watch.WatchResponse;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The shards of one node: creates their state machines, and routes messages to those that it leads.
 */
public final class ShardHost {
  final Environment environment;
  final ShardLinks links;
  final ProtocolOptions options;
  final NodeState nodeState;
  final NodeMemory memory;
  final EventRunner runner;
  final CacheWarmer cacheWarmer;
  final LargeRunQueue largeRuns;
  final ContendedUnits contendedUnits = new ContendedUnits();
  final LongRunSlots longRunSlots = new LongRunSlots();

  final ShardRouter router;
  private final @Nullable ShardLeader[] leaders;

  /**
   * By shard, the leaders that a {@link RecoveryMarker} fences. They are not in {@link #leaders}.
   */
  private final Map<Integer, ShardLeader> fencedLeaders = new TreeMap<>();

  private final Map<Integer, UnitStore> stores = new HashMap<>();
  private final long[] messageCounts;
  private final ClaimCursor cursor = new ClaimCursor();

  /** The elements of {@link #leaders} that are not null. */
  private List<ShardLeader> sortedLeaders = List.of();

  /** Registers the handlers of the commit and client channels. */
  public ShardHost(
      Environment environment,
      ShardRouter router,
      EventRunner runner,
      int hashShardCount,
      boolean isPlacedByOwnership,
      ProtocolOptions options) {
    this.environment = environment;
    this.router = router;
    this.runner = runner;
    this.options = options;
    this.links = new ShardLinks(environment, router, hashShardCount);
    this.nodeState =
        new NodeState(
            hashShardCount,
            isPlacedByOwnership,
            options.computeCacheBytes(environment.process().getLoopCount()),
            options.storeLayout());
    this.memory =
        new NodeMemory(environment, options.heapBytes(), new StorageMonitor(this)::onNearlyFull);
    this.leaders = new ShardLeader[links.getShardLayout().getCapacity()];
    this.messageCounts = new long[leaders.length];
    this.largeRuns = new LargeRunQueue(environment.workers());
    this.cacheWarmer = new CacheWarmer(this);
    ShardGauges.registerGauges(this, environment.counters());
    environment.network().registerHandler(Channel.COMMIT, this::handleEnvelope);
    environment.network().registerHandler(Channel.CLIENT, this::handleRequest);
    // The router may report a change from within suspectLeader, while a shard iterates over its
    // work.
    router.addLeaderListener(
        shard -> environment.scheduler().runBeforeFlush(() -> onLeaderChanged(shard)));
    router.addLayoutListener(links::setShardLayout);
    router.addLayoutListener(nodeState::setShardLayout);
    router.addActiveVersionListener(nodeState::setActiveVersion);
  }

  public ShardLayout getShardLayout() {
    return links.getShardLayout();
  }

  /** Creates the state machine of this node's replica of {@code shard}. */
  public ReplicatedStore createStateMachine(int shard) {
    ReplicatedStore stateMachine =
        new ReplicatedStore(
            environment.scheduler(),
            memory.getStorage(),
            options.storeLayout(),
            new Leadership(shard));
    removeShard(shard);
    stores.put(shard, stateMachine.getStore());
    return stateMachine;
  }

  /** See {@link NodeState#recordRecoveredShard}. */
  public void recordRecoveredShard() {
    nodeState.recordRecoveredShard();
  }

  /** Forgets a replica that has been removed, and so no longer leads. */
  public void removeShard(int shard) {
    UnitStore removed = stores.remove(shard);
    if (removed != null) {
      removed.detachMeter();
    }
  }

  /** Returns the store of this node's replica of {@code shard}, or null if it has none. */
  public @Nullable UnitStore getStore(int shard) {
    return stores.get(shard);
  }

  /** Returns the stores of this node's replicas, by shard. */
  public Map<Integer, UnitStore> getStores() {
    return Collections.unmodifiableMap(stores);
  }

  /** Returns the level of the fullest node of {@code shard}, of which this node has a replica. */
  public StorageLevel getStorageLevel(int shard) {
    return memory.getShardStorage(shard).getLevel();
  }

  public StorageMeter getStorage() {
    return memory.getStorage();
  }

  /** Returns the leaders that are on this node. */
  public List<ShardLeader> getLeaders() {
    return sortedLeaders;
  }

  /** Returns the leader of {@code shard} if it is on this node, else null. */
  public @Nullable ShardLeader getLeader(int shard) {
    return leaders[checkShard(shard, getShardLayout().shardCount())];
  }

  /**
   * Returns how many requests and messages this node has handled as leader of {@code shard}: its
   * load.
   */
  public long getMessageCount(int shard) {
    return messageCounts[shard];
  }

  /**
   * Runs a system event on {@code shard}. The reply, which comes in a later task, is NOT_LEADER if
   * the event did nothing because this node does not lead the shard, and EXPIRED if its outcome is
   * unknown.
   */
  public void submitSystemEvent(int shard, byte[] payload, Consumer<Reply> callback) {
    submitSystemEvent(shard, payload, /* isExclusive= */ false, callback);
  }

  /** Runs a system event, which outranks every shared event if {@code isExclusive}. */
  public void submitSystemEvent(
      int shard, byte[] payload, boolean isExclusive, Consumer<Reply> callback) {
    RequestId id = RequestId.createAnonymous(shard);
    Consumer<EventOutcome> onOutcome =
        outcome ->
            environment
                .scheduler()
                .execute(() ->
                    callback.accept(
                        new Reply(
                            outcome.status(),
                            id,
                            0,
                            false,
                            0,
                            outcome.shardCount(),
                            -1,
                            outcome.body())));
    ShardLeader leader = getLeader(shard);
    if (leader == null) {
      onOutcome.accept(EventOutcome.ofStatus(Reply.Status.NOT_LEADER));
    } else {
      leader.submitSystemEvent(payload, isExclusive, onOutcome);
    }
  }

  private void handleRequest(Address sender, ByteReader reader) {
    Request request = Request.readFrom(reader);
    int shard = checkShard(request.id().shard());
    ShardLeader leader = leaders[shard];
    if (leader == null) {
      UnitStore store = stores.get(shard);
      environment
          .network()
          .send(
              sender,
              Channel.CLIENT,
              new Reply(
                  Reply.Status.NOT_LEADER,
                  request.id(),
                  request.copy(),
                  false,
                  store == null ? 0 : RequestAdmission.readEpoch(store),
                  0,
                  -1,
                  new byte[0]));
    } else if (request.kind() == Request.Kind.TOPIC) {
      handleTopicRequest(leader.getLeaderTerm(), sender, request);
    } else if (request.kind() == Request.Kind.WATCH) {
      handleWatchRequest(leader, sender, request);
    } else if (request.kind() == Request.Kind.LOCATE) {
      ResidentQuery.answerQuery(leader.getLeaderTerm(), sender, request);
    } else {
      messageCounts[shard]++;
      // The payload may be handed down to a node of an earlier version.
      Request readable =
          nodeState.getActiveVersion() >= ClusterVersion.VERSION_9
              ? request
              : request.withTargetClass(TargetClassMark.NO_CLASS);
      leader.admission.handleRequest(sender, TokenCheck.stampRequest(sender, readable));
    }
  }

  private void handleTopicRequest(LeaderTerm leader, Address client, Request request) {
    Consumer<TopicResponse> responder = response -> sendResponse(client, request, response);
    String problem = TokenCheck.findSubscriberProblem(client, request.payload(), leader.getStore());
    if (problem == null) {
      leader.getSubscriptions().handleRequest(client, request.payload(), responder);
    } else {
      responder.accept(new TopicResponse.Failure(TopicResponse.FailureKind.FORBIDDEN, problem));
    }
  }

  private void handleWatchRequest(ShardLeader leader, Address client, Request request) {
    if (TokenCheck.findRevocation(client, leader.getLeaderTerm().getStore()) == null) {
      leader.watches.handleRequest(
          request.payload(), response -> sendResponse(client, request, response));
    } else {
      sendResponse(client, request, WatchResponse.ENDED);
    }
  }

  private void sendResponse(Address client, Request request, Message response) {
    Reply reply =
        new Reply(Reply.Status.READY, request.id(), 0, false, 0, 0, -1, response.encode());
    environment.network().send(client, Channel.CLIENT, reply);
  }

  private void handleEnvelope(Address sender, ByteReader reader) {
    Envelope envelope = Envelope.readFrom(reader, cursor);
    int fromShard = checkShard(envelope.fromShard());
    int toShard = checkShard(envelope.toShard());
    if (envelope.message() instanceof ShardMessage.NotLeader) {
      router.suspectLeader(fromShard);
      return;
    }
    if (envelope.message() instanceof ShardMessage.StorageReport report) {
      memory.getShardStorage(toShard).recordLevel(report.level());
      return;
    }
    links.recordQueueDelays(fromShard, envelope.delays());
    if (sender.equals(router.getLeader(fromShard))) {
      links.recordContact(fromShard);
    } else {
      router.suspectLeader(fromShard);
    }
    ShardLeader leader = leaders[toShard];
    if (leader == null && isResolution(envelope.message())) {
      leader = fencedLeaders.get(toShard);
    }
    if (leader == null) {
      environment
          .network()
          .send(sender, Channel.COMMIT, envelope.createReply(new ShardMessage.NotLeader()));
    } else {
      messageCounts[toShard] += envelope.message() instanceof ShardMessage.Warming ? 0 : 1;
      leader.getEventCoordinator().getRelocation().recordDeferral(envelope.delays().deferralNs());
      leader.handleMessage(sender, fromShard, envelope.message());
    }
  }

  /** Returns whether {@code message} serves to end an attempt that has logged a record. */
  private static boolean isResolution(ShardMessage message) {
    return message instanceof ShardMessage.Inquire
        || message instanceof ShardMessage.Pin
        || message instanceof ShardMessage.Answer
        || message instanceof ShardMessage.Commit
        || message instanceof ShardMessage.Applied
        || message instanceof ShardMessage.Release;
  }

  /** The sender of a message may know added shards that this node does not. */
  private int checkShard(int shard) {
    return checkShard(shard, leaders.length);
  }

  private static int checkShard(int shard, int shardCount) {
    if (shard < 0 || shard >= shardCount) {
      throw new MalformedDataException(
          "expected a shard from 0 to " + (shardCount - 1) + ", got " + shard);
    }
    return shard;
  }

  private void onLeaderChanged(int shard) {
    links.forgetLeaderTerm(shard);
    cacheWarmer.onLeaderChanged(shard);
    fencedLeaders.values().forEach(leader -> leader.onLeaderChanged(shard));
    sortedLeaders.forEach(leader -> leader.onLeaderChanged(shard));
  }

  private void setLeader(int shard, @Nullable ShardLeader leader) {
    leaders[shard] = leader;
    sortedLeaders = Arrays.stream(leaders).filter(Objects::nonNull).toList();
  }

  private final class Leadership implements ReplicatedStore.LeadershipListener {
    private final int shard;

    Leadership(int shard) {
      this.shard = shard;
    }

    @Override
    public void onLeadershipAcquired(ShardLog log, long term) {
      if (RestoreMarker.readFrom(log.getStore()).isFenced()) {
        return;
      }
      SystemKeyMigration.migrateKeys(log);
      if (RecoveryMarker.isFenced(log.getStore(), term)) {
        fencedLeaders.put(shard, new ShardLeader(ShardHost.this, shard, term, log));
        return;
      }
      nodeState.setLedStore(shard, log.getStore());
      setLeader(shard, new ShardLeader(ShardHost.this, shard, term, log));
      cacheWarmer.requestCheck();
    }

    @Override
    public void onLeadershipLost() {
      ShardLeader fencedLeader = fencedLeaders.remove(shard);
      if (fencedLeader != null) {
        fencedLeader.close();
      }
      ShardLeader leader = leaders[shard];
      if (leader == null) {
        return; // The term was fenced.
      }
      setLeader(shard, null);
      nodeState.setLedStore(shard, null);
      leader.close();
    }
  }
}
