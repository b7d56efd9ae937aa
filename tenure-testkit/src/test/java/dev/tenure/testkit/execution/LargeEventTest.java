package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.value.ValueCodec;
import dev.tenure.testkit.TenureTest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No event produces a log entry or a message above the size that the network carries. */
@TenureTest(LargeEventTest.Archive.class)
class LargeEventTest {
  private static final int BLOCK_BYTES = 100_000;

  @Context
  public static class Archive {
    @Id final String id;
    private final List<byte[]> blocks = new ArrayList<>();
    private final List<Archive> members = new ArrayList<>();

    public Archive(String id) {
      this.id = id;
    }

    /** Returns a result of almost the maximum size, which is logged together with the blocks. */
    public byte[] addBlocks(int blockCount) {
      for (int index = 0; index < blockCount; index++) {
        blocks.add(new byte[BLOCK_BYTES]);
      }
      return new byte[ValueCodec.MAX_BYTES - 16];
    }

    public void addMembersWithLongIds(int memberCount) {
      for (int index = 0; index < memberCount; index++) {
        members.add(new Archive("€".repeat(1_000) + members.size()));
      }
    }

    public int countBlocks() {
      return blocks.size();
    }
  }

  private final TenureClient client;
  private final Ref<Archive> archive;

  LargeEventTest(TenureClient client) {
    this.client = client;
    this.archive = client.create(Archive::new, "archive");
  }

  @Test
  void eventAtTheByteLimitCommitsWithTheLargestResult() {
    int blockCount = Transaction.MAX_BYTES / BLOCK_BYTES;
    client.call(archive, Archive::addBlocks, blockCount);
    assertThat(client.call(archive, Archive::countBlocks)).isEqualTo(blockCount);
  }

  @Test
  void contextIdsCountAgainstTheByteLimit() {
    assertThatThrownBy(() -> client.call(archive, Archive::addMembersWithLongIds, 7_000))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("more than " + Transaction.MAX_BYTES + " bytes");
  }
}
