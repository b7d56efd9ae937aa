package dev.tenure.core.commit;

import dev.tenure.core.access.AccessTable;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.MemoryAccount;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.flow.FlowHost;
import dev.tenure.core.flow.QueueDelays;
import dev.tenure.core.flow.Stall;
import dev.tenure.core.flow.Ticker;
import dev.tenure.core.partition.PartitionLog;
import dev.tenure.core.partition.SubscriberMemory;
import dev.tenure.core.partition.SubscriptionServer;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ClaimCursor;
import java.util.Arrays;
import java.util.List;

/** What the components of one shard's leader share during one term. Event loop only. */
public final class LeaderTerm implements FlowHost {
  /** The parts of the leader that lie above the commit protocol. */
  public interface Hooks {
    /** Checks timeouts, and returns whether any are still pending. */
    boolean onTick(long nowNs);

    /**
     * Returns whether an attempt, coordinated here or not, may still write the outcome unit of
     * {@code claim}.
     */
    boolean isOutcomeOpen(ClaimCursor claim, boolean isCoordinatedHere);

    /** Stores a decided outcome, in the same log entry as the event's effects. */
    void storeOutcome(ClaimCursor claim, byte[] outcome, boolean isCoordinatedHere);

    /** Reports the applied {@code claims} on the outbox. */
    void onOutboxChanged(List<Claim> claims);

    /** Returns whether {@code followUp}, a unit of the outbox, only refreshes dominators. */
    boolean isDominatorRefresh(byte[] followUp);
  }

  final SliceQueue slices = new SliceQueue(this);
  final ShardUnits units;
  final AttemptRecords records;
  final CommitHistory history;
  final Acknowledgments acknowledgments;
  final Counters.Counter onePhaseCounter;
  final PartitionLog partitions;
  final PublicationOrder publications = new PublicationOrder();

  private final int shard;
  private final long term;
  private final Environment environment;
  private final ShardLinks links;
  private final ProtocolOptions options;

  /** A bit for each enabled feature, since every event asks for several. */
  private final int featureBits;

  private final ShardLog log;
  private final AccessTable accessTable;

  private final Hooks hooks;
  private final TermMemory memory;
  private final ClaimCursor cursor = new ClaimCursor();
  private final Ticker ticker;
  private final SubscriptionServer subscriptions;
  private QueueDelays queueDelays = QueueDelays.NONE;
  private boolean isEnded;

  public LeaderTerm(
      int shard,
      long term,
      Environment environment,
      ShardLinks links,
      ProtocolOptions options,
      ShardLog log,
      NodeMemory nodeMemory,
      Hooks hooks) {
    this.shard = shard;
    this.term = term;
    this.environment = environment;
    this.links = links;
    this.options = options;
    this.featureBits =
        Arrays.stream(ProtocolOptions.Feature.values())
            .filter(options::isEnabled)
            .mapToInt(feature -> 1 << feature.ordinal())
            .sum();
    this.log = log;
    this.hooks = hooks;
    this.ticker = new Ticker(environment.scheduler(), nowNs -> !isEnded && hooks.onTick(nowNs));
    this.memory = new TermMemory(nodeMemory, shard);
    this.acknowledgments = new Acknowledgments(this);
    this.onePhaseCounter = environment.counters().getCounter("coordinator.one_phase_commits");
    this.records = new AttemptRecords(log);
    this.history = new CommitHistory(log, shard, links.getShardLayout());
    this.accessTable =
        new AccessTable(log.getStore(), environment.scheduler(), environment.counters());
    this.partitions =
        new PartitionLog(log, links.getShardLayout().hashShardCount(), environment.counters());
    this.subscriptions =
        new SubscriptionServer(
            log,
            partitions,
            accessTable.getGates()::trackWriters,
            new SubscriberMemory(
                memory.getBatchAccount(), memory.getPollAccount(), memory::hasRoomForReply),
            environment.scheduler(),
            environment.counters());
    this.units = new ShardUnits(this, log, accessTable.getValidator());
  }

  @Override
  public int getShard() {
    return shard;
  }

  public long getTerm() {
    return term;
  }

  @Override
  public Environment getEnvironment() {
    return environment;
  }

  public ShardLinks getLinks() {
    return links;
  }

  public ProtocolOptions getOptions() {
    return options;
  }

