package dev.tenure.core.placement;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.map.ClusterMap;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The content of a map file, which identifies its data directory: the map names the cluster, and
 * {@code owner} the node and its loop.
 *
 * <pre>
 * file    = length payload checksum:4
 * payload = version:1 owner loopCount isDrained:1 map
 * </pre>
 *
 * <p>The payload of version 1 is the map alone, and that of version 2 lacks {@code isDrained}.
 * {@code loopCount} is the number of event loops that the node runs.
 *
 * @param owner null in a file of version 1
 * @param isDrained whether this or an earlier map has shown that the node's drain has ended
 */
record MapFile(@Nullable Address owner, int loopCount, boolean isDrained, ClusterMap map) {
  private static final int FORMAT_VERSION = 3;

  private static final int MAX_BYTES = 4 << 20;

  /** Returns the content of the file called {@code name}, or null if it is torn or corrupt. */
  static @Nullable MapFile read(Disk disk, String name) throws IOException {
    byte[] payload = extractPayload(new ByteReader(disk.readBlocking(name, 0, MAX_BYTES)));
    if (payload == null) {
      return null;
    }
    ByteReader reader = new ByteReader(payload);
    if (payload[0] == 1) {
      return new MapFile(null, 1, false, readFormatOneMap(reader));
    }
    int version = reader.readFormatVersion("map file", FORMAT_VERSION);
    Address owner = Address.readFrom(reader);
    return new MapFile(
        owner,
        reader.readVarInt(),
        version >= 3 && reader.readBoolean(),
        ClusterMap.readFrom(reader));
  }

  static byte[] encode(Address owner, int loopCount, boolean isDrained, ClusterMap map) {
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
    owner.writeTo(writer);
    map.writeTo(writer.writeVarInt(loopCount).writeBoolean(isDrained));
    byte[] payload = writer.toByteArray();
    return new ByteWriter().writeBytes(payload).writeInt(computeChecksum(payload)).toByteArray();
  }

  /** The checksum has matched, so a map that does not parse has another layout. */
  private static ClusterMap readFormatOneMap(ByteReader reader) throws IOException {
    try {
      return ClusterMap.readFrom(reader);
    } catch (MalformedDataException | IllegalArgumentException e) {
      throw new IOException(
          "a development build from before the first release wrote it, and this version reads only released formats",
          e);
    }
  }

  private static byte @Nullable [] extractPayload(ByteReader file) {
    try {
      byte[] payload = file.readBytes();
      return payload.length > 0 && file.readInt() == computeChecksum(payload) ? payload : null;
    } catch (MalformedDataException _) {
      return null;
    }
  }

  private static int computeChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
