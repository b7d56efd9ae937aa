package dev.tenure.core.backup;

import dev.tenure.core.admin.AdminCommand;
import dev.tenure.core.admin.AdminRegistry;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Message;
import dev.tenure.core.replication.Replica;
import dev.tenure.core.replication.SnapshotCursor;
import dev.tenure.core.replication.StateMachine;
import dev.tenure.core.store.ReplicatedStore;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.unit.ShardLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the backup, restore and recovery commands for the shards that one node leads. Event loop
 * only.
 *
 * <p>It intercepts the calls between each shard and its replica, so the commit protocol is unaware
 * of it. The first argument of every command is the shard, as four bytes.
 */
public final class BackupService {
  /** The number of shards that this node leads, and that run no events until a restore ends. */
  public static final String FENCED_SHARDS_GAUGE = "backup.fenced_shards";

  /** The number of shards that this node leads, and that run no events until a recovery ends. */
  public static final String RECOVERING_SHARDS_GAUGE = "recovery.fenced_shards";

  private final Environment environment;
  private final Supplier<ShardLayout> layouts;
  private final IntFunction<StorageLevel> storageLevels;
  private final BackupSpools spools;
  private final Map<Integer, BackupSource> sourcesByShard = new HashMap<>();
  private final Map<Integer, Term> termsByShard = new HashMap<>();

  private interface Handler {
    Message handleCommand(Term term, ByteReader arguments);
  }

  private interface StreamHandler {
    void handleCommand(BackupSource source, ByteReader arguments, Consumer<AdminResult> callback);
  }

  private enum ReplyMode {
    IMMEDIATE,
    /** Once every write so far is committed, and a majority has confirmed the term. */
    CONFIRMED
  }

  /** {@code diskBytes} is how much the files on {@code disk} can total. */
  public BackupService(
      Environment environment,
      Disk disk,
      long diskBytes,
      Supplier<ShardLayout> layouts,
      IntFunction<StorageLevel> storageLevels) {
    this.storageLevels = storageLevels;
    this.environment = environment;
    this.layouts = layouts;
    this.spools = new BackupSpools(environment, disk, diskBytes);
    environment
        .counters()
        .registerGauge(
            RECOVERING_SHARDS_GAUGE,
            () -> termsByShard.values().stream().filter(term -> term.recovery.isFenced()).count());
    environment.counters().registerGauge(FENCED_SHARDS_GAUGE, this::countFencedShards);
  }

  /** Returns the state machine to replicate instead of {@code store}. */
  public StateMachine wrapStateMachine(int shard, ReplicatedStore store) {
    return new Interceptor(shard, store);
  }

  public void registerCommands(AdminRegistry registry) {
    registry.registerCommand(
        BackupSource.OPEN, createCommand(ReplyMode.IMMEDIATE, Term::handleOpen));
    registry.registerCommand(BackupSource.READ, createStreamCommand(BackupSource::handleRead));
    registry.registerCommand(
        BackupSource.PAUSE,
        createCommand(ReplyMode.IMMEDIATE, (term, input) -> term.source.handlePause(input)));
    registry.registerCommand(
        BackupSource.KEEP_ALIVE, createStreamCommand(BackupSource::handleKeepAlive));
    // The confirmation proves that no other leader appended during the pause.
    registry.registerCommand(
        BackupSource.RESUME,
        createCommand(
            ReplyMode.CONFIRMED, (term, input) -> term.source.handleResume(input, layouts.get())));
    registry.registerCommand(BackupSource.CLOSE, createStreamCommand(BackupSource::handleClose));
    registry.registerCommand(
        RestoreTarget.INSPECT, createStoreCommand((term, _) -> term.target.getStatus()));
    registry.registerCommand(
        RestoreTarget.STEP, createStoreCommand((term, input) -> term.target.handleStep(input)));
    Map<String, Handler> recoveryHandlers =
        Map.ofEntries(
            Map.entry(RecoveryTarget.INSPECT, (term, _) -> term.recovery.handleInspect()),
            Map.entry(RecoveryTarget.READ, (term, input) -> term.recovery.handleRead(input)),
            Map.entry(RecoveryTarget.WRITE, (term, input) -> term.recovery.handleWrite(input)),
            Map.entry(RecoveryTarget.ERASE, (term, input) -> term.recovery.handleErase(input)),
            Map.entry(
                RecoveryTarget.ERASE_DROPPED_STATE,
                (term, input) -> term.recovery.handleEraseDroppedState(input)),
            Map.entry(
                RecoveryTarget.DROP_COPIES, (term, input) -> term.recovery.handleDropCopies(input)),
            Map.entry(RecoveryTarget.SCAN, (term, input) -> term.recovery.handleScan(input)),
            Map.entry(
                RecoveryTarget.SCAN_EDGES, (term, input) -> term.recovery.handleScanEdges(input)),
            Map.entry(
                RecoveryTarget.COUNT_COMMITS,
                (term, input) -> term.recovery.handleCountCommits(input)),
            Map.entry(
                RecoveryTarget.LIST_SHARES, (term, input) -> term.recovery.handleListShares(input)),
            Map.entry(
                RecoveryTarget.LIST_SUBSCRIPTIONS,
                (term, input) -> term.recovery.handleListSubscriptions(input)),
            Map.entry(
                RecoveryTarget.REPLACE_SUBSCRIPTIONS,
                (term, input) -> term.recovery.handleReplaceSubscriptions(input)),
            Map.entry(
                RecoveryTarget.READ_RING, (term, input) -> term.recovery.handleReadRing(input)),
            Map.entry(
                RecoveryTarget.COUNT_REFERENCES,
                (term, input) -> term.recovery.handleCountReferences(input)),
            Map.entry(RecoveryTarget.FINISH, (term, input) -> term.recovery.handleFinish(input)));
    recoveryHandlers.forEach(
        (name, handler) -> registry.registerCommand(name, createStoreCommand(handler)));
  }

