package dev.tenure.system.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.replication.ReplicationOptions;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.SimulatedDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallDiskTest {
  @ParameterizedTest
  @ValueSource(longs = {32 << 20, 60 << 20})
  void filesFitTheDiskAfterOverwritesThatExceedIt(long diskBytes) {
    CodeBundle bundle = CodeBundle.of(ApplicationJars.readClassFiles(Document.class));
    SimulatedCluster cluster =
        SimulatedCluster.builder(() -> ApplicationJars.createRunner(bundle))
            .configureNodes(config ->
                config.setReplicationOptions(ReplicationOptions.DEFAULT.fitToDisk(diskBytes)))
            .start();
    Ref<Document> document = cluster.getClient().create(Document::new, "a");

    for (int index = 0; index < 800; index++) {
      cluster.getClient().call(document, Document::replaceText, 100_000 + index);
    }

    for (SimulatedNode node : cluster.getNodes()) {
      SimulatedDisk disk = node.getDisk();
      assertThat(disk.listFiles().stream().mapToLong(file -> disk.getContents(file).length).sum())
          .isLessThan(diskBytes);
    }
  }
}
