package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.execution.IndexStep.Build;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one hash shard records about its indexes, in one unit of {@link SystemContexts#INDEXES}.
 *
 * <p>A <em>complete</em> index has an entry for every context, and serves. A <em>verified</em> one
 * also has no other entry and, if it is unique, no duplicate.
 *
 * @param generation changes whenever a verification in progress becomes void
 * @param wasRecovered whether a forced recovery has voided all that is not recorded here
 * @param isVerifiedByBuild has the complete indexes
 */
public record IndexStates(
    long generation, boolean wasRecovered, Map<Build, Boolean> isVerifiedByBuild) {
  /**
   * The first active version that keeps this unit. Below it, the unit exists only from a forced
   * recovery until its repair, and earlier builds ignore it.
   */
  public static final int MIN_ACTIVE_VERSION = ClusterVersion.VERSION_9;

  @SuppressWarnings("MutablePublicArray")
  public static final byte[] KEY = UnitKeys.createFieldKey(1);

  private static final byte[] END_KEY = UnitKeys.getSuccessor(KEY);
  static final IndexStates EMPTY = new IndexStates(0, false, Map.of());

  /** Returns the states after a forced recovery, in which no index is complete. */
  public static IndexStates ofRecovery(long generation) {
    return new IndexStates(generation, /* wasRecovered= */ true, Map.of());
  }

  public static IndexStates decode(byte @Nullable [] bytes) {
    if (bytes == null) {
      return EMPTY;
    }
    ByteReader reader = new ByteReader(bytes);
    return new IndexStates(
        reader.readLong(),
        reader.readBoolean(),
        reader.readList(_ -> Map.entry(Build.readFrom(reader), reader.readBoolean())).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  public static IndexStates readAtShard(Transaction transaction, int shard) {
    return decode(StoredIndex.openShard(transaction, shard).readUnit(KEY));
  }

  /** See {@link Transaction#tryDeferMiss}. */
  static boolean tryDeferMiss(Transaction transaction, int shard) {
    return shard != transaction.getView().getCoordinatorShard()
        && transaction.tryDeferMiss(StoredIndex.openShard(transaction, shard), KEY, END_KEY, 1);
  }

  /** Returns the states of every hash shard, by shard. */
  public static Map<Integer, IndexStates> readAtAllShards(Transaction transaction) {
    Map<Integer, IndexStates> statesByShard = new TreeMap<>();
    transaction.forEachBatchingMisses(
        listHashShards(transaction),
        shard -> statesByShard.put(shard, readAtShard(transaction, shard)));
    return statesByShard;
  }

  static List<Integer> listHashShards(Transaction transaction) {
    return IntStream.range(0, transaction.getView().getShardLayout().hashShardCount())
        .boxed()
        .toList();
  }

  public void writeAtShard(Transaction transaction, int shard) {
    if (equals(EMPTY)) {
      StoredIndex.openShard(transaction, shard).deleteUnit(KEY);
    } else {
      StoredIndex.openShard(transaction, shard).writeUnit(KEY, encode());
    }
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeLong(generation)
        .writeBoolean(wasRecovered)
        .writeList(
            isVerifiedByBuild.keySet().stream()
                .sorted(Comparator.comparingLong(Build::indexId).thenComparingInt(Build::epoch))
                .toList(),
            (build, writer) -> {
              build.writeTo(writer);
              writer.writeBoolean(isVerified(build));
            })
        .toByteArray();
  }

  public boolean hasBuild(Build build) {
    return isVerifiedByBuild.containsKey(build);
  }

  public boolean isVerified(Build build) {
    return isVerifiedByBuild.getOrDefault(build, false);
  }

  /** Returns these states with {@code builds} as complete. */
  public IndexStates withBuilds(Collection<Build> builds, boolean isVerified) {
    Map<Build, Boolean> next = new HashMap<>(isVerifiedByBuild);
    builds.forEach(build -> next.put(build, isVerified));
    return new IndexStates(generation, wasRecovered, next);
  }

  /** Returns the states of only {@code builds}. */
  public IndexStates retainBuilds(Collection<Build> builds) {
    Map<Build, Boolean> next = new HashMap<>(isVerifiedByBuild);
    next.keySet().retainAll(builds);
    return new IndexStates(generation, wasRecovered, next);
  }

  /** Voids the verifications of {@code builds}, whether finished or in progress. */
  public IndexStates withoutVerification(Collection<Build> builds) {
    Map<Build, Boolean> next = new HashMap<>(isVerifiedByBuild);
    builds.forEach(build -> next.replace(build, false));
    return builds.isEmpty() ? this : new IndexStates(generation + 1, wasRecovered, next);
  }
}
