package dev.tenure.core.recovery;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.backup.RecoveryTarget.Location;
import dev.tenure.core.backup.RecoveryTarget.Write;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Message;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.Unit;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the commands of {@link RecoveryTarget} for one attempt at a reconciliation. */
final class RecoverySession {
  private final ClusterConnection connection;
  private final ShardLayout layout;
  private final SortedMap<Integer, Long> generationsByFencedShard;

  RecoverySession(
      ClusterConnection connection,
      ShardLayout layout,
      SortedMap<Integer, Long> generationsByFencedShard) {
    this.connection = connection;
    this.layout = layout;
    this.generationsByFencedShard = generationsByFencedShard;
  }

  /** Runs the command {@code name} on several shards concurrently, and returns their results. */
  static SortedMap<Integer, ByteReader> runCommand(
      ClusterConnection connection,
      String name,
      Collection<Integer> shards,
      IntFunction<Message> arguments)
      throws IOException {
    SortedMap<Integer, Message> commands = new TreeMap<>();
    shards.forEach(shard ->
        commands.put(shard, writer -> arguments.apply(shard).writeTo(writer.writeInt(shard))));
    SortedMap<Integer, ByteReader> replies = new TreeMap<>();
    for (Map.Entry<Integer, AdminResult> result :
        connection.runCommand(name, commands).entrySet()) {
      if (!result.getValue().isSuccess()) {
        throw new IOException("shard " + result.getKey() + ": " + result.getValue().getText());
      }
      replies.put(result.getKey(), new ByteReader(result.getValue().body()));
    }
    return replies;
  }

  ShardLayout getShardLayout() {
    return layout;
  }

  List<Integer> listShards() {
    return IntStream.range(0, layout.shardCount()).boxed().toList();
  }

  List<Integer> listShardsWithFencedLast() {
    return listShards().stream().sorted(Comparator.comparing(this::isFenced)).toList();
  }

  /** Runs the paged command {@code name} on {@code shard}. */
  ByteReader readPage(String name, int shard, long scanId, int pageIndex) throws IOException {
    return runOnShard(name, shard, writer -> writer.writeLong(scanId).writeVarInt(pageIndex));
  }

  boolean isFenced(int shard) {
    return generationsByFencedShard.containsKey(shard);
  }

  SortedMap<Integer, Long> getGenerationsByFencedShard() {
    return generationsByFencedShard;
  }

  /** Returns the values at {@code locations} of {@code shard}, in the same order. */
  List<Optional<byte[]>> readUnits(int shard, List<Location> locations) throws IOException {
    ByteReader reply =
        runOnShard(
            RecoveryTarget.READ, shard, writer -> writer.writeList(locations, Location::writeTo));
    return Stream.generate(() -> Optional.ofNullable(reply.readNullableBytes()))
        .limit(locations.size())
        .toList();
  }

  byte @Nullable [] readUnit(int shard, Location location) throws IOException {
    return readUnits(shard, List.of(location)).getFirst().orElse(null);
  }

  /**
   * Returns the instance on {@code shard} of the ring of {@code coordinator} and {@code
   * participant}.
   */
  List<Unit> readRing(int shard, int coordinator, int participant) throws IOException {
    return runOnShard(
            RecoveryTarget.READ_RING,
            shard,
            writer -> writer.writeInt(coordinator).writeInt(participant))
        .readList(Unit::readFrom);
  }

  void writeUnits(int shard, List<Write> writes) throws IOException {
    if (!writes.isEmpty()) {
      runOnShard(RecoveryTarget.WRITE, shard, writer -> writer.writeList(writes, Write::writeTo));
    }
  }

  /** Repeats the command {@code name} on each of {@code shards} until it returns false. */
  void repeatCommand(String name, List<Integer> shards, Message arguments) throws IOException {
    Set<Integer> pendingShards = new TreeSet<>(shards);
    while (!pendingShards.isEmpty()) {
      runOnShards(name, List.copyOf(pendingShards), arguments)
          .forEach((shard, reply) -> {
            if (!reply.readBoolean()) {
              pendingShards.remove(shard);
            }
          });
    }
  }

  ByteReader runOnShard(String name, int shard, Message arguments) throws IOException {
    return runOnShards(name, List.of(shard), arguments).firstEntry().getValue();
  }

  private SortedMap<Integer, ByteReader> runOnShards(
      String name, List<Integer> shards, Message arguments) throws IOException {
    return runCommand(
        connection,
        name,
        shards,
        _ ->
            writer ->
                arguments.writeTo(
                    writer.writeList(
                        generationsByFencedShard.keySet(), (shard, _) -> writer.writeInt(shard))));
  }
}
