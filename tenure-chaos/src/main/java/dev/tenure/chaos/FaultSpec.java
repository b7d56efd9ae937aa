package dev.tenure.chaos;

import dev.tenure.core.map.ClusterMap;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A fault, and the shard at whose leader it is aimed.
 *
 * @param target a context as {@code Class/id}, {@code metadata}, or empty for a random shard
 */
public record FaultSpec(FaultKind kind, String target) {
  private static final String METADATA_TARGET = "metadata";

  /** These send events to their shard, and the metadata group runs none. */
  private static final Set<FaultKind> DATA_SHARD_FAULTS =
      EnumSet.of(
          FaultKind.PAUSE_HOLDER,
          FaultKind.EMPTY_DISK_IN_PARTITION,
          FaultKind.SHARD_MAJORITY,
          FaultKind.DEFECTIVE_CODE,
          FaultKind.BLOCKED_CODE);

  public FaultSpec {
    if (target.equals(METADATA_TARGET)
        ? DATA_SHARD_FAULTS.contains(kind)
        : !target.isEmpty() && !target.contains("/")) {
      throw new IllegalArgumentException(
          "'%s' is not a target of %s; expected Class/id%s"
              .formatted(target, kind, DATA_SHARD_FAULTS.contains(kind) ? "" : " or metadata"));
    }
  }

  /** Parses {@code kind} or {@code kind@target}. */
  public static FaultSpec parse(String text) {
    String[] parts = text.strip().split("@", 2);
    return new FaultSpec(FaultKind.parse(parts[0]), parts.length == 1 ? "" : parts[1]);
  }

  int selectShard(ContextLocator locator, RandomGenerator random) throws IOException {
    return switch (target) {
      case "" -> random.nextInt(locator.getShardCount());
      case METADATA_TARGET -> ClusterMap.METADATA_SHARD;
      default -> locator.locateContext(target);
    };
  }

  @Override
  public String toString() {
    return target.isEmpty() ? kind.toString() : kind + "@" + target;
  }
}
