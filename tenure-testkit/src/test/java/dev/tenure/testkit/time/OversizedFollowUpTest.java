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

/** A follow-up whose run completes, and whose writes its coordinator refuses as too large. */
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

    public int getBlockCount() {
      return blocks.size();
    }
  }

  @Test
  void followUpThatIsTooLargeBecomesADeadLetterAndTheNextOneRuns() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Archive.class))
            .configureNodes(config ->
                config.setProtocolOptions(ProtocolOptions.DEFAULT.withHeapBytes(HEAP_BYTES)))
            .start();
    TenureClient client = cluster.getClient();
    Ref<Archive> archive = client.create(Archive::new, "archive");
    client.call(archive, Archive::sendBlocks);

    assertThat(cluster.listDeadLetters())
        .extracting(DeadLetter::reason)
        .singleElement()
        .asString()
        .startsWith("too large");
    assertThat(client.call(archive, Archive::getBlockCount)).isEqualTo(1);
  }
}
