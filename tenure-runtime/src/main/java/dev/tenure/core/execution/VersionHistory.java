package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.List;

/**
 * What the runs of one version of the application need to know about the earlier versions, and the
 * regional rules with which they compute.
 */
public record VersionHistory(List<FormerCall> formerCalls, List<Drop> drops, RegionalRules rules) {
  public static final VersionHistory EMPTY =
      new VersionHistory(List.of(), List.of(), RegionalRules.NONE);

  private static final int FORMAT_VERSION = 2;

  public static VersionHistory decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.requireFormatVersion("version history", FORMAT_VERSION);
    return new VersionHistory(
        reader.readList(FormerCall::readFrom),
        reader.readList(Drop::readFrom),
        RegionalRules.readFrom(reader));
  }

  public VersionHistory withRules(RegionalRules newRules) {
    return new VersionHistory(formerCalls, drops, newRules);
  }

  public byte[] encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeList(formerCalls, FormerCall::writeTo)
            .writeList(drops, Drop::writeTo);
    rules.writeTo(writer);
    return writer.toByteArray();
  }
}
