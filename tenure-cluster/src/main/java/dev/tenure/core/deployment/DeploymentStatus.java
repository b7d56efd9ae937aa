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
 */
record DeploymentStatus(
    ApplicationVersion version, int purgePassCount, List<Integer> purgedRootIds) {
  static DeploymentStatus of(ApplicationVersion version) {
    return new DeploymentStatus(version, 0, List.of());
  }

  static DeploymentStatus of(ApplicationVersion version, SchemaDescriptor descriptor) {
    int passCount =
        descriptor.getPendingDrops().stream()
            .mapToInt(drop -> drop.kind() == Drop.Kind.CLASS ? 2 : 1)
            .max()
            .orElse(0);
    return new DeploymentStatus(version, passCount, descriptor.listRootIdsToPurge());
  }

  static DeploymentStatus decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new DeploymentStatus(
        ApplicationVersion.decode(reader.readBytes()),
        reader.readVarInt(),
        reader.readList(ByteReader::readInt));
  }

  byte[] encode() {
    return new ByteWriter()
        .writeBytes(version.encode())
        .writeVarInt(purgePassCount)
        .writeList(purgedRootIds, (id, writer) -> writer.writeInt(id))
        .toByteArray();
  }
}
