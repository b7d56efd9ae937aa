package dev.tenure.core.placement;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * The load of one loop in its last second.
 *
 * @param shards those that it leads, without the metadata group
 * @param busyPercent its CPU time, in percent of one core, or more by its {@link RefusalPressure}
 * @param messageCostNs the CPU time that each further message of a shard would cost it as the
 *     leader
 * @param cpuPercent how much of a core it can get, or 100 if it has not tested that, or {@link
 *     #NOT_READY}
 */
record LoopLoad(List<ShardLoad> shards, int busyPercent, int messageCostNs, int cpuPercent) {
  /** The requests and messages per second of one shard's leader. */
  record ShardLoad(int shard, int messageRate) {
    /** An idle shard weighs as much as this rate, so idle loops compare their shard counts. */
    private static final int IDLE_WEIGHT = 100;

    boolean isHot() {
      return messageRate >= LoadRules.MIN_HOT_RATE;
    }

    long getWeight() {
      return (long) IDLE_WEIGHT + messageRate;
    }
  }

  /**
   * The {@link #cpuPercent} of a loop that still catches up or warms up. Its peers treat it as
   * starved, and give it no shard.
   */
  static final int NOT_READY = 0;

  static final LoopLoad IDLE = new LoopLoad(List.of(), 0, 0, 100);

  static LoopLoad readFrom(ByteReader reader) {
    return new LoopLoad(
        reader.readList(_ -> new ShardLoad(reader.readVarInt(), reader.readVarInt())),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt());
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeList(
            shards, (load, _) -> writer.writeVarInt(load.shard()).writeVarInt(load.messageRate()))
        .writeVarInt(busyPercent)
        .writeVarInt(messageCostNs)
        .writeVarInt(cpuPercent);
  }

  LoopLoad withCpuPercent(int newCpuPercent) {
    return new LoopLoad(shards, busyPercent, messageCostNs, newCpuPercent);
  }

  /** Returns this load with {@code added} among its shards. */
  LoopLoad addShard(ShardLoad added) {
    return new LoopLoad(
        Stream.concat(shards.stream(), Stream.of(added)).toList(),
        (int) predictBusyPercent(added),
        messageCostNs,
        cpuPercent);
  }

  boolean isReady() {
    return cpuPercent != NOT_READY;
  }

  long sumMessageRates() {
    return shards.stream().mapToLong(ShardLoad::messageRate).sum();
  }

  long sumWeights() {
    return shards.stream().mapToLong(ShardLoad::getWeight).sum();
  }

  /** Returns the load of {@code shard}, which is 0 unless this loop has led it. */
  ShardLoad getShardLoad(int shard) {
    return shards.stream()
        .filter(load -> load.shard() == shard)
        .findFirst()
        .orElse(new ShardLoad(shard, 0));
  }

  /** Returns the {@link #busyPercent} that this loop would have if it also led {@code added}. */
  long predictBusyPercent(ShardLoad added) {
    return busyPercent + (long) added.messageRate() * messageCostNs / 10_000_000;
  }
}
