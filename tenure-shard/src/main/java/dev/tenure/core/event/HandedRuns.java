package dev.tenure.core.event;

import dev.tenure.core.access.Demand;
import dev.tenure.core.access.GuardValidator;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.refusal.RequiredRoles;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunReport;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sender's runs of a handed-down event. The anchor's shard uses one in place of a run of its
 * own if the guards on that shard hold. Its plan is validated like any other, so where the code ran
 * affects no result.
 *
 * <p>A contended counter keeps crossing its limit, so the sender cannot know on which side it will
 * be. It sends a run for each side.
 */
final class HandedRuns {
  private static final int MAX_RUN_BYTES = 4 << 10;

  /** A farther bound is that of the counter's type, which no event reaches. */
  private static final long MAX_BOUND_DISTANCE = 1 << 30;

  private HandedRuns() {}

  /** Returns the runs to send with {@code proposal} to the shard of {@code anchor}. */
  static List<byte[]> encodeRuns(
      EventCoordinator events, Proposal proposal, Planner planner, int shard, ContextKey anchor) {
    RunResult.Planned run = proposal.findRun();
    if (run == null || !isReusable(events, proposal, anchor)) {
      return List.of();
    }
    ContextClaims claims = findClaims(run, anchor);
    ClaimCursor claim = claims == null ? null : findContendedClaim(events, claims);
    if (claims == null || claim == null || claim.getGuardTag() != GuardTag.INTERVAL) {
      return List.of(encodeRun(run, shard, anchor));
    }
    RunResult.Planned other =
        runBeyondBound(events, planner, claims, claim.copyKey(), claim.getMin(), claim.getMax());
    return other == null
        ? List.of(encodeRun(run, shard, anchor))
        : List.of(encodeRun(run, shard, anchor), encodeRun(other, shard, anchor));
  }

  /** Returns whether the run of {@code proposal} is likely to be valid at {@code anchor}. */
  static boolean isReusable(EventCoordinator events, Proposal proposal, ContextKey anchor) {
    RunResult.Planned run = proposal.findRun();
    if (run == null || proposal.getPlan().timeUs() != Demand.NO_TIME || !isPortable(run)) {
      return false;
    }
    ContextClaims claims = findClaims(run, anchor);
    ClaimCursor claim = claims == null ? null : findContendedClaim(events, claims);
    // The anchor's other events replace a value that this one has read before it arrives.
    return claim == null
        || !claim.hasEffect()
        || claim.getGuardTag() == GuardTag.INTERVAL
        || claim.getGuardTag() == GuardTag.ANY;
  }

  /** Returns the {@code encoded} run, or null if a guard on the shard of {@code leader} fails. */
  static RunResult.@Nullable Planned readValidRun(
      byte[] encoded, int senderShard, LeaderTerm leader) {
    ByteReader reader = new ByteReader(encoded);
    GuardValidator validator = leader.getAccessTable().getValidator();
    int contextCount = reader.readCount();
    List<ContextClaims> contexts = new ArrayList<>(contextCount + 1);
    for (int index = 0; index < contextCount; index++) {
      int shard = reader.readVarInt();
      ContextClaims claims = ContextClaims.readFrom(reader, shard, leader.borrowCursor());
      if (shard == leader.getShard() && !validator.tryMarkValid(claims)) {
        return null;
      } else if (shard == senderShard) {
        // The next event that needs the context brings its state.
        claims.skipCacheUpdate();
      }
      contexts.add(claims);
    }
    return new RunResult.Planned(
        new Footprint(contexts),
        reader.readBoolean(),
        reader.readBytes(),
        readReport(reader),
        RequiredRoles.readRemaining(reader));
  }

  /** Returns a cursor at the claim for which the event is handed down, or null. */
  private static @Nullable ClaimCursor findContendedClaim(
      EventCoordinator events, ContextClaims claims) {
    byte[] key = events.contendedUnits.findMarkedKey(claims.context());
    ClaimCursor claim = events.leader.borrowCursor();
    if (key == null || !claim.moveTo(claims).advanceTo(key)) {
      key = NearLimits.findKey(claims, events);
    }
    return key != null && claim.moveTo(claims).advanceTo(key) ? claim : null;
  }

