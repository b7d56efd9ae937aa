package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Connection;
import dev.tenure.client.TenureClient;
import dev.tenure.core.cache.NodeState;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.SliceReader;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.state.OwnershipChecker;
import dev.tenure.testkit.state.ShardImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Commits events one at a time to in-memory shards, with no protocol.
 *
 * <p>Coordinators take turns, and each plans on its own cache, which only a failed guard corrects.
 * So most runs start on stale state, and a missing guard shows as a wrong result.
 */
final class SerialCluster implements Connection {
  static final int SHARD_COUNT = 5;
  private static final int MAX_RUN_COUNT = 500;

  final TenureClient client = new TenureClient(this);
  final ApplicationRunner runner;
  private final List<UnitStore> stores = new ArrayList<>();
  private final List<NodeState> nodes = new ArrayList<>();
  private long eventCount;
  private long timeMs = 1_000_000;
  private int lastRunCount;
  private Footprint lastFootprint = new Footprint(List.of());

  SerialCluster(ApplicationCode code, boolean isPlacedByOwnership) {
    runner = new ApplicationRunner(code);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      stores.add(new UnitStore());
      nodes.add(new NodeState(SHARD_COUNT, isPlacedByOwnership, Long.MAX_VALUE));
      nodes.get(shard).setLedStore(shard, stores.get(shard));
    }
  }

  @Override
  public void submit(Submission submission, Consumer<Completion> callback) {
    callback.accept(runEvent(EventInput.Origin.CLIENT, submission.payload()));
  }

  @Override
  public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
    throw new UnsupportedOperationException("no outcome is ever unknown");
  }

  @Override
  public void close() {}

  Completion runEvent(EventInput.Origin origin, byte[] payload) {
    return runEvent((int) (eventCount % SHARD_COUNT), origin, payload);
  }

  Completion runEvent(int coordinator, EventInput.Origin origin, byte[] payload) {
    long seed = eventCount++;
    boolean isOnEventLoop = true;
    long workerStepBudget =
        origin == EventInput.Origin.FOLLOW_UP ? EventInput.MAX_FOLLOW_UP_STEPS : 20_000_000;
    for (lastRunCount = 1; lastRunCount <= MAX_RUN_COUNT; lastRunCount++) {
      PlanningView view = createView(coordinator);
      RunResult result =
          runner.runEvent(
              new EventInput(
                  origin,
                  payload,
                  timeMs * 1_000,
                  seed,
                  isOnEventLoop ? 20_000 : workerStepBudget,
                  isOnEventLoop),
              view);
      if (result instanceof RunResult.Planned planned
          && commitFootprint(coordinator, planned.footprint())) {
        return new Completion(
            planned.isRejected() ? Completion.Status.REJECTED : Completion.Status.COMMITTED,
            null,
            0,
            planned.result());
      } else if (result instanceof RunResult.LimitExceeded exceeded
          && commitFootprint(coordinator, exceeded.footprint())) {
        return new Completion(Completion.Status.REFUSED, null, 0, exceeded.refusal().encode());
      } else if (result == RunResult.Incomplete.NEEDS_WORKER) {
        isOnEventLoop = false;
      } else if (result == RunResult.Incomplete.CACHE_MISS) {
        view.collectMisses().forEach((shard, reads) -> fetchRanges(coordinator, shard, reads));
      }
    }
    throw new AssertionError("the event did not end within " + MAX_RUN_COUNT + " runs");
  }

  /** Returns the result of {@code call}, whose first event {@code coordinator} coordinates. */
  <T> T callOnShard(int coordinator, Supplier<T> call) {
    eventCount += Math.floorMod(coordinator - eventCount, SHARD_COUNT);
    return call.get();
  }

  PlanningView createView(int coordinator) {
    return new PlanningView(nodes.get(coordinator), coordinator);
  }

  /**
   * Applies {@code footprint} if its guards hold, and otherwise corrects the coordinator's cache.
   */
  boolean commitFootprint(int coordinator, Footprint footprint) {
    boolean isValid = true;
    Set<String> locations = new HashSet<>();
    for (ContextClaims claims : footprint.contexts()) {
      assertThat(locations.add(claims.shard() + " " + claims.context())).isTrue();
      assertThat(claims.claims())
          .isSortedAccordingTo(Comparator.comparing(Claim::key, UnitKeys::compare));
      for (Claim claim : claims.claims()) {
        isValid &= validateClaim(coordinator, claims, claim);
      }
    }
    if (isValid) {
      lastFootprint = footprint;
      footprint.contexts().forEach(this::applyEffects);
    }
    return isValid;
  }

  /** Runs the first follow-up that is due at {@code shard}, and returns whether there was one. */
  boolean runNextFollowUp(int shard) {
    byte[] end = new ByteWriter().writeLong(timeMs + 1).toByteArray();
    List<Unit> due =
        stores.get(shard).scanUnits(SystemContexts.OUTBOX, UnitKeys.MIN, end, false, 1);
    due.forEach(unit -> runEvent(shard, EventInput.Origin.FOLLOW_UP, unit.key()));
    return !due.isEmpty();
  }

  /** Advances the clock by {@code duration} and runs follow-ups until none is due. */
  void advanceTime(Duration duration) {
    timeMs += duration.toMillis();
    int shard = 0;
    while (shard < SHARD_COUNT) {
      // A follow-up may send further ones to any shard's outbox.
      shard = runNextFollowUp(shard) ? 0 : shard + 1;
    }
  }

  /** Lets the dominators settle, and compares the stored graph with a brute-force computation. */
  void checkOwnershipGraph() {
    advanceTime(Duration.ZERO);
    OwnershipChecker.checkShards(stores.stream().map(ShardImage::copyOf).toList());
  }

  UnitStore getStore(int shard) {
    return stores.get(shard);
  }

  List<Unit> getSystemUnits(ContextKey context) {
    return stores.stream().flatMap(store -> store.getAllUnits(context).stream()).toList();
  }

  int getHomeShard(Ref<?> ref) {
    ContextKey key = StoredNames.getContextKey(ref);
    int hashShard = key.getHashShard(SHARD_COUNT);
    Header header =
        Header.decode(Objects.requireNonNull(stores.get(hashShard).getValue(key, UnitKeys.HEADER)));
    return header instanceof Header.Forward forward ? forward.homeShard() : hashShard;
  }

  /**
   * Leaves only the header of {@code ref} in the cache of {@code coordinator}, as a correction
   * does.
   */
  void cacheOnlyHeader(int coordinator, Ref<?> ref) {
    ContextKey key = StoredNames.getContextKey(ref);
    int shard = getHomeShard(ref);
    UnitCache cache = nodes.get(coordinator).getCache();
    cache.correctHeader(
        shard, key, stores.get(shard).getValue(key, UnitKeys.HEADER), cache.createPins());
  }

  int getLastRunCount() {
    return lastRunCount;
  }

  /** Returns how many small units the ranges of the last validated claims contain. */
  long sumLastRangeCosts() {
    return lastFootprint.contexts().stream().mapToLong(ContextClaims::getRangeCost).sum();
  }

  /** Returns the last validated claims, in the form {@code Node/a count ESCROW}. */
  List<String> describeLastClaims() {
    return lastFootprint.contexts().stream()
        .flatMap(claims ->
            claims.claims().stream()
                .map(claim ->
                    runner.describeContext(claims.context())
                        + " "
                        + runner.describeUnit(claims.context(), claim.key())
                        + " "
                        + claim.getMode()))
        .toList();
  }

  private boolean validateClaim(int coordinator, ContextClaims claims, Claim claim) {
    UnitStore store = stores.get(claims.shard());
    byte[] end =
        claim.guard() instanceof Guard.Range range
            ? range.end()
            : UnitKeys.getSuccessor(claim.key());
    boolean holds =
        claim.guard() instanceof Guard.Range range
            ? Arrays.equals(
                range.digest(),
                Digests.digestUnits(
                    store.scanUnits(claims.context(), claim.key(), end, false, Integer.MAX_VALUE)))
            : Guard.holdsFor(claim.guard(), store.getValue(claims.context(), claim.key()));
    if (!holds) {

      fetchRanges(
          coordinator,
          claims.shard(),
          List.of(new RangeRead(claims.context(), claim.key(), end, false, Integer.MAX_VALUE)));
    }
    return holds;
  }

  private void applyEffects(ContextClaims claims) {
    UnitStore store = stores.get(claims.shard());
    for (Claim claim : claims.claims()) {
      if (claim.hasEffect()) {
        store.putValue(
            claims.context(),
            claim.key(),
            Effect.applyTo(claim.effect(), store.getValue(claims.context(), claim.key())));
      }
    }
  }

  private void fetchRanges(int coordinator, int shard, List<RangeRead> reads) {
    SliceReader.Answer answer = SliceReader.answerReads(stores.get(shard), reads);
    answer.slices().forEach(slice -> nodes.get(coordinator).getCache().putSlice(shard, slice));
    if (!answer.remainingReads().isEmpty()) {
      fetchRanges(coordinator, shard, answer.remainingReads());
    }
  }

  /** Makes the cache of {@code coordinator} have {@code value} in a field of {@code ref}. */
  void cacheField(int coordinator, Ref<?> ref, byte[] unitKey, byte[] value) {
    nodes
        .get(coordinator)
        .getCache()
        .putValue(getHomeShard(ref), StoredNames.getContextKey(ref), unitKey, value);
  }
}
