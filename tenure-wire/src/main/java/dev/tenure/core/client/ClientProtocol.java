package dev.tenure.core.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.codec.Wtf8;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.request.SubmissionTime;
import dev.tenure.core.routing.ShardRouter;
import dev.tenure.core.schema.CallFingerprint;
import dev.tenure.core.schema.KeyFingerprints;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.unit.ShardLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of the request protocol: it routes encoded events to shard leaders, resends
 * them across failovers, and reports one truthful {@link Completion} for each within 10 seconds.
 *
 * <p>A request is reported as refused only if the refusal is logged or no copy of it is live, so a
 * timeout alone never yields a refusal.
 *
 * <p>Every method and callback runs on the scheduler's loop. A callback never runs inside the call
 * that registered it, and must not throw. An idle client only asks for the shards' epochs.
 */
public final class ClientProtocol {
  /** Keeps one unavailable shard from using up {@link #MAX_PENDING_COUNT}. */
  static final int MAX_PENDING_COUNT_PER_SHARD = 1 << 15;

  /** The shard in the id of a keyed call whose client did not know the number of shards. */
  private static final int UNSELECTED_SHARD = Integer.MAX_VALUE;

  private static final int MAX_PENDING_COUNT = 1 << 18;
  private static final long MAX_PENDING_BYTES = 256L << 20;
  private static final long TICK_INTERVAL_NS = MILLISECONDS.toNanos(20);
  private static final long PROBE_TIMEOUT_NS = SECONDS.toNanos(2);
  private static final Refusal CLOSED_REFUSAL =
      RefusalCause.CLOSED.createRefusal("closed: the client was closed");
  private static final Completion THROTTLED_COMPLETION =
      Completion.createRefusal(
          null,
          RefusalCause.CLIENT_LIMIT.createRefusal(
              "overloaded: the shard refuses most of this client's requests, so this one was not sent"));

  private final Scheduler scheduler;
  private final HomeShardCache homeShards;
  private final IntFunction<ShardClient> shardFactory;

  /** Other threads read the epochs of keyed calls. */
  private final List<ShardClient> shards = new CopyOnWriteArrayList<>();

  private final HomeLocator homeLocator;
  private final UnresolvedKeys unresolvedKeys = new UnresolvedKeys();
  private final PendingTotals totals = new PendingTotals();

  /** Completions that must not run inside the call that caused them. */
  private final List<Runnable> deferredCompletions = new ArrayList<>();

  private final Supplier<TopicClient> topicClientFactory;
  private @Nullable TopicClient topicClient;
  private volatile ShardLayout layout;
  private @Nullable WatchClient watchClient;
  private volatile int blockedCount;
  private boolean isTickScheduled;
  private boolean isClosed;

  /**
   * Registers for {@link Channel#CLIENT}. No two clients' {@code random} may have the same seed.
   */
  public ClientProtocol(
      Scheduler scheduler,
      Network network,
      RandomGenerator random,
      Counters counters,
      ShardRouter router,
      ShardLayout layout) {
    this.scheduler = scheduler;
    this.homeShards = new HomeShardCache(scheduler, layout);
    this.layout = layout;
    PathRoundTrip path = new PathRoundTrip();
    this.shardFactory =
        shard ->
            new ShardClient(shard, network, router, homeShards, path, totals, random, counters);
    setLayout(layout);
    router.addLayoutListener(this::setLayout);
    this.homeLocator = new HomeLocator(shards, homeShards, scheduler.getNowNs());
    this.topicClientFactory = () -> new TopicClient(scheduler, network, router, random);
    network.registerHandler(Channel.CLIENT, this::handleReply);
    router.addLeaderListener(this::handleLeaderChange);
    router.setRefreshListener(this::refreshEpochs);
  }

  /**
   * Finds and connects to every shard's leader, so that the first requests need not. Calls {@code
   * onDone} when all have answered, or after two seconds.
   */
  public void probeShards(Runnable onDone) {
    long nowNs = scheduler.getNowNs();
    List<LeaderContact> contacts = new ArrayList<>();
    for (ShardClient shard : shards) {
      contacts.add(shard.getContact());
      shard.getContact().discoverLeader(nowNs);
    }
    pollContacts(contacts, nowNs + PROBE_TIMEOUT_NS, onDone);
  }