  private static boolean isPortable(RunResult.Planned run) {
    long byteCount = run.result().length;
    for (ContextClaims claims : run.footprint().contexts()) {
      byteCount += claims.getByteCount();
      if (claims.context().isSystem() && !claims.context().equals(SystemContexts.APPLICATION)) {
        return false;
      }
    }
    RunReport.UndeclaredException exception = run.report().undeclaredException();
    return byteCount <= MAX_RUN_BYTES
        && run.report().lines().isEmpty()
        && (exception == null || exception.stackTrace() == null);
  }

  /**
   * Runs the event on a view in which the counter {@code key} is just beyond the nearer of the
   * bounds {@code min} and {@code max}. Returns null if that is far, may not fit the field's type,
   * or the run cannot be sent.
   */
  private static RunResult.@Nullable Planned runBeyondBound(
      EventCoordinator events,
      Planner planner,
      ContextClaims claims,
      byte[] key,
      long min,
      long max) {
    UnitCache cache = events.nodeState.getCache();
    // The runs may create one context with different final fields, which only its incarnation
    // guards.
    planner.advanceSeed();
    EventInput input = planner.createInput();
    byte[] cached = cache.findValue(claims.shard(), claims.context(), key);
    if (!input.isOnEventLoop() || cached == null || !CounterCodec.isCounter(cached, 0)) {
      return null;
    }
    long value = CounterCodec.decode(cached);
    long bound = Math.abs((double) value - min) < Math.abs((double) max - value) ? min : max;
    long assumed = bound == max ? max + 1 : min - 1;
    // Only a value outside the range of an int shows that the field is a long.
    if (Math.abs((double) value - assumed) > MAX_BOUND_DISTANCE
        || (value == (int) value && assumed != (int) assumed)) {
      return null;
    }
    PlanningView view = new PlanningView(events.nodeState, events.leader.getShard());
    view.missLargeValues();
    events.runCounter.increment();
    view.overrideUnit(claims.context(), new Unit(key, CounterCodec.encode(assumed)));
    RunResult result = planner.runEvent(input, view);
    return result instanceof RunResult.Planned run && !view.hasReadTime() && isPortable(run)
        ? run
        : null;
  }

  private static @Nullable ContextClaims findClaims(RunResult.Planned run, ContextKey context) {
    for (ContextClaims claims : run.footprint().contexts()) {
      if (claims.context().equals(context)) {
        return claims;
      }
    }
    return null;
  }

  private static byte[] encodeRun(RunResult.Planned run, int anchorShard, ContextKey anchor) {
    // The claims that are most likely to be stale come first, so that the rest need not be read.
    List<ContextClaims> contexts = new ArrayList<>(run.footprint().contexts());
    contexts.sort(
        Comparator.comparingInt(
            claims -> claims.context().equals(anchor) ? 0 : claims.shard() == anchorShard ? 1 : 2));
    ByteWriter writer = new ByteWriter().writeVarInt(contexts.size());
    for (ContextClaims claims : contexts) {
      // Every shard has the application's version, and a run guards that of its coordinator.
      claims.writeTo(
          writer.writeVarInt(claims.context().isSystem() ? anchorShard : claims.shard()));
    }
    writer.writeBoolean(run.isRejected()).writeBytes(run.result());
    writeReport(run.report(), writer);
    run.requiredRoles().appendTo(writer);
    return writer.toByteArray();
  }

  private static void writeReport(RunReport report, ByteWriter writer) {
    RunReport.UndeclaredException exception = report.undeclaredException();
    writer.writeBoolean(exception != null);
    if (exception != null) {
      Objects.requireNonNull(report.target()).writeTo(writer);
      writer.writeInt(report.methodId()).writeString(exception.className());
    }
  }

  private static RunReport readReport(ByteReader reader) {
    if (!reader.readBoolean()) {
      return RunReport.EMPTY;
    }
    ContextKey target = ContextKey.readFrom(reader);
    int methodId = reader.readInt();
    RunReport.UndeclaredException exception =
        new RunReport.UndeclaredException(reader.readString(), /* stackTrace= */ null);
    return new RunReport(methodId, target, /* isDeadLetter= */ false, List.of(), exception);
  }
}
