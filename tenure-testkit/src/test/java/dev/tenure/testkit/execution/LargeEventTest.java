package dev.tenure.testkit.execution;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.value.ValueCodec;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No event produces a log entry or a message above the size that the network carries. */
@TenureTest(value = LargeEventTest.Archive.class, nodeCount = 6)
class LargeEventTest {
  private static final int BLOCK_BYTES = 100_000;

  /** Has 26 counters, whose values a run does not buffer and a log entry holds. */
  @Context
  @SuppressWarnings({"MultiVariableDeclaration", "UnusedVariable"})
  public static class Tally {
    @Id final String id;
    private long a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y, z;

    Tally(String id) {
      this.id = id;
    }

    void addToAll(long amount) {
      a += amount;
      b += amount;
      c += amount;
      d += amount;
      e += amount;
      f += amount;
      g += amount;
      h += amount;
      i += amount;
      j += amount;
      k += amount;
      l += amount;
      m += amount;
      n += amount;
      o += amount;
      p += amount;
      q += amount;
      r += amount;
      s += amount;
      t += amount;
      u += amount;
      v += amount;
      w += amount;
      x += amount;
      y += amount;
      z += amount;
    }
  }

  @Context
  public static class Archive {
    @Id final String id;
    private final List<byte[]> blocks = new ArrayList<>();
    private final List<Archive> members = new ArrayList<>();
    private final List<Tally> tallies = new ArrayList<>();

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

    public void addTallies(int tallyCount) {
      for (int index = 0; index < tallyCount; index++) {
        tallies.add(new Tally("t" + tallies.size()));
      }
    }

    public byte[] addCountsAndBlocks(int blockCount) {
      tallies.forEach(tally -> tally.addToAll(1L << 60));
      return addBlocks(blockCount);
    }

    public void addMembersWithLongIds(int memberCount) {
      for (int index = 0; index < memberCount; index++) {
        members.add(new Archive("€".repeat(1_000) + members.size()));
      }
    }

    public void clearBlocks() {
      blocks.clear();
    }

    public int countBlocks() {
      return blocks.size();
    }

    /** {@code routingContext} only selects the event's coordinator. */
    public int sumBlockBytes(Archive routingContext, boolean isDescending) {
      int byteCount = 0;
      for (byte[] block : isDescending ? blocks.reversed() : blocks) {
        byteCount += block.length;
      }
      return byteCount;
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void remoteScanContinuesAfterATruncatedFetch(boolean isDescending, SimulatedCluster cluster) {
    int blockCount = 140;
    client.call(archive, Archive::addBlocks, blockCount);
    Ref<Archive> remote =
        IntStream.range(0, 100)
            .mapToObj(index -> client.create(Archive::new, "remote" + index))
            .filter(ref -> !cluster.awaitLeader(ref).equals(cluster.awaitLeader(archive)))
            .findFirst()
            .orElseThrow();

    assertThat(client.call(archive, Archive::sumBlockBytes, asContext(remote), isDescending))
        .isEqualTo(blockCount * BLOCK_BYTES);
  }

  /** The deletion can commit only once the lagging follower has installed a snapshot. */
  @Test
  void followerGetsASnapshotWhileALargeDeletionIsUncommitted(SimulatedCluster cluster) {
    int shard = cluster.findHomeShard(archive);
    SimulatedNode leader = cluster.awaitLeader(shard);
    List<SimulatedNode> followers =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(leader) && node.getReplicaStatus(shard) != null)
            .toList();
    followers.getFirst().crash();
    cluster.runFor(Duration.ofSeconds(2));
    client.call(archive, Archive::addBlocks, 180);
    client.call(archive, Archive::addBlocks, 180);
    cluster.runFor(Duration.ofSeconds(1));

    followers.getLast().crash();
    var deletion = client.submit(archive, Archive::clearBlocks);
    cluster.runFor(Duration.ofMillis(50));
    followers.getFirst().restart();

    assertThat(cluster.await(deletion)).isInstanceOf(Outcome.Committed.class);
    assertThat(followers.getFirst().getCounters().getValues())
        .containsKey("replication.snapshots_installed");
    assertThat(client.call(archive, Archive::countBlocks)).isZero();
  }

  @Test
  void counterValuesCountAgainstTheSizeOfALogEntry() {
    IntStream.range(0, 4).forEach(_ -> client.call(archive, Archive::addTallies, 4_000));

    assertThatThrownBy(() -> client.call(archive, Archive::addCountsAndBlocks, 215))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("too large");
    assertThat(client.call(archive, Archive::countBlocks)).isZero();
  }

  @Test
  void contextIdsCountAgainstTheByteLimit() {
    assertThatThrownBy(() -> client.call(archive, Archive::addMembersWithLongIds, 7_000))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("more than " + Transaction.MAX_BYTES + " bytes");
  }
}
