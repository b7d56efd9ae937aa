package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.execution.IndexStep.Build;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the runs of one version of the application need to know about the earlier versions, and the
 * regional rules with which they compute.
 *
 * @param purges every drop so far, for a shard that a forced recovery takes back to an earlier
 *     version
 * @param classesWithLostIdentity the stored names of the compared classes of which one object can
 *     be stored as copies; null if an earlier release stored this version, and no event has needed
 *     them yet
 * @param indexBuilds by index id, where the entries of each index that a deployment has added or
 *     moved are stored; null if a release that ignored {@code @Indexed} stored this version
 */
public record VersionHistory(
    List<FormerCall> formerCalls,
    List<Drop> drops,
    RegionalRules rules,
    List<Purge> purges,
    @Nullable Set<String> classesWithLostIdentity,
    @Nullable Map<Long, Build> indexBuilds) {
  public static final VersionHistory EMPTY =
      new VersionHistory(List.of(), List.of(), RegionalRules.NONE, List.of(), Set.of(), Map.of());

  /**
   * Format 3 adds {@code classesWithLostIdentity}, format 4 the epochs of {@code indexBuilds}, and
   * format 5 their ids. A history is stored in the oldest of these that can express it.
   */
  private static final int FORMAT_VERSION = 5;

  /**
   * A shard at a version up to {@code lastVersionNumber} can still store the state of {@code drop}.
   */
  public record Purge(Drop drop, int lastVersionNumber) {
    static Purge readFrom(ByteReader reader) {
      return new Purge(Drop.readFrom(reader), reader.readVarInt());
    }

    void writeTo(ByteWriter writer) {
      drop.writeTo(writer);
      writer.writeVarInt(lastVersionNumber);
    }
  }

  public static VersionHistory decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int formatVersion = reader.readFormatVersion("version history", FORMAT_VERSION);
    return new VersionHistory(
        reader.readList(FormerCall::readFrom),
        reader.readList(Drop::readFrom),
        RegionalRules.readFrom(reader),
        reader.hasRemaining() ? reader.readList(Purge::readFrom) : List.of(),
        formatVersion >= 3 && reader.readBoolean()
            ? Set.copyOf(reader.readList(ByteReader::readString))
            : null,
        formatVersion >= 4 ? readIndexBuilds(reader, formatVersion) : null);
  }

  private static Map<Long, Build> readIndexBuilds(ByteReader reader, int formatVersion) {
    Map<Long, Build> builds = new HashMap<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      long id = reader.readLong();
      builds.put(
          id, formatVersion >= 5 ? Build.readFrom(reader) : new Build(id, reader.readVarInt()));
    }
    return builds;
  }

  public Build getIndexBuild(long indexId) {
    Build initial = Build.ofInitial(indexId);
    return indexBuilds == null ? initial : indexBuilds.getOrDefault(indexId, initial);
  }

  public VersionHistory withRules(RegionalRules newRules) {
    return new VersionHistory(
        formerCalls, drops, newRules, purges, classesWithLostIdentity, indexBuilds);
  }

  public VersionHistory withLostIdentity(@Nullable Set<String> classNames) {
    return new VersionHistory(formerCalls, drops, rules, purges, classNames, indexBuilds);
  }

  public VersionHistory withIndexBuilds(@Nullable Map<Long, Build> builds) {
    return new VersionHistory(formerCalls, drops, rules, purges, classesWithLostIdentity, builds);
  }

  /**
   * Returns this history with the purges of {@code previous}, and of the {@code pendingDrops} of
   * version {@code versionNumber}.
   */
  public VersionHistory withPurges(
      VersionHistory previous, List<Drop> pendingDrops, int versionNumber) {
    List<Purge> mergedPurges =
        Stream.concat(
                previous.purges.stream().filter(purge -> !pendingDrops.contains(purge.drop())),
                pendingDrops.stream().map(drop -> new Purge(drop, versionNumber)))
            .toList();
    return new VersionHistory(
        formerCalls, drops, rules, mergedPurges, classesWithLostIdentity, indexBuilds);
  }

  public byte[] encode() {
    int formatVersion = selectFormatVersion();
    ByteWriter writer =
        new ByteWriter()
            .writeByte(formatVersion)
            .writeList(formerCalls, FormerCall::writeTo)
            .writeList(drops, Drop::writeTo);
    rules.writeTo(writer);
    writer.writeList(purges, Purge::writeTo).writeBoolean(classesWithLostIdentity != null);
    if (classesWithLostIdentity != null) {
      writer.writeList(
          new TreeSet<>(classesWithLostIdentity), (name, output) -> output.writeString(name));
    }
    if (indexBuilds != null) {
      writer.writeList(
          new TreeMap<>(indexBuilds).entrySet(),
          (entry, output) -> {
            output.writeLong(entry.getKey());
            if (formatVersion >= 5) {
              entry.getValue().writeTo(output);
            } else {
              output.writeVarInt(entry.getValue().epoch());
            }
          });
    }
    return writer.toByteArray();
  }

  private int selectFormatVersion() {
    if (indexBuilds == null) {
      return 3;
    }
    return indexBuilds.entrySet().stream()
            .allMatch(entry -> entry.getKey() == entry.getValue().indexId())
        ? 4
        : 5;
  }
}
