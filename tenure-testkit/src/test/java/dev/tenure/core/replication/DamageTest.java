package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.log.SnapshotFile;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged, unreadable and unwritable files. A group serves all its entries, or nothing. */
final class DamageTest {
  private static final int GROUP = 0;
  private static final int IDLE_GROUP = 1;
  private static final String WITNESS_FILE = "tenure-witness";

  /** Makes a value's bytes unique in the files. */
  private static final long VALUE_PREFIX = 0x5a5b_5c5d_0000_0000L;

  private RaftCluster cluster = new RaftCluster(1, 3);
  private final List<Long> values = new ArrayList<>();
  private List<RaftNode> members;

  @ParameterizedTest
  @EnumSource(names = {"FLIPPED_BIT", "ZEROED_BLOCK", "MISDIRECTED_BLOCK"})
  void differentDamageOnEveryReplicaIsRepaired(FileDamage damage) {
    startGroups(3, 50);
    members.forEach(RaftNode::losePower);
    for (int index = 0; index < members.size(); index++) {
      damage.damageValue(members.get(index), values.get(10 + 10 * index));
    }
    restartMembers();

    awaitRepair();
    assertThat(cluster.getCount("replication.entries_repaired")).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void damageOnOneReplicaIsRepaired(FileDamage damage) {
    startGroups(3, 50);
    members.forEach(RaftNode::losePower);
    damage.damageValue(members.getFirst(), values.get(10));
    restartMembers();

    awaitRepair();
    assertThat(cluster.getCount("log.gaps_found")).isEqualTo(1);
  }

  @Test
  void twoDamagedReplicasAreRepairedBeyondAStaleOne() {
    startGroups(3, 20);
    members.getLast().process.crash();
    commitValues(20);
    members.forEach(RaftNode::losePower);
    FileDamage.FLIPPED_BIT.damageValue(members.get(0), values.get(10));
    FileDamage.FLIPPED_BIT.damageValue(members.get(1), values.get(10));
    restartMembers();

    awaitRepair();
  }

  @ParameterizedTest
  @EnumSource
  void entryWithoutAnIntactCopyStopsTheGroupUntilTheLossIsAccepted(FileDamage damage) {
    for (int memberCount : List.of(1, 3)) {
      for (int valueIndex : List.of(20, 39)) {
        new DamageTest().loseEveryCopy(damage, memberCount, valueIndex);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void logEndThatRevertsAcrossARebootStopsTheGroup(int memberCount) {
    startGroups(memberCount, 10);
    List<SimulatedDisk.Image> oldCopies = copyImages();
    commitValues(10);
    for (int index = 0; index < memberCount; index++) {
      RaftNode node = members.get(index);
      node.losePower();
      byte[] witness = node.disk.getContents(WITNESS_FILE);
      node.disk.restoreImage(oldCopies.get(index));
      node.disk.setContents(WITNESS_FILE, witness);
    }
    restartMembers();

    assertNoLeader();
    assertThat(members.getFirst().host.getStatus(GROUP).problem()).contains("no intact copy");
  }

  @Test
  void logEndThatOneReplicaLosesAcrossARebootIsRepaired() {
    startGroups(3, 50);
    members.forEach(RaftNode::losePower);
    FileDamage.ZEROED_BLOCK.damageValue(members.getFirst(), values.getLast());
    restartMembers();

    awaitRepair();
    assertThat(cluster.getCount("log.gaps_found")).isEqualTo(1);
  }

  @Test
  void damageLeavesTheOtherGroupsOfASoleNodeAvailable() {
    startGroups(1, 40);
    members.forEach(RaftNode::losePower);
    FileDamage.FLIPPED_BIT.damageValue(members.getFirst(), values.get(20));
    restartMembers();

    cluster.awaitConvergence(IDLE_GROUP);
    assertNoLeader();
  }

  @Test
  void bootMarkerExposesAnOldCopyOfASoleNode() {
    startGroups(1, 10);
    SimulatedDisk.Image oldCopy = members.getFirst().disk.copyImage();
    commitValues(10);
    members.getFirst().process.crash();
    members.getFirst().disk.restoreImage(oldCopy);

    for (int attempt = 0; attempt < 2; attempt++) {
      restartMembers();
      assertNoLeader();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void currentDirectoryServesAfterARefusedStartOfAnOldCopy(int memberCount) {
    startGroups(memberCount, 10);
    List<SimulatedDisk.Image> oldCopies = copyImages();
    commitValues(10);
    List<SimulatedDisk.Image> currentCopies = copyImages();
    restoreImages(oldCopies);
    for (int attempt = 0; attempt < 2; attempt++) {
      restartMembers();
      assertNoLeader();
    }

    restoreImages(currentCopies);
    restartMembers();

    awaitRepair();
  }

  @Test
  void bootMarkerExposesTheFormerDirectoryOnceAnOldCopyIsRecovered() {
    startGroups(1, 10);
    List<SimulatedDisk.Image> oldCopies = copyImages();
    commitValues(10);
    List<SimulatedDisk.Image> formerCopies = copyImages();
    restoreImages(oldCopies);
    restartMembers();
    members.getFirst().host.forceSoleMembership(IDLE_GROUP);
    cluster.commitValue(IDLE_GROUP);

    restoreImages(formerCopies);
    restartMembers();

    assertNoLeader();
    assertThat(cluster.findLeader(IDLE_GROUP)).isEmpty();
  }

  @Test
  void tornTailIsNoDamage() {
    startGroups(1, 10);
    RaftNode node = members.getFirst();
    for (int attempt = 0; attempt < 50; attempt++) {
      cluster.proposeValue(node, GROUP, 300);
      cluster.simulation.runFor(Duration.ofNanos(20_000L * attempt));
      node.losePower();
      node.restartProcess();
      cluster.awaitConvergence(GROUP);
    }

    assertThat(cluster.getCount("log.damage_found")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, snapshot-", "3, snapshot-", "1, log-", "3, log-", "1, last", "3, last"})
  void transientReadErrorOnEveryReplicaLosesNothing(int memberCount, String prefix) {
    startGroups(memberCount, 400);
    for (RaftNode node : members) {
      node.process.crash();
      String filePrefix =
          prefix.equals("last") ? FileDamage.findSegment(node, values.getLast()) : prefix;
      node.disk.setUnreadableFiles(file -> file.startsWith(filePrefix));
    }
    for (int attempt = 0; attempt < 2; attempt++) {
      restartMembers();
      assertNoLeader();
    }
    members.forEach(node -> node.disk.setUnreadableFiles(_ -> false));
    restartMembers();

    awaitRepair();
  }

  /** The stale replica campaigns, and its term must not replace the others' unreadable records. */
  @ParameterizedTest
  @ValueSource(ints = {20, 400})
  void transientReadErrorBesideAStaleReplicaLosesNothing(int valueCount) {
    startGroups(3, valueCount);
    members.getLast().process.crash();
    commitValues(5);
    for (RaftNode node : members.subList(0, 2)) {
      node.process.crash();
      node.disk.setUnreadableFiles(file -> file.startsWith("log-"));
    }
    restartMembers();
    assertNoLeader();
    members.forEach(node -> node.disk.setUnreadableFiles(_ -> false));
    restartMembers();

    awaitRepair();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 400})
  void transientReadErrorBesideARunningLeaderLosesNothing(int valueCount) {
    startGroups(3, valueCount);
    RaftNode leader = cluster.awaitLeader(GROUP);
    for (RaftNode node : members) {
      if (!node.equals(leader)) {
        node.process.crash();
        node.disk.setUnreadableFiles(file -> file.startsWith("log-"));
        restartMember(node);
      }
    }
    assertNoLeader();
    members.forEach(node -> node.disk.setUnreadableFiles(_ -> false));
    restartMembers();

    awaitRepair();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void snapshotThatBecomesReadableIsLoadedWithoutARestart(int memberCount) {
    startGroups(memberCount, 400);
    members.forEach(node -> node.disk.setUnreadableFiles(SnapshotFile::isSnapshotName));
    restartMembers();
    assertNoLeader();
    members.forEach(node -> node.disk.setUnreadableFiles(_ -> false));

    awaitRepair();
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot-", "log-"})
  void unreadableFilesOfOneReplicaAreRepairedFromItsPeers(String prefix) {
    startGroups(3, 400);
    RaftNode node = members.getFirst();
    List<String> files = node.disk.listFiles();
    node.disk.setUnreadableFiles(file -> file.startsWith(prefix) && files.contains(file));
    restartMembers();

    cluster.awaitConvergence(GROUP);
    cluster.awaitConvergence(IDLE_GROUP);
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot-0", "log-"})
  void scrubbingReplacesADamagedFileOfARunningNode(String prefix) {
    startGroups(1, 400);
    RaftNode node = members.getFirst();
    if (prefix.equals("log-")) {
      FileDamage.FLIPPED_BIT.damageValue(node, values.getLast());
    } else {
      String file = findFiles(node, name -> name.startsWith(prefix)).getFirst();
      byte[] contents = node.disk.getContents(file);
      contents[contents.length / 2] ^= 1;
      node.disk.setContents(file, contents);
    }
    cluster.runUntil(() -> node.host.getFileProblem() != null);
    cluster.runUntil(() -> node.host.getFileProblem() == null);
    cluster.runForMs(25_000);
    assertThat(cluster.getCount("disk.damaged_files")).isEqualTo(1);

    node.losePower();
    restartMembers();
    awaitRepair();
    assertThat(cluster.getCount("log.gaps_found")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logContinuesBesideABadFile(boolean isDeleted) {
    for (int index = 0; index < 3; index++) {
      new DamageTest().breakSegment("log-" + index, isDeleted);
    }
  }

  @Test
  void segmentsThatAreDeletedUnderARunningNodeAreReplaced() {
    startGroups(1, 400);
    RaftNode node = members.getFirst();
    for (String file : findFiles(node, name -> name.startsWith("log-"))) {
      node.disk.eraseFile(file);
      node.host.replaceLostSegment(file);
    }
    commitValues(10);
    cluster.runUntil(() -> node.host.getFileProblem() == null);
    cluster.runForMs(1_000);
    node.losePower();
    restartMembers();

    awaitRepair();
    assertThat(cluster.getCount("log.gaps_found")).isZero();
  }

  @Test
  void randomDamageOnEveryReplicaNeverElectsALeaderThatLacksAnEntry() {
    int repairCount = 0;
    for (int seed = 0; seed < 300; seed++) {
      repairCount += new DamageTest().damageRandomly(seed) ? 1 : 0;
    }
    assertThat(repairCount).isBetween(30, 299);
  }

  @Test
  void filesOfAUserAreNotModified() {
    List<String> files =
        List.of("snapshot-2026.backup", "snapshot-0-notes", "log-2", "log-2026", "log-0.txt");
    byte[] contents = "not a file of the node".getBytes(StandardCharsets.UTF_8);
    RaftNode node = cluster.nodes.getFirst();
    files.forEach(file -> node.disk.setContents(file, contents));
    node.restartProcess();
    startGroups(1, 400);
    node.losePower();
    restartMembers();

    awaitRepair();
    files.forEach(file -> assertThat(node.disk.getContents(file)).as(file).isEqualTo(contents));
  }

  private void loseEveryCopy(FileDamage damage, int memberCount, int valueIndex) {
    startGroups(memberCount, 40);
    for (RaftNode node : members) {
      node.losePower();
      damage.damageValue(node, values.get(valueIndex));
    }
    for (int attempt = 0; attempt < 2; attempt++) {
      restartMembers();
      assertNoLeader();
    }
    RaftNode survivor = members.getFirst();
    assertThat(survivor.host.getStatus(GROUP).problem()).contains("no intact copy");
    assertThat(survivor.host.declareIntact(GROUP)).isFalse();

    List<Long> history = cluster.getHistory(GROUP).values;
    history.subList(survivor.getStateMachine(GROUP).getAppliedCount(), history.size()).clear();
    members.stream().skip(1).forEach(node -> node.host.removeGroup(GROUP));
    survivor.host.forceSoleMembership(GROUP);
    cluster.awaitLeader(GROUP);
    survivor.restartProcess();
    cluster.awaitLeader(GROUP);
  }

  /** Returns whether the group repaired entries and has a leader. */
  private boolean damageRandomly(long seed) {
    cluster = new RaftCluster(seed, 3);
    RandomGenerator random = cluster.simulation.splitRandom();
    startGroups(3, random.nextInt(20, 200));
    if (random.nextBoolean()) {
      members.getLast().process.crash();
      commitValues(random.nextInt(1, 20));
    }
    for (RaftNode node : members) {
      node.process.crash();
      node.disk.corruptFiles();
      if (random.nextBoolean()) {
        node.disk.losePower();
      }
    }
    for (int attempt = 0; attempt < 2; attempt++) {
      restartMembers();
      cluster.runForMs(attempt == 0 ? random.nextInt(1_000) : 5_000);
    }
    if (cluster.findLeader(GROUP).isEmpty()) {
      return false;
    }
    cluster.awaitConvergence(GROUP);
    return cluster.getCount("replication.entries_repaired") > 0;
  }

  private void breakSegment(String segment, boolean isDeleted) {
    startGroups(1, 400);
    RaftNode node = members.getFirst();
    if (isDeleted) {
      node.disk.eraseFile(segment);
    } else {
      node.disk.setUnwritableFiles(segment::equals);
    }
    commitValues(400);
    assertThat(cluster.getCount("log.write_failures")).isPositive();
    assertThat(node.disk.listFiles()).hasSizeLessThan(20);

    restartMembers();
    awaitRepair();
  }

  private void startGroups(int memberCount, int valueCount) {
    members = cluster.nodes.subList(0, memberCount);
    cluster.setNextValue(VALUE_PREFIX);
    cluster.createGroup(GROUP, members);
    cluster.createGroup(IDLE_GROUP, members);
    commitValues(valueCount);
  }

  private List<SimulatedDisk.Image> copyImages() {
    return members.stream().map(node -> node.disk.copyImage()).toList();
  }

  /** Replaces the members' directories without a reboot. */
  private void restoreImages(List<SimulatedDisk.Image> images) {
    members.forEach(node -> node.process.crash());
    cluster.runForMs(100);
    for (int index = 0; index < members.size(); index++) {
      members.get(index).disk.restoreImage(images.get(index));
    }
  }

  private void commitValues(int valueCount) {
    for (int count = 0; count < valueCount; count++) {
      cluster.commitValue(GROUP);
      values.add(cluster.getHistory(GROUP).values.getLast());
      cluster.runForMs(5);
    }
    cluster.runForMs(500);
  }

  /** Starts the nodes as placement does, which hosts a group whose records are all lost. */
  private void restartMembers() {
    members.forEach(this::restartMember);
  }

  private void restartMember(RaftNode node) {
    node.restartProcess();
    node.host.joinGroup(GROUP, RaftCluster.getAddresses(members));
    node.host.joinGroup(IDLE_GROUP, RaftCluster.getAddresses(members));
  }

  /** The state machines fail the test if a leader lacks a committed value. */
  private void awaitRepair() {
    cluster.awaitConvergence(GROUP);
    cluster.awaitConvergence(IDLE_GROUP);
    cluster.runUntil(() -> members.stream().allMatch(node -> node.host.getFileProblem() == null));
    members.forEach(RaftNode::losePower);
    restartMembers();
    cluster.awaitConvergence(GROUP);
  }

  private void assertNoLeader() {
    int termCount = cluster.getHistory(GROUP).ledTerms.size();
    cluster.runForMs(15_000);
    assertThat(cluster.getHistory(GROUP).ledTerms).as("%s", cluster.nodes).hasSize(termCount);
  }

  private static List<String> findFiles(RaftNode node, Predicate<String> condition) {
    return node.disk.listFiles().stream().filter(condition).toList();
  }
}
