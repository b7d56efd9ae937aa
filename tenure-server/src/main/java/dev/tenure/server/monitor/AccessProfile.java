package dev.tenure.server.monitor;

import dev.tenure.core.access.AccessInspector;
import dev.tenure.core.access.AccessInspector.UnitUse;
import dev.tenure.core.access.Demand;
import dev.tenure.core.access.Gate;
import dev.tenure.core.commit.AttemptAccess;
import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.server.monitor.HotReport.ClaimCounts;
import dev.tenure.server.monitor.HotReport.Claimant;
import dev.tenure.server.monitor.HotReport.ClaimantGroup;
import dev.tenure.server.monitor.HotReport.HotContext;
import dev.tenure.server.monitor.HotReport.HotUnit;
import dev.tenure.server.monitor.HotReport.UnitId;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the claims on the shards that a node leads, and samples their queues. Event loop only.
 *
 * <p>Both tables evict their least recently claimed entry, which bounds memory and retains the
 * frequent ones.
 */
final class AccessProfile {
  private static final int MAX_TABLE_ENTRIES = 8_192;
  private static final int MAX_LISTED_CLAIMANTS = 3;

  /** A unit or, with an empty {@code key}, a context. */
  private record Location(LeaderTerm leader, ContextKey context, ByteBuffer key) {
    Location(LeaderTerm leader, ContextKey context, byte[] key) {
      this(leader, context, ByteBuffer.wrap(key));
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps the whole array.
    byte[] getKeyBytes() {
      return key.array();
    }
  }

  private static final class Statistics {
    final Location location;
    final long[] countsByMode = new long[AccessMode.values().length];
    long claimCount;
    long anchoredCount;
    long waitNs;
    ClaimantGroup holders = ClaimantGroup.EMPTY;
    ClaimantGroup waiters = ClaimantGroup.EMPTY;

    Statistics(Location location) {
      this.location = location;
    }
  }

  private final Map<LeaderTerm, Consumer<ContextClaims>> observers = new LinkedHashMap<>();
  private final SequencedMap<Location, Statistics> contexts = new LinkedHashMap<>(16, 0.75f, true);
  private final SequencedMap<Location, Statistics> units = new LinkedHashMap<>(16, 0.75f, true);
  private final Function<AttemptId, @Nullable String> eventNameResolver;
  private final GateProfile gates;

  /** Starts to observe {@code leaders}, until {@link #stopObserving}. */
  AccessProfile(
      List<LeaderTerm> leaders,
      Function<AttemptId, @Nullable String> eventNameResolver,
      Function<Gate.Reader, String> readerNameResolver) {
    this.eventNameResolver = eventNameResolver;
    this.gates = new GateProfile(readerNameResolver, this::describeClaimants);
    for (LeaderTerm leader : leaders) {
      Consumer<ContextClaims> observer = claims -> countClaims(leader, claims);
      observers.put(leader, observer);
      leader.getAccessTable().addObserver(observer);
    }
  }

  void stopObserving() {
    observers.forEach((leader, observer) -> leader.getAccessTable().removeObserver(observer));
  }

  /** Attributes {@code intervalNs}, the time since the previous sample, to every current waiter. */
  void sampleQueues(long intervalNs) {
    for (LeaderTerm leader : observers.keySet()) {
      gates.sampleGates(leader, intervalNs);
      AccessInspector.listWaiters(leader.getAccessTable()).stream()
          .collect(
              Collectors.groupingBy(waiter -> new Location(leader, waiter.context(), waiter.key())))
          .forEach((location, waiters) -> recordQueue(location, waiters, intervalNs));
    }
  }

  HotReport createReport(ApplicationRunner runner, long durationMs, int limit) {
    return new HotReport(
        durationMs,
        selectHottest(contexts, limit).map(context -> createContextRow(runner, context)).toList(),
        selectHottest(units, limit).map(unit -> createUnitRow(runner, unit)).toList(),
        gates.listGates(limit),
        List.of());
  }

  void countAnchoredAttempt(LeaderTerm leader, ContextKey anchor) {
    if (!anchor.isSystem()) {
      getStatistics(contexts, new Location(leader, anchor, UnitKeys.MIN)).anchoredCount++;
    }
  }

