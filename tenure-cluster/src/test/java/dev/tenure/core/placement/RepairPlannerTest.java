package dev.tenure.core.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import org.junit.jupiter.api.Test;

class RepairPlannerTest {
  private static final Address NODE = ClusterModel.getAddress(0);

  private final ClusterModel model = ClusterModel.createSettled(9);

  @Test
  void leavesASilentNodeAloneUntilItTimesOut() {
    model.silentNodes.add(NODE);

    assertThat(model.runSweep()).isFalse();
  }

  @Test
  void rebuildsTheReplicasOfAFailedNodeAndUsesItAgainWhenItReturns() {
    model.failNode(NODE);
    model.sweepUntilStable();

    assertThat(model.map.findMember(NODE).state()).isEqualTo(Member.State.FAILED);
    assertThat(model.map.getHostedShards(NODE)).isEmpty();
    assertThat(model.map.assignments()).allMatch(assignment -> assignment.getHosts().size() == 3);

    model.silentNodes.clear();
    model.timedOutNodes.clear();
    model.sweepUntilStable();

    assertThat(model.countPerNode(model::getHostedShards)).containsOnly(6);
  }

  @Test
  void keepsTheSourceUntilTheMoveSettlesAndReplacesAFailedDestination() {
    model.editMap(map -> MapEdits.drainNode(map, NODE));
    model.runSweep();
    Address destination = model.map.getAssignment(0).getPreferredLeader();
    model.silentNodes.add(destination);
    model.sweepUntilStable();

    assertThat(model.map.getAssignment(0).retiring()).containsExactly(NODE);

    model.failNode(destination);
    model.sweepUntilStable();

    assertThat(model.map.getAssignment(0).getHosts()).hasSize(3).doesNotContain(NODE, destination);
    assertThat(model.map.findMember(NODE)).isNull();
  }

  @Test
  void keepsTheSourceWhileTheShardIsSettledOnAnOlderAssignment() {
    model.maxGoalVersion = model.map.version();
    model.editMap(map -> MapEdits.drainNode(map, NODE));
    model.sweepUntilStable();

    assertThat(model.map.getAssignment(0).retiring()).containsExactly(NODE);

    model.maxGoalVersion = Long.MAX_VALUE;
    model.sweepUntilStable();

    assertThat(model.map.findMember(NODE)).isNull();
  }

  @Test
  void renewsAnAssignmentThatIsOlderThanTheMembershipOfItsShard() {
    model.minGoalVersion = model.map.version() + 3;

    model.sweepUntilStable();

    assertThat(model.map.getAssignment(1).version()).isEqualTo(model.minGoalVersion);
  }

  @Test
  void neverReassignsAShardThatHasLostItsMajority() {
    Assignment assignment = model.map.getAssignment(1);
    assignment.replicas().subList(0, 2).forEach(model::failNode);

    model.sweepUntilStable();

    assertThat(model.map.getAssignment(1)).isEqualTo(assignment);
  }

  @Test
  void movesAtMostTwoShardsOfANodeAtOnce() {
    model.failNode(NODE);

    model.runSweep();

    assertThat(model.map.assignments())
        .filteredOn(assignment -> !assignment.retiring().isEmpty())
        .hasSize(2);
  }

  @Test
  void raisesTheReplicaCountAsASingleNodeGrows() {
    ClusterModel single = ClusterModel.createSettled(1);
    single.addMembers(ClusterModel.createMembers(1, 3));

    single.sweepUntilStable();

    assertThat(single.map.assignments()).allMatch(assignment -> assignment.replicas().size() == 3);
  }

  @Test
  void refusesADrainThatWouldLeaveTooFewNodes() {
    ClusterMap map = ClusterModel.createSettled(3).map;

    assertThatThrownBy(() -> MapEdits.drainNode(map, NODE))
        .hasMessageContaining("2 active nodes would remain for 3 replicas");
  }
}
