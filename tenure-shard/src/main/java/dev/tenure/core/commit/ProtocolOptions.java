package dev.tenure.core.commit;

import dev.tenure.core.request.RequestId;
import dev.tenure.core.store.StoreLayout;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * The protocol's switches and limits.
 *
 * @param disabledFeatures optimizations to leave out, in order to measure what each gains
 * @param outcomeEpochNs the length of an outcome epoch
 * @param standingReadThreshold how often a shard reads an unchanged remote unit before it asks for
 *     standing access
 * @param cacheCapacityBytes the largest size of a loop's cache of remote units
 * @param heapBytes the memory from which a node's limits derive; see {@link NodeMemory}
 * @param returnPeriodNs for how long a context that has moved automatically must be cold before it
 *     returns
 * @param storeLayout the sizes of pages and slabs, which tests reduce
 * @param onePhaseBusyPercent from which load of its loop a participant asks for a {@link
 *     OnePhaseCommit}, which saves CPU and costs a replication round
 */
public record ProtocolOptions(
    Set<Feature> disabledFeatures,
    long outcomeEpochNs,
    int standingReadThreshold,
    long cacheCapacityBytes,
    long heapBytes,
    long returnPeriodNs,
    StoreLayout storeLayout,
    int onePhaseBusyPercent) {
  public static final ProtocolOptions DEFAULT =
      new ProtocolOptions(
          Set.of(),
          RequestId.MIN_EPOCH_NS,
          32,
          1L << 30,
          Runtime.getRuntime().maxMemory(),
          30_000_000_000L,
          StoreLayout.DEFAULT,
          60);

  /**
   * An optimization. None of them changes any result; journal/admission-and-commit.md has their
   * gains.
   */
  public enum Feature {
    /** Without it every event is admitted exclusively, at its dominator. */
    SHARED_ADMISSION,
    /** Without it access is taken one context at a time. */
    PARALLEL_PREPARE,
    /** Without it no plan is staged, so the client waits for the decision to be replicated. */
    PARALLEL_COMMIT,
    /** Without it a busy participant grants access too; see journal/one-phase-commit.md. */
    ONE_PHASE_COMMIT,
    /** Without it the coordinator holds its own shard's units while other shards prepare. */
    OWN_UNITS_LAST,
    /** Without it an addition to a counter takes exclusive access. */
    ESCROW,
    /** Without it an event is never handed to the shard of a contended unit. */
    HAND_DOWN,
    /** Without it every remote read goes to the unit's own shard. */
    STANDING_ACCESS,
    /** Without it a large read takes access; see journal/large-reads-on-snapshots.md. */
    SNAPSHOT_READS,
    /** Without it a plan with other effects is prepared again, and no grant is carried. */
    LATE_EFFECTS,
    /** Without it the anchor's shard prepares the sender; see journal/carried-grants.md. */
    CARRIED_GRANTS,
    /** Without it contended contexts stay apart; see journal/gathering.md. */
    GATHERING,
    /** Without it a saturated shard keeps its busy subtrees; see journal/load-spreading.md. */
    SPREADING,
    /** Without it a saturated shard splits no counter; see journal/counter-shares.md. */
    SHARES;

    public String getOptionName() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Returns the defaults without the features named by {@link Feature#getOptionName}. */
  public static ProtocolOptions parse(List<String> disabledFeatures) {
    List<String> names = Arrays.stream(Feature.values()).map(Feature::getOptionName).toList();
    Set<Feature> features = EnumSet.noneOf(Feature.class);
    for (String name : disabledFeatures) {
      if (!names.contains(name)) {
        throw new IllegalArgumentException(
            "unknown feature '" + name + "'; expected one of " + names);
      }
      features.add(Feature.values()[names.indexOf(name)]);
    }
    return DEFAULT.withDisabledFeatures(features);
  }

  public ProtocolOptions withDisabledFeatures(Set<Feature> features) {
    return new ProtocolOptions(
        features,
        outcomeEpochNs,
        standingReadThreshold,
        cacheCapacityBytes,
        heapBytes,
        returnPeriodNs,
        storeLayout,
        onePhaseBusyPercent);
  }

  /** Returns these options without the features that move contexts. */
  public ProtocolOptions withoutRelocation() {
    Set<Feature> features = EnumSet.of(Feature.GATHERING, Feature.SPREADING, Feature.SHARES);
    features.addAll(disabledFeatures);
    return withDisabledFeatures(features);
  }

  /** Returns these options for a simulated node, which shares its JVM's heap with others. */
  public ProtocolOptions withHeapBytes(long byteCount) {
    return new ProtocolOptions(
        disabledFeatures,
        outcomeEpochNs,
        standingReadThreshold,
        cacheCapacityBytes,
        byteCount,
        returnPeriodNs,
        storeLayout,
        onePhaseBusyPercent);
  }

  public ProtocolOptions withOnePhaseBusyPercent(int percent) {
    return new ProtocolOptions(
        disabledFeatures,
        outcomeEpochNs,
        standingReadThreshold,
        cacheCapacityBytes,
        heapBytes,
        returnPeriodNs,
        storeLayout,
        percent);
  }

  /** Returns the size of each cache of a node with {@code loopCount} loops. */
  public long computeCacheBytes(int loopCount) {
    return Math.min(cacheCapacityBytes, heapBytes / 5 / loopCount);
  }

  public boolean relocatesContexts() {
    return isEnabled(Feature.GATHERING) || isEnabled(Feature.SPREADING);
  }

  public boolean isEnabled(Feature feature) {
    return !disabledFeatures.contains(feature);
  }
}