  private long countFencedShards() {
    return termsByShard.values().stream()
        .filter(term -> RestoreMarker.readFrom(term.log.getStore()).isFenced())
        .count();
  }

  /** Creates a command that reads or writes units without taking access to them. */
  private AdminCommand createStoreCommand(Handler handler) {
    return createCommand(
        ReplyMode.CONFIRMED,
        (term, arguments) -> {
          term.log.finishDeferredWrites();
          return handler.handleCommand(term, arguments);
        });
  }

  /** Creates a command that a former leader answers too, while it has the shard's stream. */
  private AdminCommand createStreamCommand(StreamHandler handler) {
    return (arguments, callback) -> {
      BackupSource source = sourcesByShard.get(arguments.readInt());
      if (source == null || !source.isServing()) {
        callback.accept(AdminResult.ofNotLeader());
      } else {
        handler.handleCommand(source, arguments, callback);
      }
    };
  }

  private AdminCommand createCommand(ReplyMode mode, Handler handler) {
    return (arguments, callback) -> {
      Term term = termsByShard.get(arguments.readInt());
      if (term == null) {
        callback.accept(AdminResult.ofNotLeader());
        return;
      }
      AdminResult result = AdminResult.ofSuccess(handler.handleCommand(term, arguments));
      if (mode == ReplyMode.IMMEDIATE) {
        callback.accept(result);
      } else {
        term.replyAfterConfirmation(result, callback);
      }
    };
  }

  /** One term in which this node leads a shard. */
  private final class Term {
    final PausableReplica replica;
    final ShardLog log;
    final BackupSource source;
    final RestoreTarget target;
    final RecoveryTarget recovery;
    final boolean isRecovering;
    final List<Consumer<AdminResult>> pendingCallbacks = new ArrayList<>();

    Term(ReplicatedStore store, PausableReplica replica, int shard, long number) {
      this.replica = replica;
      this.log = store.getLog();
      this.recovery = new RecoveryTarget(log, shard, layouts, number);
      this.isRecovering = recovery.isFenced();
      this.source = sourcesByShard.computeIfAbsent(shard, _ -> new BackupSource(spools, shard));
      source.onLeadershipAcquired(store, replica);
      this.target = new RestoreTarget(log, () -> storageLevels.apply(shard));
    }

    Message handleOpen(ByteReader arguments) {
      if (isRecovering) {
        throw new IllegalArgumentException(
            "its recovery is unfinished; run 'tenure recover' again");
      }
      return source.handleOpen(arguments);
    }

    void replyAfterConfirmation(AdminResult result, Consumer<AdminResult> callback) {
      pendingCallbacks.add(callback);
      boolean needsNewTerm = target.needsNewTerm() || recovery.needsNewTerm();
      Runnable reply =
          () -> {
            if (needsNewTerm && pendingCallbacks.contains(callback)) {
              replica.resignLeadership(); // The next leader answers the retransmitted command.
            } else if (pendingCallbacks.remove(callback)) {
              callback.accept(result);
            }
          };
      log.runAfterConfirmation(() -> environment.scheduler().execute(reply));
    }

    void close() {
      replica.close();
      source.onLeadershipLost();
      pendingCallbacks.forEach(callback -> callback.accept(AdminResult.ofNotLeader()));
      pendingCallbacks.clear();
    }
  }

  private final class Interceptor implements StateMachine {
    private final int shard;
    private final ReplicatedStore store;
    private @Nullable Term term;

    Interceptor(int shard, ReplicatedStore store) {
      this.shard = shard;
      this.store = store;
    }

    @Override
    public void applyEntry(ByteReader entry) {
      if (term != null) {
        term.source.onEntryCommitted(entry);
      }
      store.applyEntry(entry);
    }

    @Override
    public boolean applyEntrySlice(ByteReader entry) {
      return term != null
          ? StateMachine.super.applyEntrySlice(entry)
          : store.applyEntrySlice(entry);
    }

    @Override
    public void onLeadershipAcquired(Replica replica, long termNumber) {
      PausableReplica pausable = new PausableReplica(replica, environment.scheduler());
      store.onLeadershipAcquired(pausable, termNumber);
      term = new Term(store, pausable, shard, termNumber);
      termsByShard.put(shard, term);
    }

    @Override
    public void onLeadershipLost() {
      Objects.requireNonNull(termsByShard.remove(shard)).close();
      term = null;
      store.onLeadershipLost();
    }

    @Override
    public SnapshotCursor openSnapshot() {
      return store.openSnapshot();
    }

    @Override
    public void clearState() {
      store.clearState();
    }

    @Override
    public void restoreChunk(byte[] chunk) {
      store.restoreChunk(chunk);
    }
  }
}
