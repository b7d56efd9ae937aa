package dev.tenure.core.execution;

import dev.tenure.Timer;
import dev.tenure.core.ownership.DominatorRefresh;
import dev.tenure.core.ownership.SharedRefreshes;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.OutboxKeys;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One run's access to pending follow-up events.
 *
 * <p>A follow-up is a unit of {@link SystemContexts#OUTBOX}, so it commits or rolls back with its
 * sender. It has one of the {@link OutboxKeys}, and its value is a {@link FollowUp}. Its own run
 * and a cancellation both delete the unit under a guard, so exactly one of them commits.
 *
 * <p>A single sent call is on the shard that coordinates the sender. A stream of several is on its
 * target's shard, where each follows the last in one log, and need not wait for a replication
 * round. A stream with a timer is on the shard that the timer's id names.
 */
final class Outbox implements SharedRefreshes.FollowUps {
  private static final int DEAD_LETTER_PAGE_SIZE = 32;
  private static final Duration MAX_DELAY = Duration.ofDays(365_000);

  /** The shard and the key of the outbox unit. */
  private static final Pattern TIMER_ID = Pattern.compile("([0-9]{1,9})-([0-7][0-9a-f]{55})");

  private static final int MAX_REASON_LENGTH = 2_000;

  private static final int MAX_REPETITION_COUNT = 256;
  private static final int MAX_REPETITION_BYTES = 1 << 20;

  /** Counts for a call that is sent but not yet stored, apart from its arguments. */
  private static final int SENT_CALL_BYTES = 32;

  /** A call that this run has sent or scheduled. */
  private static final class SentCall {
    final Invocation invocation;
    final int sequence;
    final boolean isTimer;

    /** The key of a scheduled call, which is stored at once so that the run can cancel it. */
    final byte @Nullable [] key;

    List<ContextInstance> addressedInstances = List.of();
    List<FollowUp.Recipient> recipients = List.of();

    SentCall(Invocation invocation, int sequence, boolean isTimer, byte @Nullable [] key) {
      this.invocation = invocation;
      this.sequence = sequence;
      this.isTimer = isTimer;
      this.key = key;
    }
  }

  /** This run's calls to {@code target}, whose keys share {@code nonce}. */
  private static final class CallStream {
    final ContextKey target;
    final long nonce;
    final List<SentCall> calls = new ArrayList<>(1);

    /** The outbox of all its calls, once one has been scheduled. */
    @Nullable ContextUnits outbox;

    CallStream(ContextKey target, long nonce) {
      this.target = target;
      this.nonce = nonce;
    }
  }

  private final ApplicationCatalog catalog;
  private final Transaction transaction;
  private final Recipients recipients;
  private final EventInput input;
  private int sentCount;
  private @Nullable Invocation sender;

  /** The calls of this run, by target. */
  private @Nullable Map<ContextKey, CallStream> streams;

  Outbox(ContextTable table, EventInput input) {
    this.catalog = table.getCatalog();
    this.transaction = table.getTransaction();
    this.recipients = new Recipients(table);
    this.input = input;
  }

  /** Sets the application event that this run executes. */
  void setSender(Invocation event) {
    sender = event;
  }

  /** Sends {@code invocation}, which is due at once unless {@code delay} is positive. */
  Timer scheduleEvent(Duration delay, Invocation invocation) {
    if (delay.compareTo(MAX_DELAY) > 0) {
      throw new IllegalArgumentException(
          "delay must be at most " + MAX_DELAY.toDays() + " days, but is " + delay);
    }
    Duration minDelay = MAX_DELAY.negated();
    Instant dueTime = input.getTime().plus(delay.compareTo(minDelay) < 0 ? minDelay : delay);
    FollowUp followUp =
        new FollowUp(
            invocation, /* isTimer= */ invocation.kind() == Invocation.Kind.CALL, List.of());
    byte[] key = addFollowUp(OutboxKeys.DueTime.of(dueTime, input.timeUs()), followUp);
    if (invocation.kind() == Invocation.Kind.CALL) {
      addCall(new SentCall(invocation, 0, followUp.isTimer(), key));
    }
    int shard = openTimerOutbox(openStream(invocation.target())).getShard();
    return new Timer(dueTime, shard + "-" + HexFormat.of().formatHex(key));
  }

  /** Sends {@code invocation}, which cannot be cancelled. */
  void sendCall(Invocation invocation) {
    transaction.countBytes(SENT_CALL_BYTES + invocation.arguments().length);
    addCall(new SentCall(invocation, sentCount++, false, null));
  }

  @Override
  public byte[] sendRefresh(ContextUnits member) {
    Invocation refresh =
        SystemEvents.createDominatorRefresh(
            List.of(new DominatorRefresh.Task(member.getKey(), UnitKeys.MIN)));
    ContextUnits outbox = openOutbox(member);
    long nonce = OutboxKeys.computeNonce(input.randomSeed(), member.getKey());
    byte[] key = createUnusedKey(outbox, OutboxKeys.DueTime.IMMEDIATE, nonce, sentCount++);
    outbox.writeUnit(key, new FollowUp(refresh, false, List.of()).encode());
    return key;
  }

  @Override
  public boolean isPending(ContextUnits member, byte[] key) {
    return openOutbox(member).isUnitPresentOrAssume(key, true);
  }

  @Override
  public boolean isCurrentFollowUp(byte[] key) {
    return input.origin() == EventInput.Origin.FOLLOW_UP
        && Arrays.equals(key, OutboxKeys.removeShard(input.payload()));
  }

  /** Reads the recipients of this run's calls, before any deletion. One batch fetches for all. */
  void addressSentCalls() {
    if (streams == null) {
      return;
    }
    for (CallStream stream : streams.values()) {
      stream.calls.removeIf(
          call -> call.key != null && !openTimerOutbox(stream).isUnitPresent(call.key));
    }
    transaction.forEachBatchingMisses(
        streams.values(),
        stream ->
            transaction.forEachBatchingMisses(
                stream.calls,
                call ->
                    call.recipients =
                        recipients.readRecipients(call.invocation, call.addressedInstances)));
  }

  /** Stores this run's addressed calls, once its new contexts have their shards. */
  void storeSentCalls() {
    if (streams != null) {
      // In key order, each insertion into a large outbox finds the previous one's path in the CPU
      // cache.
      List<CallStream> sortedStreams = new ArrayList<>(streams.values());
      sortedStreams.sort((first, second) -> Long.compareUnsigned(first.nonce, second.nonce));
      sortedStreams.forEach(this::storeStream);
    }
  }

  boolean cancelTimer(Timer timer) {
    Matcher id = TIMER_ID.matcher(timer.id());
    if (!id.matches() || !StoredShardCount.hasShard(transaction, Integer.parseInt(id.group(1)))) {
      throw new IllegalArgumentException(
          "timer id '" + timer.id() + "' was not assigned by this cluster");
    }
    ContextUnits outbox =
        transaction.openSystemContext(Integer.parseInt(id.group(1)), SystemContexts.OUTBOX);
    byte[] key = HexFormat.of().parseHex(id.group(2));
    boolean isPending = outbox.isUnitPresentOrAssume(key, true);
    if (isPending) {
      outbox.deleteUnit(key);
    }
    return isPending;
  }

  /**
   * Removes those of the coordinator's timers with {@code keys} whose target was deleted, and
   * returns their count.
   */
  int removeEndedTimers(List<byte[]> keys) {
    transaction.getView().omitLargeFields();
    ContextUnits outbox = openLocalContext(SystemContexts.OUTBOX);
    List<byte[]> endedKeys = new ArrayList<>();
    transaction.forEachBatchingMisses(
        keys,
        key -> {
          byte[] value = outbox.readUnit(key);
          if (value != null && recipients.hasEnded(FollowUp.decode(value))) {
            endedKeys.add(key);
          }
        });
    endedKeys.forEach(outbox::deleteUnit);
    return endedKeys.size();
  }

  /**
   * Removes the follow-up with {@code key}, which may be qualified, and returns it, or null if it
   * is gone.
   */
  @Nullable FollowUp takeFollowUp(byte[] key) {
    int shard = OutboxKeys.getShard(key, transaction.getView().getCoordinatorShard());
    ContextUnits outbox = transaction.openSystemContext(shard, SystemContexts.OUTBOX);
    byte[] unitKey = OutboxKeys.removeShard(key);
    byte[] value = outbox.readUnit(unitKey);
    outbox.deleteUnit(unitKey);
    return value == null ? null : FollowUp.decode(value);
  }

  /**
   * Replaces the follow-up with {@code key}, unless it is gone, by a dead letter of the
   * coordinator's shard.
   */
  void storeDeadLetter(byte[] key, String reason) {
    storeDeadLetter(key, reason, /* stackTrace= */ "");
  }

  void storeDeadLetter(byte[] key, String reason, String stackTrace) {
    FollowUp followUp = takeFollowUp(key);
    if (followUp != null) {
      byte[] letterKey = OutboxKeys.removeShard(key);
      DeadLetter letter =
          new DeadLetter(
              HexFormat.of().formatHex(letterKey),
              input.getTime(),
              catalog.describeContext(followUp.invocation().target()),
              catalog.getMethods().describeMethod(followUp.invocation()),
              reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)),
              stackTrace);
      openLocalContext(SystemContexts.DEAD_LETTERS)
          .writeUnit(letterKey, letter.encode(followUp.encode()).value());
    }
  }

  /**
   * Turns the follow-ups that directly follow the one with {@code key} in its batch, and equal it,
   * into dead letters. Call it before that follow-up is removed. It has no effect for a qualified
   * key, since the scan of another shard's outbox could miss.
   */
  void storeRepetitionsAsDeadLetters(byte[] key, String reason) {
    if (OutboxKeys.isQualified(key)) {
      return;
    }
    ContextUnits outbox = openLocalContext(SystemContexts.OUTBOX);
    byte[] value = outbox.readUnit(key);
    if (value == null) {
      return;
    }
    byte[] end = UnitKeys.getPrefixEnd(OutboxKeys.getBatchPrefix(key));
    byte[] previousKey = key;
    for (int count = Math.min(MAX_REPETITION_COUNT, MAX_REPETITION_BYTES / value.length);
        count > 0;
        count--) {
      List<Unit> next =
          transaction
              .getView()
              .scanUnits(
                  outbox.getShard(),
                  SystemContexts.OUTBOX,
                  UnitKeys.getSuccessor(previousKey),
                  end,
                  false,
                  1);
      if (next.isEmpty() || !Arrays.equals(next.getFirst().value(), value)) {
        return;
      }
      previousKey = next.getFirst().key();
      // Loads the unit without a miss, which a run that has ended cannot handle.
      outbox.readUnitOrAssume(previousKey, value);
      storeDeadLetter(previousKey, reason);
    }
  }

  /** Returns a page of the dead letters of the coordinator's shard, without their invocations. */
  List<Unit> listDeadLetters(byte[] previousKey) {
    List<Unit> page =
        openLocalContext(SystemContexts.DEAD_LETTERS)
            .scanUnits(
                UnitKeys.getSuccessor(previousKey), UnitKeys.MAX, false, DEAD_LETTER_PAGE_SIZE);
    return page.stream().map(unit -> DeadLetter.decode(unit).encode(new byte[0])).toList();
  }

  /** Removes a dead letter of the coordinator's shard, if it is there. */
  void resolveDeadLetter(byte[] key, boolean isRetried) {
    ContextUnits letters = openLocalContext(SystemContexts.DEAD_LETTERS);
    byte[] letter = letters.readUnit(key);
    letters.deleteUnit(key);
    if (letter != null && isRetried) {
      FollowUp failed = DeadLetter.decodeFollowUp(new Unit(key, letter));
      addFollowUp(OutboxKeys.DueTime.IMMEDIATE, failed.createRetry());
    }
  }

  private void addCall(SentCall call) {
    call.addressedInstances = recipients.findAddressedInstances(call.invocation);
    openStream(call.invocation.target()).calls.add(call);
  }

  private CallStream openStream(ContextKey target) {
    if (streams == null) {
      streams = new LinkedHashMap<>();
    }
    return streams.computeIfAbsent(target, this::createStream);
  }

  private CallStream createStream(ContextKey target) {
    return new CallStream(target, OutboxKeys.computeNonce(input.randomSeed(), target));
  }

  private void storeStream(CallStream stream) {
    ContextUnits outbox =
        stream.outbox != null
            ? stream.outbox
            : openOutbox(stream.calls.size() > 1 ? findHomeUnits(stream.target) : null);
    for (SentCall call : stream.calls) {
      byte[] key = call.key;
      if (key == null) {
        transaction.countBytes(-SENT_CALL_BYTES - call.invocation.arguments().length);
        key = createUnusedKey(outbox, OutboxKeys.DueTime.IMMEDIATE, stream.nonce, call.sequence);
      }
      outbox.writeUnit(key, new FollowUp(call.invocation, call.isTimer, call.recipients).encode());
    }
  }

  /**
   * Prefers the shard of the sender's routing context, because the coordinator may be an unrelated
   * shard that an idempotency key has selected.
   */
  private ContextUnits openTimerOutbox(CallStream stream) {
    if (stream.outbox == null) {
      stream.outbox =
          openOutbox(sender == null ? null : findHomeUnits(sender.findRoutingContext()));
    }
    return stream.outbox;
  }

  /** Returns null unless the run uses {@code context}, and that exists. */
  private @Nullable ContextUnits findHomeUnits(ContextKey context) {
    if (!transaction.isOpen(context)) {
      return null;
    }
    ContextUnits units = transaction.openContext(context);
    return units.isResident() ? units : null;
  }

  /** Opens the outbox on the shard of {@code home}, or on the coordinator's if that is null. */
  private ContextUnits openOutbox(@Nullable ContextUnits home) {
    return home == null
        ? openLocalContext(SystemContexts.OUTBOX)
        : transaction.openSystemContext(home.getShard(), SystemContexts.OUTBOX);
  }

  private byte[] addFollowUp(OutboxKeys.DueTime dueTime, FollowUp followUp) {
    CallStream stream = openStream(followUp.invocation().target());
    ContextUnits outbox = openTimerOutbox(stream);
    byte[] key = createUnusedKey(outbox, dueTime, stream.nonce, sentCount++);
    outbox.writeUnit(key, followUp.encode());
    return key;
  }

  private byte[] createUnusedKey(
      ContextUnits outbox, OutboxKeys.DueTime dueTime, long nonce, int sequence) {
    for (int candidate = sequence; ; candidate = sentCount++) {
      byte[] key = OutboxKeys.createKey(dueTime, input.timeUs() / 1_000, nonce, candidate);
      if (!outbox.isUnitPresentOrAssume(key, false)) {
        return key;
      }
    }
  }

  private ContextUnits openLocalContext(ContextKey context) {
    return transaction.openSystemContext(transaction.getView().getCoordinatorShard(), context);
  }
}
