package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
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
 * @param indexEpochs by index id, the version since which each index that a deployment has added is
 *     maintained
 */
public record VersionHistory(
    List<FormerCall> formerCalls,
    List<Drop> drops,
    RegionalRules rules,
    List<Purge> purges,
    @Nullable Set<String> classesWithLostIdentity,
    Map<Long, Integer> indexEpochs) {
  public static final VersionHistory EMPTY =
      new VersionHistory(List.of(), List.of(), RegionalRules.NONE, List.of(), Set.of(), Map.of());

  /** Format 3 adds {@code classesWithLostIdentity}, and format 4 {@code indexEpochs}. */
  private static final int FORMAT_VERSION = 4;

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
        formatVersion >= 4
            ? reader.readList(_ -> Map.entry(reader.readLong(), reader.readVarInt())).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))
            : Map.of());
  }

  public VersionHistory withRules(RegionalRules newRules) {
    return new VersionHistory(
        formerCalls, drops, newRules, purges, classesWithLostIdentity, indexEpochs);
  }

  public VersionHistory withLostIdentity(@Nullable Set<String> classNames) {
    return new VersionHistory(formerCalls, drops, rules, purges, classNames, indexEpochs);
  }

  public VersionHistory withIndexEpochs(Map<Long, Integer> epochs) {
    return new VersionHistory(formerCalls, drops, rules, purges, classesWithLostIdentity, epochs);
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
        formerCalls, drops, rules, mergedPurges, classesWithLostIdentity, indexEpochs);
  }

  public byte[] encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeList(formerCalls, FormerCall::writeTo)
            .writeList(drops, Drop::writeTo);
    rules.writeTo(writer);
    writer.writeList(purges, Purge::writeTo).writeBoolean(classesWithLostIdentity != null);
    if (classesWithLostIdentity != null) {
      writer.writeList(
          new TreeSet<>(classesWithLostIdentity), (name, output) -> output.writeString(name));
    }
    return writer
        .writeList(
            new TreeMap<>(indexEpochs).entrySet(),
            (epoch, output) -> output.writeLong(epoch.getKey()).writeVarInt(epoch.getValue()))
        .toByteArray();
  }
}