  private void countClaims(LeaderTerm leader, ContextClaims claims) {
    if (claims.context().isSystem()) {
      return;
    }
    getStatistics(contexts, new Location(leader, claims.context(), UnitKeys.MIN)).claimCount++;
    boolean isEscrowAllowed = leader.getOptions().isEnabled(ProtocolOptions.Feature.ESCROW);
    for (Claim claim : claims.claims()) {
      // Every event reads the header and the owner edges of its contexts, so those reads rank
      // nothing.
      if (claim.hasEffect()
          || UnitKeys.hasPrefix(claim.key(), UnitKeys.FIELDS)
          || UnitKeys.hasPrefix(claim.key(), UnitKeys.ENTRIES)) {
        Statistics unit = getStatistics(units, new Location(leader, claims.context(), claim.key()));
        unit.claimCount++;
        unit.countsByMode[Demand.getMode(claim, isEscrowAllowed).ordinal()]++;
      }
    }
  }

  private void recordQueue(Location location, List<UnitUse> waiters, long intervalNs) {
    long waitNs = waiters.size() * intervalNs;
    getStatistics(contexts, new Location(location.leader, location.context, UnitKeys.MIN)).waitNs +=
        waitNs;
    Statistics unit = getStatistics(units, location);
    unit.waitNs += waitNs;
    if (waiters.size() >= unit.waiters.count() || unit.holders.count() == 0) {
      // A queue has no holder between a release and the end of that loop iteration.
      ClaimantGroup holders = describeHolders(location);
      if (holders.count() > 0 || unit.holders.count() == 0) {
        unit.holders = holders;
        unit.waiters = describeClaimants(waiters);
      }
    }
  }

  private ClaimantGroup describeHolders(Location location) {
    return describeClaimants(
        AccessInspector.listHolders(
            location.leader.getAccessTable(), location.context, location.getKeyBytes()));
  }

  private ClaimantGroup describeClaimants(List<UnitUse> uses) {
    return new ClaimantGroup(
        uses.size(),
        uses.stream().limit(MAX_LISTED_CLAIMANTS).map(this::describeClaimant).toList());
  }

  private Claimant describeClaimant(UnitUse use) {
    AttemptId attempt = ((AttemptAccess) use.listener()).getAttemptId();
    return new Claimant(attempt, eventNameResolver.apply(attempt), use.mode(), use.durationNs());
  }

  private static HotContext createContextRow(ApplicationRunner runner, Statistics context) {
    return new HotContext(
        runner.describeContext(context.location.context),
        context.location.leader.getShard(),
        context.claimCount,
        context.anchoredCount,
        context.waitNs);
  }

  private HotUnit createUnitRow(ApplicationRunner runner, Statistics unit) {
    ContextKey context = unit.location.context;
    byte[] key = unit.location.getKeyBytes();
    return new HotUnit(
        new UnitId(unit.location.leader.getShard(), context.getClassId(), context.getId(), key),
        runner.describeContext(context),
        runner.describeUnit(context, key),
        new ClaimCounts(
            unit.countsByMode[AccessMode.SHARED.ordinal()],
            unit.countsByMode[AccessMode.ESCROW.ordinal()],
            unit.countsByMode[AccessMode.EXCLUSIVE.ordinal()]),
        unit.waitNs,
        unit.waiters.count() == 0 ? describeHolders(unit.location) : unit.holders,
        unit.waiters,
        List.of());
  }

  private static Statistics getStatistics(
      SequencedMap<Location, Statistics> table, Location location) {
    Statistics statistics = table.computeIfAbsent(location, Statistics::new);
    if (table.size() > MAX_TABLE_ENTRIES) {
      table.pollFirstEntry();
    }
    return statistics;
  }

  private static Stream<Statistics> selectHottest(Map<Location, Statistics> table, int limit) {
    return table.values().stream()
        .sorted(
            Comparator.<Statistics>comparingLong(entry -> entry.waitNs)
                .thenComparingLong(entry -> entry.claimCount)
                .reversed())
        .limit(limit);
  }
}
