package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.execution.Drop;
import java.util.List;

/**
 * The result of a deployment event.
 *
 * @param purgePassCount how many passes over the contexts the pending drops need. A dropped class
 *     needs two, since the first may reach an instance before the dropped field that holds it
 * @param purgedRootIds the topmost classes of the contexts that those passes visit
 * @param generationSum the sum of all shards' reconciled generations, which each forced recovery
 *     raises. It is 0 unless a switch returns pending drops
 */
record DeploymentStatus(
    ApplicationVersion version,
    int purgePassCount,
    List<Integer> purgedRootIds,
    long generationSum) {
  static DeploymentStatus of(ApplicationVersion version) {
    return new DeploymentStatus(version, 0, List.of(), 0);
  }

  static DeploymentStatus of(
      ApplicationVersion version, SchemaDescriptor descriptor, long generationSum) {
    int passCount =
        descriptor.getPendingDrops().stream()
            .mapToInt(drop -> drop.kind() == Drop.Kind.CLASS ? 2 : 1)
            .max()
            .orElse(0);
    return new DeploymentStatus(version, passCount, descriptor.listRootIdsToPurge(), generationSum);
  }

  static DeploymentStatus decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new DeploymentStatus(
        ApplicationVersion.decode(reader.readBytes()),
        reader.readVarInt(),
        reader.readList(ByteReader::readInt),
        reader.readVarLong());
  }

  byte[] encode() {
    return new ByteWriter()
        .writeBytes(version.encode())
        .writeVarInt(purgePassCount)
        .writeList(purgedRootIds, (id, writer) -> writer.writeInt(id))
        .writeVarLong(generationSum)
        .toByteArray();
  }
}