  public boolean isEnabled(ProtocolOptions.Feature feature) {
    return (featureBits & (1 << feature.ordinal())) != 0;
  }

  public ShardLog getLog() {
    return log;
  }

  public UnitStore getStore() {
    return log.getStore();
  }

  public TermMemory getMemory() {
    return memory;
  }

  public SubscriptionServer getSubscriptions() {
    return subscriptions;
  }

  public AccessTable getAccessTable() {
    return accessTable;
  }

  /** Returns the latest time that an event has read and then written to this shard. */
  public long getLatestTimeUs() {
    return WriteTimes.readLatestTimeUs(log);
  }

  /** Returns whether the store has only part of a decided event's changes to the outbox. */
  public boolean isOutboxIncomplete() {
    return units.deferredOutboxCount > 0;
  }

  /** Returns a cursor for an iteration that calls nothing else that borrows it. */
  public ClaimCursor borrowCursor() {
    return cursor;
  }

  /** Keeps the cursors of each shard from retaining its last plan. None may be in use. */
  public void releaseCursors() {
    cursor.releaseData();
    units.releaseCursors();
    accessTable.releaseCursors();
  }

  public long getNowNs() {
    return environment.scheduler().getNowNs();
  }

  /** Returns when the message that is being handled reached this node. */
  public long getArrivalNs() {
    return getNowNs() - environment.network().getInputDelayNs();
  }

  public void incrementCounter(String name) {
    environment.counters().increment(name);
  }

  /** Sets what messages report until the next tick. Hand-downs queue for {@code handDownWaitNs}. */
  public void updateQueueDelays(long handDownWaitNs, boolean isSpreading) {
    long loopNs = ticker.getQueueDelayNs();
    queueDelays =
        new QueueDelays(
            isSpreading ? QueueDelays.weighForSpreading(loopNs) : loopNs,
            Math.max(loopNs, handDownWaitNs));
  }

  public void sendMessage(int toShard, ShardMessage message, Urgency urgency) {
    QueueDelays delays =
        message instanceof ShardMessage.Prepare
            ? queueDelays.withDeferral(links.getSendWindow(toShard).getWaitNs())
            : queueDelays;
    links.sendToLeader(new Envelope(shard, toShard, message, delays), urgency);
  }

  /**
   * Sends to the node from which {@code toShard} last wrote, which is more certain than the router.
   */
  public void sendReply(Address node, int toShard, ShardMessage message, Urgency urgency) {
    links.sendToNode(node, new Envelope(shard, toShard, message, queueDelays), urgency);
  }

  /** Runs {@code task} after {@code delayNs}, unless the term has ended by then. */
  public Scheduler.Cancellable scheduleTask(long delayNs, Runnable task) {
    return environment.scheduler().schedule(delayNs, limitToTerm(task));
  }

  @Override
  public void runBeforeFlush(Runnable task) {
    environment.scheduler().runBeforeFlush(limitToTerm(task));
  }

  /** Starts ticking, which continues while timeouts are pending. An idle shard has no tick. */
  public void requestTick() {
    ticker.requestTick();
  }

  @Override
  public Ticker getTicker() {
    return ticker;
  }

  @Override
  public boolean hasRoomForRequest(long byteCount) {
    return memory.hasRoomForRequest(byteCount);
  }

  @Override
  public void addRequestBytes(long byteCount) {
    memory.addRequestBytes(byteCount);
  }

  @Override
  public MemoryAccount getEventAccount() {
    return memory.getSmallEventAccount();
  }

  @Override
  public boolean hasShardFailed(int otherShard) {
    return links.isSilent(otherShard)
        && (!ticker.wasLatelyBusy() || links.isLeaderLost(otherShard));
  }

  @Override
  public boolean isShardBacklogged(int otherShard) {
    return links.getSendWindow(otherShard).isBacklogged();
  }

  @Override
  public Refusal createStallRefusal(Stall stall) {
    return links.createStallRefusal(stall);
  }

  boolean isEnded() {
    return isEnded;
  }

  public void endTerm() {
    isEnded = true;
    memory.close();
    subscriptions.close();
    accessTable.getGates().close();
  }

  private Runnable limitToTerm(Runnable task) {
    return () -> {
      if (!isEnded) {
        task.run();
      }
    };
  }

  Hooks getHooks() {
    return hooks;
  }
}