  /** Returns how many shards have a leader that answered the latest probe. */
  public int countAnsweringShards() {
    return (int) shards.stream().filter(shard -> shard.getContact().isConfirmed()).count();
  }

  /** Unlike the other methods, any thread may call this. */
  public ShardLayout getShardLayout() {
    return layout;
  }

  public TopicClient getTopicClient() {
    if (topicClient == null) {
      topicClient = topicClientFactory.get();
      if (isClosed) {
        topicClient.close();
      }
    }
    return topicClient;
  }

  public WatchClient getWatchClient() {
    if (watchClient == null) {
      watchClient = new WatchClient(this::submit, homeShards, getTopicClient());
    }
    return watchClient;
  }

  /** Returns how many requests recently waited for a missing leader. Any thread may call this. */
  public int getBlockedCount() {
    return blockedCount;
  }

  public void submit(Submission submission, Consumer<Completion> callback) {
    submit(submission, scheduler.getNowNs(), callback);
  }

  /**
   * Submits an event whose timeouts run from {@code submittedNs}, when it was queued for the loop.
   */
  public void submit(Submission submission, long submittedNs, Consumer<Completion> callback) {
    long nowNs = scheduler.getNowNs();
    int payloadSize = submission.payload().length;
    if (payloadSize > Request.MAX_PAYLOAD_BYTES) {
      Refusal refusal =
          RefusalCause.EVENT_SIZE.createRefusal(
              "too large: the request has "
                  + payloadSize
                  + " bytes, and the limit is "
                  + Request.MAX_PAYLOAD_BYTES);
      deferCompletion(() -> callback.accept(Completion.createRefusal(null, refusal)));
      return;
    }
    String idempotencyKey = submission.idempotencyKey();
    if (idempotencyKey == null) {
      int shard =
          submission.shard() != null
              ? submission.shard()
              : homeShards.getHomeShard(submission.routingContext());
      if (shard < 0 || shard >= shards.size()) {
        Refusal refusal =
            RefusalCause.ABORTED.createRefusal(
                "the request names shard "
                    + shard
                    + ", and this client knows "
                    + shards.size()
                    + " shards");
        deferCompletion(() -> callback.accept(Completion.createRefusal(null, refusal)));
        return;
      }
      addRequest(
          shard, PendingRequest.createEvent(submission, submittedNs, totals, callback), nowNs);
      return;
    }
    RequestId id = createKeyedId(idempotencyKey, submission.payload());
    int shard = id.shard();
    boolean hasRoom =
        shards.get(shard).getPendingCount() < MAX_PENDING_COUNT_PER_SHARD
            && totals.requestCount < MAX_PENDING_COUNT
            && totals.byteCount + payloadSize <= MAX_PENDING_BYTES;
    PendingRequest request =
        hasRoom
            ? PendingRequest.createKeyedEvent(submission, id, submittedNs, totals, callback)
            : PendingRequest.createShedEvent(id, submittedNs, totals, callback);
    addRequest(shard, request.trackKey(unresolvedKeys, scheduler), nowNs);
  }

