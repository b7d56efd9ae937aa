package dev.tenure.core.execution;

import dev.tenure.Timer;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One run's access to pending follow-up events.
 *
 * <p>A follow-up is a unit of {@link SystemContexts#OUTBOX} on the shard that coordinated its
 * sender, so it commits or rolls back with the sender. Its key is the due time, the time of
 * sending, the sender's seed and a sequence number, and its value is an {@link Invocation}. Its own
 * run and a cancellation both delete the unit under a guard, so exactly one of them commits.
 */
final class Outbox {
  private static final int DEAD_LETTER_PAGE_SIZE = 32;
  private static final Duration MAX_DELAY = Duration.ofDays(365_000);

  /** The shard and the key of the outbox unit. */
  private static final Pattern TIMER_ID = Pattern.compile("([0-9]{1,9})-([0-7][0-9a-f]{55})");

  private final Transaction transaction;
  private final EventInput input;
  private int sentCount;

  Outbox(Transaction transaction, EventInput input) {
    this.transaction = transaction;
    this.input = input;
  }

  Timer scheduleEvent(Duration delay, Invocation invocation) {
    if (delay.isNegative() || delay.compareTo(MAX_DELAY) > 0) {
      throw new IllegalArgumentException(
          "delay must be from 0 to " + MAX_DELAY.toDays() + " days, but is " + delay);
    }
    Instant dueTime = Instant.ofEpochMilli(input.timeMs()).plus(delay);
    // An event with no delay is due at time 0, so that no jump of a clock postpones it.
    long dueMs = delay.isZero() ? 0 : dueTime.plusNanos(999_999).toEpochMilli();
    ContextUnits outbox = openLocalContext(SystemContexts.OUTBOX);
    byte[] key;
    do {
      key =
          new ByteWriter(32)
              .writeLong(dueMs)
              .writeLong(input.timeMs())
              .writeLong(input.randomSeed())
              .writeInt(sentCount++)
              .toByteArray();
    } while (outbox.isUnitPresent(key));
    outbox.writeUnit(key, invocation.encode());
    return new Timer(dueTime, outbox.getShard() + "-" + HexFormat.of().formatHex(key));
  }

  boolean cancelTimer(Timer timer) {
    Matcher id = TIMER_ID.matcher(timer.id());
    if (!id.matches() || Integer.parseInt(id.group(1)) >= transaction.getView().getShardCount()) {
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
   * Removes the follow-up that this run executes, and returns its invocation, or null if it is
   * gone.
   */
  byte @Nullable [] takeFollowUp() {
    ContextUnits outbox = openLocalContext(SystemContexts.OUTBOX);
    byte[] invocation = outbox.readUnit(input.payload());
    outbox.deleteUnit(input.payload());
    return invocation;
  }

  /** Replaces the follow-up that this run executes by a dead letter with the same key. */
  void storeDeadLetter(String target, String method, String reason) {
    byte[] invocation = takeFollowUp();
    if (invocation != null) {
      DeadLetter letter =
          new DeadLetter(
              HexFormat.of().formatHex(input.payload()),
              Instant.ofEpochMilli(input.timeMs()),
              target,
              method,
              reason);
      openLocalContext(SystemContexts.DEAD_LETTERS)
          .writeUnit(input.payload(), letter.encode(invocation).value());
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

  /** Removes a dead letter of the coordinator's shard, and returns whether it was there. */
  boolean resolveDeadLetter(byte[] key, boolean isRetried) {
    ContextUnits letters = openLocalContext(SystemContexts.DEAD_LETTERS);
    byte[] letter = letters.readUnit(key);
    letters.deleteUnit(key);
    if (letter != null && isRetried) {
      scheduleEvent(Duration.ZERO, DeadLetter.decodeInvocation(new Unit(key, letter)));
    }
    return letter != null;
  }

  private ContextUnits openLocalContext(ContextKey context) {
    return transaction.openSystemContext(transaction.getView().getCoordinatorShard(), context);
  }
}
