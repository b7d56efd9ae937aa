package dev.tenure.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Generations;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProposalPlannerTest {
  private static final int ADDED_SHARD = 2;

  @Test
  void silentFounderOfFiveIsDroppedAndAddedOnceItReturns() {
    ClusterModel model = createWithProposal(5, 5);
    Address silentNode = getAssignment(model).getPreferredLeader();
    model.silentNodes.add(silentNode);

    runSweeps(model);
    assertThat(getAssignment(model).isProposed()).isFalse();
    assertThat(getAssignment(model).replicas()).hasSize(4).doesNotContain(silentNode);

    model.silentNodes.clear();
    runSweeps(model);
    assertThat(getAssignment(model).replicas()).hasSize(5);
  }

  @Test
  void proposalWaitsForAThirdNodeBeforeTwoFoundIt() {
    ClusterModel model = createWithProposal(3, 3);
    Assignment proposal = getAssignment(model);
    model.failNode(proposal.getPreferredLeader());

    IntStream.range(0, 14).forEach(_ -> model.runSweep());
    assertThat(getAssignment(model)).isEqualTo(proposal);

    runSweeps(model);
    assertThat(getAssignment(model).replicas()).hasSize(2);
    assertThat(model.map.shardLayout().openShardCount()).isEqualTo(ADDED_SHARD + 1);

    model.addMembers(ClusterModel.createMembers(3, 4));
    runSweeps(model);
    assertThat(getAssignment(model).replicas()).hasSize(3);
  }

  @Test
  void reportsOfAnEarlierGenerationConfirmNothing() {
    ClusterModel model = createWithProposal(3, 3);
    ClusterView oldView = model.createView();
    long generation = Generations.findNextProposalGeneration(0).orElseThrow();
    ClusterMap map =
        model.map.withUnstampedAssignment(
            ADDED_SHARD, getAssignment(model).withGeneration(generation));
    MapDraft draft = new MapDraft(map, oldView, model.counters);

    new ProposalPlanner().planProposals(draft, 0);

    assertThat(draft.getMap()).isEqualTo(map);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveredMapNeitherConfirmsNorReplacesAProposal(boolean isFounderSilent) {
    ClusterModel model = createWithProposal(6, 3);
    Assignment proposal = getAssignment(model);
    model.editMap(
        map -> map.withRecovery(ClusterMap.METADATA_SHARD, 5, ClusterModel.getAddress(0)));
    if (isFounderSilent) {
      model.failNode(proposal.getPreferredLeader());
    }

    runSweeps(model);

    assertThat(getAssignment(model)).isEqualTo(proposal);
  }

  @Test
  void recoveredMapAdoptsNoReplicaIntoAProposal() {
    ClusterModel model = createWithProposal(6, 3);
    model.editMap(
        map -> map.withRecovery(ClusterMap.METADATA_SHARD, 5, ClusterModel.getAddress(0)));
    ReplicaReport replica = model.createView().getReplicas(ADDED_SHARD).getFirst();
    ClusterMessage.Report report =
        new ClusterMessage.Report(
            model.map.members().stream()
                .filter(member -> !getAssignment(model).isHostedBy(member.address()))
                .findFirst()
                .orElseThrow(),
            /* isDrained= */ false,
            1,
            model.map.version(),
            List.of(replica),
            StorageUsage.UNLIMITED,
            /* hasGrowthWork= */ false,
            /* isRestoring= */ false);

    assertThat(MapEdits.adoptReplicas(model.map, report)).isEqualTo(model.map);
  }

  @Test
  void clusterOfVersionSevenProposesNothing() {
    ClusterMap map = ClusterModel.createSettled(3).map.withActiveVersion(7);

    assertThat(MapEdits.addShards(map, 7).getAssignment(6).version())
        .isEqualTo(ClusterMap.FOUNDING_VERSION);
  }

  @Test
  void replicaOfAReplacedGenerationMayNotElectAfterTheConfirmation() {
    long generation = Generations.findNextProposalGeneration(0).orElseThrow();
    Assignment confirmed =
        getAssignment(createWithProposal(3, 3)).withGeneration(generation).toConfirmedFounding();

    assertThat(confirmed.permitsFirstElection(0)).isFalse();
    assertThat(confirmed.permitsFirstElection(generation)).isTrue();
  }

  @Test
  void forcedRecoveryWithoutAClockSupersedesEveryProposal() {
    long forced = Generations.chooseNextGeneration(0, 0);

    assertThat(Generations.isForced(forced)).isTrue();
    assertThat(Generations.findNextProposalGeneration(forced - 1)).isEmpty();
  }

  private static ClusterModel createWithProposal(int nodeCount, int replicationFactor) {
    ClusterModel model =
        new ClusterModel(ClusterModel.createMembers(0, nodeCount), ADDED_SHARD, replicationFactor);
    model.editMap(map -> MapEdits.addShards(map, ADDED_SHARD + 1));
    assertThat(getAssignment(model).isProposed()).isTrue();
    return model;
  }

  private static void runSweeps(ClusterModel model) {
    IntStream.range(0, 20).forEach(_ -> model.runSweep());
  }

  private static Assignment getAssignment(ClusterModel model) {
    return model.map.getAssignment(ADDED_SHARD);
  }
}