  /**
   * Resolves an unknown outcome. If the request has not taken effect, it is refused for good. The
   * result is unknown again if the shard is still unavailable.
   */
  public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
    lookUpOutcome(id, scheduler.getNowNs(), callback);
  }

  /**
   * Looks up one of this client's {@link UnconnectedCalls}, which it submitted at {@code callNs}.
   */
  public void lookUpUnconnectedCall(
      RequestId id, long callNs, long submittedNs, Consumer<Completion> callback) {
    RequestId routed = routeId(id).withEpoch(SubmissionTime.create(0, 0, 0).encodeAsEpoch());
    shards.get(routed.shard()).recordSubmissionTime(routed, callNs);
    lookUpOutcome(routed, submittedNs, callback);
  }

  /** Resolves an unknown outcome, with a timeout that runs from {@code submittedNs}. */
  public void lookUpOutcome(RequestId id, long submittedNs, Consumer<Completion> callback) {
    if (id.shard() == UNSELECTED_SHARD && id.isKeyed()) {
      lookUpOutcome(routeId(id), submittedNs, callback);
      return;
    }
    if (id.shard() < 0 || id.shard() >= shards.size()) {
      String reason =
          "invalid request id: it names shard "
              + id.shard()
              + ", and this cluster has "
              + shards.size()
              + " shards";
      deferCompletion(() -> callback.accept(Completion.createUnknown(id, reason)));
      return;
    }
    if (id.epoch() == RequestId.UNSTORED_EPOCH) {
      deferCompletion(() -> callback.accept(Completion.createExpiry(id)));
      return;
    }
    long nowNs = scheduler.getNowNs();
    addRequest(id.shard(), PendingRequest.createLookUp(id, submittedNs, totals, callback), nowNs);
  }

  /** Completes every pending and later request: as unknown if a copy is live, else as refused. */
  public void close() {
    isClosed = true;
    if (topicClient != null) {
      topicClient.close();
    }
    for (ShardClient shard : shards) {
      shard.abandonAllRequests(scheduler.getNowNs(), CLOSED_REFUSAL);
    }
    runDeferredCompletions();
  }

  /**
   * Returns the outcome of a submission that never reaches {@link #submit}. Any thread may call
   * this. A keyed one is unknown, since another call with its key may have committed.
   */
  public Completion createUnsentCompletion(
      Submission submission, long submittedNs, Refusal refusal) {
    String key = submission.idempotencyKey();
    if (key == null) {
      return Completion.createRefusal(null, refusal);
    }
    RequestId id = createKeyedId(key, submission.payload());
    Long firstEpoch = unresolvedKeys.findFirstEpoch(id, submittedNs);
    unresolvedKeys.addCall(id, submittedNs, /* completedNs= */ submittedNs, /* wasSent= */ false);
    return Completion.createUnknown(
        firstEpoch == null ? id : id.withEpoch(firstEpoch), refusal.reason());
  }

  /** Like {@link #createUnsentCompletion}, for a client that has never reached its cluster. */
  public static Completion createUnconnectedCompletion(Submission submission, Refusal refusal) {
    String key = submission.idempotencyKey();
    if (key == null) {
      return Completion.createRefusal(null, refusal);
    }
    KeyFingerprints fingerprint = CallFingerprint.computeFingerprint(submission.payload());
    return Completion.createUnknown(
        new RequestId(UNSELECTED_SHARD, hashKey(key), 0, /* epoch= */ 0, fingerprint),
        refusal.reason());
  }

  private void setLayout(ShardLayout newLayout) {
    shards.addAll(
        IntStream.range(shards.size(), newLayout.shardCount()).mapToObj(shardFactory).toList());
    homeShards.setLayout(newLayout);
    layout = newLayout;
  }

  private void handleLeaderChange(int shard) {
    if (shard < shards.size()) {
      shards.get(shard).handleLeaderChange(scheduler.getNowNs());
    }
  }

  private static UUID hashKey(String key) {
    ByteReader digest = new ByteReader(Digests.digestValue(Wtf8.encode(key)));
    return new UUID(digest.readLong(), digest.readLong());
  }

  private int selectShard(UUID keyHash) {
    return Math.floorMod(keyHash.getLeastSignificantBits(), layout.hashShardCount());
  }

  private RequestId routeId(RequestId id) {
    return new RequestId(selectShard(id.session()), id.session(), 0, id.epoch(), id.fingerprint());
  }

  private RequestId createKeyedId(String key, byte[] payload) {
    UUID keyHash = hashKey(key);
    int shard = selectShard(keyHash);
    // A request that is never sent keeps this epoch, which is a lower bound.
    long epoch = shards.get(shard).getContact().getEpoch();
    return new RequestId(shard, keyHash, 0, epoch, CallFingerprint.computeFingerprint(payload));
  }

  private void deferCompletion(Runnable completion) {
    if (deferredCompletions.isEmpty()) {
      scheduler.execute(this::runDeferredCompletions);
    }
    deferredCompletions.add(completion);
  }

  private void runDeferredCompletions() {
    List<Runnable> completions = List.copyOf(deferredCompletions);
    deferredCompletions.clear();
    completions.forEach(Runnable::run);
  }

  private void addRequest(int shard, PendingRequest request, long nowNs) {
    Refusal refusal = findRefusal(shards.get(shard), request, nowNs);
    if (refusal != null) {
      deferCompletion(() -> shards.get(shard).abandonUnsentRequest(request, refusal));
    } else if (shards.get(shard).tryAdmitRequest(request, nowNs)) {
      scheduleTick();
    } else {
      deferCompletion(() -> request.complete(THROTTLED_COMPLETION));
    }
  }

  private @Nullable Refusal findRefusal(ShardClient shard, PendingRequest request, long nowNs) {
    if (isClosed) {
      return CLOSED_REFUSAL;
    }
    if (request.hasExternalId() && !shard.hasLostContact(nowNs)) {
      // Only the shard can refuse it. It has no payload if the client is at a limit.
      return null;
    }
    if (shard.getPendingCount() >= MAX_PENDING_COUNT_PER_SHARD) {
      Refusal refusal =
          RefusalCause.CLIENT_LIMIT.createRefusal(
              "overloaded: this client has "
                  + MAX_PENDING_COUNT_PER_SHARD
                  + " requests pending for one shard");
      return shard.getContact().isFresh(nowNs)
          ? refusal
          : refusal.appendToReason("; " + shard.createLostContactRefusal().reason());
    }
    if (totals.requestCount > MAX_PENDING_COUNT || totals.byteCount > MAX_PENDING_BYTES) {
      return RefusalCause.CLIENT_LIMIT.createRefusal(
          "overloaded: this client has reached its limit of "
              + MAX_PENDING_COUNT
              + " requests or "
              + MAX_PENDING_BYTES
              + " bytes pending");
    }
    return null;
  }

  private void handleReply(Address sender, ByteReader reader) {
    Reply reply = Reply.readFrom(reader);
    int shard = reply.id().shard();
    if (shard >= shards.size() || reply.homeShard() >= layout.getCapacity()) {
      throw new MalformedDataException(
          "reply names shard "
              + shard
              + " and homeShard "
              + reply.homeShard()
              + ", but shardCount is "
              + shards.size());
    }
    if (topicClient != null && topicClient.handleReply(reply)) {
      return;
    }
    if (reply.status() == Reply.Status.READY && reply.body().length > 0) {
      homeLocator.handleAnswer(shard, reply.body(), scheduler.getNowNs());
    } else {
      shards.get(shard).handleReply(sender, reply, scheduler.getNowNs());
    }
  }

  private void refreshEpochs() {
    for (ShardClient shard : shards) {
      shard.getContact().refreshEpoch(scheduler.getNowNs());
    }
  }

  private void scheduleTick() {
    if (!isTickScheduled && totals.requestCount > 0) {
      isTickScheduled = true;
      scheduler.schedule(TICK_INTERVAL_NS, this::checkTimeouts);
    }
  }

  private void checkTimeouts() {
    isTickScheduled = false;
    long nowNs = scheduler.getNowNs();
    int count = 0;
    for (ShardClient shard : shards) {
      if (shard.getPendingCount() > 0) {
        shard.checkTimeouts(nowNs);
        count += shard.getContact().isLeaderMissing() ? shard.getPendingCount() : 0;
      }
    }
    blockedCount = count;
    homeLocator.probeIfDue(nowNs);
    scheduleTick();
  }

  private void pollContacts(List<LeaderContact> contacts, long deadlineNs, Runnable onDone) {
    scheduler.schedule(
        TICK_INTERVAL_NS,
        () -> {
          long nowNs = scheduler.getNowNs();
          contacts.removeIf(LeaderContact::isConfirmed);
          if (contacts.isEmpty() || isClosed || nowNs - deadlineNs >= 0) {
            onDone.run();
          } else {
            contacts.forEach(contact -> contact.refreshContact(nowNs));
            pollContacts(contacts, deadlineNs, onDone);
          }
        });
  }
}
