package dev.tenure.testkit.placement;

import static dev.tenure.testkit.placement.Clusters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.replication.ReplicationOptions;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.NetworkConditions;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow links and disks cost time, but cause no election and no repeated transfer. */
class SlowHardwareTest {
  private static final Ref<Documents> DOCUMENTS = Ref.of(Documents.class, "documents");
  private static final int MEBIBYTE = 1 << 20;
  private static final int DOCUMENT_BYTES = 16 << 10;

  /** Bulk data. */
  @Context
  public static class Documents {
    @Id private final String id;
    private final Map<Integer, String> texts = new HashMap<>();

    public Documents(String id) {
      this.id = id;
    }

    public String getId() {
      return id;
    }

    public void putTexts(int firstKey, int count, int version) {
      for (int key = firstKey; key < firstKey + count; key++) {
        texts.put(key, version + "x".repeat(DOCUMENT_BYTES));
      }
    }

    public void putShortText(int version) {
      texts.put(-1, version + "x".repeat(1 << 10));
    }
  }

  private SimulatedCluster cluster;
  private SimulatedNode leader;
  private SimulatedNode follower;
  private int version;

  @Test
  void followerThatIsFarBehindGetsOneSnapshotAndThenEntries() {
    startCluster(MEBIBYTE / 2);
    follower.crash();
    for (int index = 0; index < 12; index++) {
      cluster.await(submitWrite(index, 64)).getOrThrow();
    }
    cluster.getNetwork().limitBandwidth(MEBIBYTE);
    follower.restart();
    for (int count = 0; count < 240; count++) {
      var _ = submitWrite(count, 2);
      cluster.runFor(Duration.ofMillis(125));
    }

    assertThat(getLagEntries()).isLessThan(4);
    assertThat(cluster.getCounters()).containsEntry("replication.snapshots_installed", 1L);
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "30, 1"})
  void absentFollowerGetsWhatItMissedOrASnapshotWhicheverIsSmaller(
      int missedMebibytes, long expectedSnapshotCount) {
    startCluster(MEBIBYTE / 2);
    writeUntilCompaction();
    List<String> initialFiles = listSnapshotFiles();
    follower.losePower();
    cluster.runFor(Duration.ofSeconds(3));
    for (int index = 0; index < missedMebibytes; index++) {
      cluster.await(submitWrite(index % 12, 64)).getOrThrow();
      cluster.runFor(Duration.ofMillis(200));
    }

    follower.restart();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(getLagEntries()).isZero();
    assertThat(cluster.getCounters().getOrDefault("replication.snapshots_installed", 0L))
        .isEqualTo(expectedSnapshotCount);
    assertThat(listSnapshotFiles()).hasSameSizeAs(initialFiles);
    cluster.checkInvariants();
  }

  @Test
  void smallWritesForAnAbsentFollowerAreSpooledInLargeBlocks() {
    startCluster(MEBIBYTE / 4);
    writeUntilCompaction();
    long firstSentBytes = getSentBytes();

    long blockCount = countBlocksSpooledDuringOutage(/* tickCount= */ 600);

    assertThat(blockCount).isBetween(1L, 20L);
    assertThat(getSentBytes() - firstSentBytes).isLessThan(2L * MEBIBYTE);
  }

  /** This cache overflows at every tick, as it does if another shard of the loop writes much. */
  @Test
  void spoolOfManySmallBlocksIsReplacedByASnapshot() {
    startCluster(/* entryCacheBytes= */ 512);
    writeUntilCompaction();
    long firstSentBytes = getSentBytes();

    long blockCount = countBlocksSpooledDuringOutage(/* tickCount= */ 1_500);

    // The snapshot has 12 MiB, which allows 64 + 768 blocks.
    assertThat(blockCount).isBetween(800L, 850L);
    assertThat(getSentBytes() - firstSentBytes).isGreaterThan(12L * MEBIBYTE);
  }

  /** Writes 1 KiB in each tick of the follower's outage, and checks that it then catches up. */
  private long countBlocksSpooledDuringOutage(int tickCount) {
    long initialCount = cluster.getCounters().getOrDefault("replication.blocks_spooled", 0L);
    follower.losePower();
    for (int tick = 0; tick < tickCount; tick++) {
      cluster.getClient().call(DOCUMENTS, Documents::putShortText, ++version);
      cluster.runFor(Duration.ofMillis(100));
    }
    long blockCount = cluster.getCounters().get("replication.blocks_spooled") - initialCount;
    follower.restart();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(getLagEntries()).isZero();
    cluster.checkInvariants();
    return blockCount;
  }

  /** Leaves each replica with a snapshot of 12 MiB. */
  private void writeUntilCompaction() {
    for (int index = 0; index < 100; index++) {
      cluster.await(submitWrite(index % 12, 64)).getOrThrow();
      cluster.runFor(Duration.ofMillis(200));
    }
    cluster.runFor(Duration.ofSeconds(10));
  }

  /** Four chunks of the default size in each round trip would carry less than is written. */
  @Test
  void snapshotOutrunsTheWritesAtALongRoundTrip() {
    startCluster(MEBIBYTE / 2);
    for (int index = 0; index < 12; index++) {
      cluster.await(submitWrite(index, 64)).getOrThrow();
    }
    cluster
        .getNetwork()
        .setConditions(new NetworkConditions(Duration.ofMillis(50), 0, 0, 0, Duration.ZERO));
    Clusters.restartEmpty(follower);
    for (int count = 0; count < 500; count++) {
      var _ = submitWrite(count % 96, 8);
      cluster.runFor(Duration.ofMillis(25));
    }

    // The other snapshot is that of the metadata group.
    assertThat(cluster.getCounters().get("replication.snapshot_transfers_started")).isEqualTo(2);
    assertThat(getLagEntries()).isLessThan(20);
  }

  /** What happens while the leader holds spooled entries. */
  enum CatchUpFault {
    NONE,
    LOST_APPEND,
    DAMAGED_SPOOL,
    LOST_FOLLOWER,
    RESTARTED_LEADER
  }

  @ParameterizedTest
  @EnumSource
  void entriesThatFollowASnapshotWaitOnTheLeadersDisk(CatchUpFault fault) {
    startCluster(MEBIBYTE / 2);
    follower.crash();
    for (int index = 0; index < 12; index++) {
      cluster.await(submitWrite(index, 64)).getOrThrow();
    }
    List<String> initialFiles = listSnapshotFiles();
    cluster.getNetwork().limitBandwidth(MEBIBYTE);
    follower.restart();
    boolean isFaultDue = true;
    for (int count = 0; count < 400; count++) {
      var _ = submitWrite(count % 100, 4);
      cluster.runFor(Duration.ofMillis(125));
      if (fault != CatchUpFault.RESTARTED_LEADER) {
        assertThat(leader.getCounters().readGauges().get("replication.cached_bytes"))
            .isLessThan(MEBIBYTE);
      }
      if (isFaultDue && cluster.getCounters().containsKey("replication.snapshots_installed")) {
        isFaultDue = false;
        List<String> spoolFiles = new ArrayList<>(listSnapshotFiles());
        spoolFiles.removeAll(initialFiles);
        assertThat(spoolFiles).isNotEmpty();
        injectFault(fault, spoolFiles);
      }
    }

    assertThat(listSnapshotFiles()).isEqualTo(initialFiles);
    assertThat(cluster.getCounters())
        .containsEntry(
            "replication.snapshots_installed",
            fault == CatchUpFault.DAMAGED_SPOOL || fault == CatchUpFault.RESTARTED_LEADER
                ? 2L
                : 1L);
    if (fault != CatchUpFault.LOST_FOLLOWER) {
      assertThat(getLagEntries()).isLessThan(4);
      cluster.runFor(Duration.ofSeconds(1));
      cluster.checkInvariants();
    }
  }

  @Test
  void followerThatLoadsASnapshotAcceptsABoundedBacklog() {
    startCluster(32 * MEBIBYTE);
    for (int index = 0; index < 12; index++) {
      cluster.await(submitWrite(index, 64)).getOrThrow();
    }
    cluster.runFor(Duration.ofSeconds(1));
    follower.getDisk().setLatencyFactor(40);
    Clusters.restartEmpty(follower);
    cluster.runUntil(
        () -> cluster.getCounters().containsKey("replication.snapshot_transfers_started"),
        "the transfer starts");
    cluster.runFor(Duration.ofSeconds(1));
    for (int count = 0; count < 20; count++) {
      cluster.await(submitWrite(0, 64)).getOrThrow();
    }
    long lastIndex = leader.getReplicaStatus(0).lastIndex();
    cluster.runUntil(
        () -> follower.getReplicaStatus(0).commitIndex() > 0, "the snapshot is stored");
    cluster.runFor(Duration.ofSeconds(1));

    // Each of the 20 writes is one entry of 1 MiB.
    assertThat(follower.getReplicaStatus(0).commitIndex()).isLessThan(lastIndex - 8);
    waitUntil(cluster, "the follower has caught up", () -> getLagEntries() == 0);
  }

  private void injectFault(CatchUpFault fault, List<String> spoolFiles) {
    switch (fault) {
      case NONE -> {}
      case LOST_APPEND -> {
        cluster.runFor(Duration.ofSeconds(1));
        PacketFilter loss =
            cluster
                .getNetwork()
                .holdPackets(packet ->
                    packet.destination().equals(follower.getAddress())
                        && packet.payload().length > DOCUMENT_BYTES);
        cluster.runUntil(loss::hasPackets, "an append is lost");
        loss.stopCapture();
      }
      case DAMAGED_SPOOL -> {
        byte[] contents = leader.getDisk().getContents(spoolFiles.getFirst());
        contents[contents.length - 100] ^= 1;
        leader.getDisk().setContents(spoolFiles.getFirst(), contents);
      }
      case LOST_FOLLOWER -> follower.crash();
      case RESTARTED_LEADER -> leader.restart();
    }
  }

  private List<String> listSnapshotFiles() {
    return leader.getDisk().listFiles().stream().filter(SnapshotFile::isSnapshotName).toList();
  }

  @Test
  void returningFollowerIsSentWhatItMissedAndOneLostWindow() {
    startCluster(16 * MEBIBYTE);
    cluster.getNetwork().limitBandwidth(2 * MEBIBYTE);
    cluster.getNetwork().partition(List.of(follower.getAddress()), List.of(leader.getAddress()));
    for (int index = 0; index < 32; index++) {
      cluster.await(submitWrite(index, 16)).getOrThrow();
    }
    long firstSentBytes = getSentBytes();
    cluster.getNetwork().healPartitions();
    cluster.runFor(Duration.ofSeconds(1));
    // One lost append makes the follower reject the whole window behind it.
    PacketFilter loss =
        cluster.getNetwork().holdPackets(packet -> packet.payload().length > DOCUMENT_BYTES);
    cluster.runUntil(loss::hasPackets, "an append is lost");
    loss.stopCapture();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(getLagEntries()).isZero();
    assertThat(getSentBytes() - firstSentBytes).isBetween(8L * MEBIBYTE, 11L * MEBIBYTE);
  }

  @Test
  void emptyReplicaIsRebuiltOverASlowLinkWithOneCopy() {
    startCluster(16 * MEBIBYTE);
    cluster.await(submitWrite(0, 64)).getOrThrow();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNetwork().limitBandwidth(MEBIBYTE / 20);
    long firstSentBytes = getSentBytes();
    Clusters.restartEmpty(follower);
    waitUntil(
        cluster,
        "the replica is rebuilt",
        () ->
            Clusters.getHostedShards(follower).contains(0)
                && !follower.getReplicaStatus(0).isRecovering());

    assertThat(getSentBytes() - firstSentBytes).isBetween((long) MEBIBYTE, MEBIBYTE * 5L / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void largeWriteOnASlowLinkCausesNoElection(int idleSeconds) {
    startCluster(16 * MEBIBYTE);
    cluster.getNetwork().limitBandwidth(2 * MEBIBYTE);
    cluster.runFor(Duration.ofSeconds(idleSeconds));
    long term = leader.getReplicaStatus(0).term();

    assertThat(cluster.await(submitWrite(0, 256))).isInstanceOf(Outcome.Committed.class);
    assertThat(cluster.awaitLeader(0).getReplicaStatus(0).term()).isEqualTo(term);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electionOutlastsSlowSyncs(boolean isLeaderLost) {
    startCluster(16 * MEBIBYTE);
    long term = leader.getReplicaStatus(0).term();
    // A sync is two steps of up to 1.2 s each.
    cluster.getNodes().forEach(node -> node.getDisk().setLatencyFactor(2_400));
    if (isLeaderLost) {
      leader.crash();
    }
    int committedCount = 0;
    for (long endNs = cluster.getSimulation().getNowNs() + 40_000_000_000L;
        cluster.getSimulation().getNowNs() < endNs; ) {
      committedCount += cluster.await(submitWrite(0, 1)) instanceof Outcome.Committed ? 1 : 0;
      cluster.runFor(Duration.ofMillis(100));
    }

    assertThat(committedCount).isGreaterThan(8);
    assertThat(cluster.awaitLeader(0).getReplicaStatus(0).term()).isLessThanOrEqualTo(term + 2);
  }

  private void startCluster(long entryCacheBytes) {
    cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Documents.class))
            .setNodeCount(3)
            .configureNodes(config ->
                config
                    .setShardCount(1)
                    .setReplicationOptions(
                        new ReplicationOptions(4 * MEBIBYTE, 64 * MEBIBYTE, entryCacheBytes)))
            .start();
    cluster.runFor(Duration.ofSeconds(3));
    cluster.getClient().create(Documents::new, "documents");
    leader = cluster.awaitLeader(0);
    follower = Clusters.getFollowers(cluster, 0).getFirst();
  }

  private CompletableFuture<Outcome<Void>> submitWrite(int blockIndex, int documentCount) {
    return cluster
        .getClient()
        .submit(
            DOCUMENTS, Documents::putTexts, blockIndex * documentCount, documentCount, ++version);
  }

  private long getLagEntries() {
    return leader.getReplicaStatus(0).lastIndex() - follower.getReplicaStatus(0).lastIndex();
  }

  private long getSentBytes() {
    return cluster.getNetwork().getSentBytes(leader.getAddress(), follower.getAddress());
  }
}
