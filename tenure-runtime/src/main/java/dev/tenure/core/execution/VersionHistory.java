package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the runs of one version of the application need to know about the earlier versions, and the
 * regional rules with which they compute.
 *
 * @param purges every drop so far, for a shard that a forced recovery takes back to an earlier
 *     version
 */
public record VersionHistory(
    List<FormerCall> formerCalls, List<Drop> drops, RegionalRules rules, List<Purge> purges) {
  public static final VersionHistory EMPTY =
      new VersionHistory(List.of(), List.of(), RegionalRules.NONE, List.of());

  private static final int FORMAT_VERSION = 2;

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
    reader.requireFormatVersion("version history", FORMAT_VERSION);
    return new VersionHistory(
        reader.readList(FormerCall::readFrom),
        reader.readList(Drop::readFrom),
        RegionalRules.readFrom(reader),
        reader.hasRemaining() ? reader.readList(Purge::readFrom) : List.of());
  }

  public VersionHistory withRules(RegionalRules newRules) {
    return new VersionHistory(formerCalls, drops, newRules, purges);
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
    return new VersionHistory(formerCalls, drops, rules, mergedPurges);
  }

  public byte[] encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeList(formerCalls, FormerCall::writeTo)
            .writeList(drops, Drop::writeTo);
    rules.writeTo(writer);
    if (!purges.isEmpty()) {
      writer.writeList(purges, Purge::writeTo);
    }
    return writer.toByteArray();
  }
}
