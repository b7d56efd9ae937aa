package dev.tenure.server.cli;

import dev.tenure.core.map.ClusterMap;
import dev.tenure.server.topology.ClusterStatus;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a shard's number, or {@code metadata}. */
final class ShardConverter implements ITypeConverter<Integer> {
  @Override
  public Integer convert(String text) {
    if (text.equalsIgnoreCase(ClusterStatus.getShardName(ClusterMap.METADATA_SHARD))) {
      return ClusterMap.METADATA_SHARD;
    }
    if (!text.matches("[0-9]{1,9}")) {
      throw new TypeConversionException(
          "expected a shard number or 'metadata', got '" + text + "'");
    }
    return Integer.valueOf(text);
  }
}
