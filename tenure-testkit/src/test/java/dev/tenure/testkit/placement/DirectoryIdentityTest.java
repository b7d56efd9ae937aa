package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.DirectoryIdentity;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Which addresses may open each data directory of a cluster of two cells. */
class DirectoryIdentityTest {
  private static final Address STRANGER = new Address("mistyped", 1);

  private final SimulatedCluster cluster = Clusters.startCluster(6);
  private final ClusterMap map = Clusters.getMap(cluster);
  private final SimulatedNode node = Clusters.getReplicas(cluster, 0).getFirst();
  private final Address peer = Clusters.getReplicas(cluster, 0).getLast().getAddress();
  private final Address otherCellNode = Clusters.getReplicas(cluster, 1).getFirst().getAddress();

  @Test
  void directoryThatNamesItsNodeOpensForNoOther() throws IOException {
    Disk disk = crashAndOpenDisk();

    assertThat(DirectoryIdentity.readAndVerify(disk, node.getAddress()).findMap()).isEqualTo(map);
    verifyRefusal(disk, STRANGER, peer, otherCellNode);
  }

  @Test
  void directoryOfFormatOneOpensForAnAddressThatFitsAndThenNamesIt() {
    Disk disk = crashAndOpenDisk();
    byte[] content = encodeFormatOneFile(/* hasHandoverVersions= */ true);
    DirectoryIdentity.FILE_NAMES.forEach(name -> replaceFile(disk, name, content));
    verifyRefusal(disk, STRANGER, otherCellNode);

    restartNode();

    verifyRefusal(crashAndOpenDisk(), peer);
  }

  @Test
  void directoryOfAnUnreleasedLayoutIsRefusedWithItsOrigin() {
    Disk disk = crashAndOpenDisk();
    byte[] content = encodeFormatOneFile(/* hasHandoverVersions= */ false);
    DirectoryIdentity.FILE_NAMES.forEach(name -> replaceFile(disk, name, content));

    assertThatThrownBy(() -> DirectoryIdentity.readAndVerify(disk, node.getAddress()))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("map-1", "from before the first release");
  }

  @Test
  void directoryWithoutAnIntactMapOpensOnlyForAMemberOfItsReplicas() {
    Disk disk = crashAndOpenDisk();
    DirectoryIdentity.FILE_NAMES.forEach(name -> replaceFile(disk, name, new byte[16]));
    verifyRefusal(disk, STRANGER, otherCellNode);

    restartNode();

    assertThat(node.getNode().getMap()).isEqualTo(map);
  }

  @Test
  void directoryOfAFurtherLoopOpensWithoutAnIntactMapThoughNoReplicaNamesIt() throws IOException {
    Address furtherLoop = node.getAddress().withLoop(1);
    Disk disk = crashAndOpenDisk();
    verifyRefusal(disk, furtherLoop);

    DirectoryIdentity.FILE_NAMES.forEach(name -> replaceFile(disk, name, new byte[16]));

    assertThat(DirectoryIdentity.readAndVerify(disk, furtherLoop).findMap()).isNull();
  }

  @Test
  void damagedMapFileIsRewrittenFromTheOther() throws IOException {
    replaceFile(crashAndOpenDisk(), "map-0", new byte[16]);
    restartNode();
    Disk disk = crashAndOpenDisk();
    replaceFile(disk, "map-1", new byte[16]);

    assertThat(DirectoryIdentity.readAndVerify(disk, node.getAddress()).findMap()).isEqualTo(map);
  }

  private void verifyRefusal(Disk disk, Address... addresses) {
    for (Address address : addresses) {
      assertThatThrownBy(() -> DirectoryIdentity.readAndVerify(disk, address))
          .hasMessageContainingAll(node.getAddress().toString(), "--address is " + address);
    }
  }

  private Disk crashAndOpenDisk() {
    node.crash();
    return node.getDisk().attachProcess(new SimulatedProcess(cluster.getSimulation()));
  }

  private void restartNode() {
    node.restart();
    cluster.runUntil(() -> node.getNode().isReady(), node + " is ready");
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void replaceFile(Disk disk, String name, byte[] content) {
    CompletableFuture<IOException> failure = new CompletableFuture<>();
    disk.deleteFile(name, _ -> {});
    disk.writeFile(name, 0, content, _ -> {});
    disk.syncFile(name, failure::complete);
    assertThat(cluster.await(failure)).isNull();
  }

  private byte[] encodeFormatOneFile(boolean hasHandoverVersions) {
    ByteWriter writer = new ByteWriter().writeByte(1).writeLong(map.clusterId());
    writer.writeVarLong(map.version()).writeEnum(map.policy()).writeVarInt(map.replicationFactor());
    writer.writeList(
        map.members(),
        (member, _) -> {
          member.address().writeTo(writer);
          writer.writeString(member.zone()).writeString(member.machine()).writeEnum(member.state());
        });
    writer.writeList(
        map.assignments(),
        (assignment, _) -> {
          for (List<Address> hosts : List.of(assignment.replicas(), assignment.retiring())) {
            writer.writeList(
                hosts,
                (host, _) -> writer.writeVarInt(map.members().indexOf(map.findMember(host))));
          }
          writer.writeVarLong(assignment.version());
          if (hasHandoverVersions) {
            writer.writeVarLong(assignment.handoverVersion());
          }
        });
    CRC32C checksum = new CRC32C();
    checksum.update(writer.toByteArray());
    return new ByteWriter()
        .writeBytes(writer.toByteArray())
        .writeInt((int) checksum.getValue())
        .toByteArray();
  }
}
