package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Follow-ups whose runs complete, with writes or a result beyond a size limit. */
class OversizedFollowUpTest {
  /** A node with this heap writes at most 3.2 MiB in one event. */
  private static final long HEAP_BYTES = 64 << 20;

  /** A list of blocks of 1 MiB. */
  @Context
  public static class Archive {
    @Id private final String id;
    private final List<byte[]> blocks = new ArrayList<>();

    public Archive(String id) {
      this.id = id;
    }

    public String getId() {
      return id;
    }

    public void sendBlocks() {
      Tenure.sendEvent(Tenure.getRef(this), Archive::addBlocks, 5);
      Tenure.sendEvent(Tenure.getRef(this), Archive::addBlocks, 1);
    }

    public void addBlocks(int blockCount) {
      for (int index = 0; index < blockCount; index++) {
        blocks.add(new byte[1 << 20]);
      }
    }

    public void sendExport() {
      Tenure.sendEvent(Tenure.getRef(this), Archive::addBlockAndExport);
    }

    public byte[] addBlockAndExport() {
      addBlocks(1);
      return new byte[5_000_000];
    }

    public int getBlockCount() {
      return blocks.size();
    }
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(ApplicationLoader.loadClasses(Archive.class))
          .configureNodes(config ->
              config.setProtocolOptions(ProtocolOptions.DEFAULT.withHeapBytes(HEAP_BYTES)))
          .start();
  private final TenureClient client = cluster.getClient();
  private final Ref<Archive> archive = client.create(Archive::new, "archive");

  @Test
  void resultOfAFollowUpHasNoLimit() {
    client.call(archive, Archive::sendExport);

    assertThat(cluster.listDeadLetters()).extracting(DeadLetter::reason).isEmpty();
    assertThat(client.call(archive, Archive::getBlockCount)).isEqualTo(1);
  }

  @Test
  void followUpThatIsTooLargeBecomesADeadLetterAndTheNextOneRuns() {
    client.call(archive, Archive::sendBlocks);

    assertThat(cluster.listDeadLetters())
        .extracting(DeadLetter::reason)
        .singleElement()
        .asString()
        .startsWith("too large");
    assertThat(client.call(archive, Archive::getBlockCount)).isEqualTo(1);
  }
}
