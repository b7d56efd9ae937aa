package dev.tenure.testkit.execution;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.ContextNotFoundException;
import dev.tenure.OwnershipException;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.Completion;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.ownership.MemberPage;
import dev.tenure.core.ownership.Neighborhood;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.instrument.ApplicationLoader;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnershipTest {
  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Node.class);

  private final SerialCluster cluster = new SerialCluster(CODE, true);
  private final TenureClient client = cluster.client;

  @Test
  void cycleIsRefusedAndNamed() {
    createChain("a", "b", "c");
    assertThatThrownBy(() -> addEdge("c", "a"))
        .isInstanceOf(OwnershipException.class)
        .hasMessageContaining("Node/c -> Node/a -> Node/b -> Node/c")
        .hasMessageContaining("Ref");
    assertThatThrownBy(() -> addEdge("a", "a")).hasMessageContaining("Node/a -> Node/a");
    cluster.checkOwnershipGraph();
  }

  @Test
  void edgeInAMutableValueCanBeReversedInOneEvent() {
    createChain("root", "a");
    createChain("b");
    client.call(getRef("a"), Node::toggleListMember, getNode("b"));
    client.call(getRef("root"), Node::reverseListEdge, getNode("b"), getNode("a"));
    assertThatThrownBy(() -> addEdge("a", "b")).hasMessageContaining("Node/a -> Node/b -> Node/a");
    cluster.advanceTime(Duration.ZERO);
    cluster.checkOwnershipGraph();
  }

  @Test
  void chainIsReversedInLinearTime() {
    createChain("root");
    client.call(getRef("root"), Node::createChain, 1_000);
    for (String head : List.of("root999", "root0", "root999")) {
      cluster.advanceTime(Duration.ZERO);
      int shard = cluster.getHomeShard(getRef("root"));
      assertThat(cluster.callOnShard(shard, () -> client.call(getRef("root"), Node::reverseChain)))
          .isEqualTo(head);
    }
    cluster.checkOwnershipGraph();
  }

  @Test
  void reversingOneOfTwoReferencesIsACycle() {
    createChain("a", "b");
    client.call(getRef("a"), Node::toggleListMember, getNode("b"));
    assertThatThrownBy(
            () -> client.call(getRef("a"), Node::reverseListEdge, getNode("b"), getNode("a")))
        .hasMessageContaining("Node/b -> Node/a -> Node/b");
    cluster.checkOwnershipGraph();
  }

  @Test
  void caughtCycleExceptionKeepsOtherWritesAndAddsNoEdge() {
    createChain("a", "b");
    assertThat(client.call(getRef("b"), Node::tryAddChild, getNode("a"))).isFalse();
    assertThat(getCount("b")).isEqualTo(1);
    cluster.checkOwnershipGraph();
  }

  @Test
  void usingAnOwnerNamesTheCallChain() {
    createChain("a", "b");
    assertThatThrownBy(() -> incrementCounts("b", "b", "a"))
        .isInstanceOf(OwnershipException.class)
        .hasMessageContainingAll(
            "Node/a is not owned",
            "target Node/b",
            "Node.incrementCounts -> Node.incrementCount",
            "Tenure.sendEvent");
    assertThat(getCount("b")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"a, b", "b, c"})
  void everyEdgeOfACachedPathIsRevalidated(String owner, String member) {
    createChain("a", "b", "c");
    repeatOnEveryCoordinator(() -> incrementCounts("a", "c"));
    client.call(getRef(owner), Node::removeChild, getNode(member));
    repeatOnEveryCoordinator(() ->
        assertThatThrownBy(() -> incrementCounts("a", "c")).isInstanceOf(OwnershipException.class));
    addEdge(owner, member);
    repeatOnEveryCoordinator(() -> incrementCounts("a", "c"));
    assertThat(getCount("c")).isEqualTo(2 * SerialCluster.SHARD_COUNT);
  }

  @Test
  void pathLeadsThroughAUsedOwnerAndLeavesTheTargetUnclaimed() {
    createChain("root", "first", "shared");
    createChain("second");
    addEdge("root", "second");
    addEdge("second", "shared");
    incrementCounts("root", "shared", "second");
    assertThat(cluster.describeLastClaims())
        .containsExactlyInAnyOrder(
            "Node/shared (header) SHARED",
            "Node/shared count ESCROW",
            "Node/shared (owner Node/second) SHARED",
            "Node/second (header) SHARED",
            "Node/second count ESCROW",
            "Node/second (owner Node/root) SHARED");
  }

  @Test
  void edgeChangeExcludesOnlyReadersOfThatEdge() {
    createChain("root", "first");
    createChain("second");
    addEdge("root", "second");
    Node.Leaf leaf = asContext(client.create(Node.Leaf::new, "leaf"));
    client.call(getRef("first"), Node::toggleLeaf, leaf);
    cluster.advanceTime(Duration.ZERO);
    for (int change = 0; change < 2; change++) {
      client.call(getRef("second"), Node::toggleLeaf, leaf);
      List<String> claims = cluster.describeLastClaims();
      assertThat(claims)
          .filteredOn(claim -> claim.endsWith("EXCLUSIVE"))
          .filteredOn(claim -> !claim.startsWith("Node/second leaves["))
          .containsExactlyInAnyOrder(
              "Leaf/leaf (owner Node/second) EXCLUSIVE", "Leaf/leaf (dominance) EXCLUSIVE");
      assertThat(claims)
          .filteredOn(claim -> claim.endsWith("SHARED"))
          .allMatch(claim -> claim.contains("(header)") || claim.contains("(owners)"));
    }
    cluster.checkOwnershipGraph();
  }

  @Test
  void cachedFinalFieldDoesNotSurviveRecreation() {
    createChain("a", "b");
    repeatOnEveryCoordinator(() -> assertThat(incrementCounts("a", "b")).isEqualTo("original"));
    client.call(getRef("a"), Node::deleteNode, getNode("a"));
    client.create(Node::new, "a", "recreated");
    addEdge("a", "b");
    repeatOnEveryCoordinator(() -> assertThat(incrementCounts("a", "b")).isEqualTo("recreated"));
  }

  @Test
  void contextAddedToAMutableValueIsUsableAtOnce() {
    createChain("a");
    createChain("b");
    client.call(getRef("a"), Node::toggleListMember, getNode("b"));
    assertThat(getCount("b")).isEqualTo(1);
    cluster.checkOwnershipGraph();
  }

  @Test
  void listElementsKeepAnAdoptionInPlaceWhenTheyShift() {
    createChain("a");
    createChain("b");
    client.call(getRef("a"), Node::addSlots, 8);
    client.call(getRef("a"), Node::fillSlotsAndRemoveOne, getNode("b"), 5);
    assertThat(client.call(getRef("a"), Node::countFilledSlots)).isEqualTo(7);
    cluster.checkOwnershipGraph();
  }

  @Test
  void deletionRequiresThatNoOwnerRemains() {
    createChain("a", "b", "c", "d");
    assertThatThrownBy(() -> client.call(getRef("a"), Node::deleteNode, getNode("c")))
        .hasMessageContaining("Node/c cannot be deleted while Node/b holds it");
    client.call(getRef("b"), Node::deleteNode, getNode("c"));
    assertThatThrownBy(() -> getCount("c"))
        .isInstanceOf(ContextNotFoundException.class)
        .hasMessage("Node/c does not exist");
    assertThatThrownBy(() -> client.call(getRef("a"), Node::deleteNode, getNode("d")))
        .hasMessageContaining("Node/d is not owned");
    assertThat(getCount("d")).isZero();
    cluster.checkOwnershipGraph();
  }

  @Test
  void newOwnerOfALongChainChangesNoOtherLevel() {
    createChain("head");
    for (int index = 0; index < 100; index++) {
      client.call(getRef("head"), Node::insertNext, "n" + index);
      assertThat(cluster.describeLastClaims())
          .filteredOn(claim -> claim.endsWith("(header) EXCLUSIVE"))
          .containsOnly("Node/n" + index + " (header) EXCLUSIVE");
    }
    cluster.checkOwnershipGraph();
  }

  @Test
  void newContextsLiveWithTheirOnlyOwnerAndMoveWithIt() {
    createChain("a");
    createChain("other");
    client.call(getRef("a"), Node::createChildren, "c", 10);
    addEdge("other", "c0");
    int source = cluster.getHomeShard(getRef("a"));
    int destination = (source + 1) % SerialCluster.SHARD_COUNT;
    byte[] move =
        SystemEvents.encodeMove(
            List.of(cluster.runner.parseContextKey("Node/a")), destination, 100);
    assertThat(cluster.runEvent(EventInput.Origin.CLIENT, move).status())
        .isEqualTo(Completion.Status.REJECTED);
    assertThat(
            SystemEvents.decodeMovedCount(cluster.runEvent(EventInput.Origin.SYSTEM, move).body()))
        .isEqualTo(19);
    for (int index = 0; index < 10; index++) {
      assertThat(cluster.getHomeShard(Ref.of(Node.Leaf.class, "c" + index)))
          .isEqualTo(index == 0 ? source : destination);
    }
    assertThat(client.call(getRef("a"), Node::visitChildren)).isEqualTo(10);
    cluster.checkOwnershipGraph();
  }

  @Test
  void neighborhoodListsOwnersMembersAndDominator() {
    createChain("a", "b", "c");
    addEdge("a", "c");
    cluster.advanceTime(Duration.ZERO);
    ContextKey center = cluster.runner.parseContextKey("Node/b");
    byte[] listing = SystemEvents.encodeListMembers(center, UnitKeys.MIN);
    MemberPage page = MemberPage.decode(cluster.runEvent(EventInput.Origin.SYSTEM, listing).body());
    assertThat(page.nextKey()).isNull();
    byte[] payload = SystemEvents.encodeDescribe(center, page.members());
    Neighborhood neighborhood =
        Neighborhood.decode(cluster.runEvent(EventInput.Origin.SYSTEM, payload).body());
    assertThat(neighborhood.owners())
        .extracting(Neighborhood.Vertex::name)
        .containsExactly("Node/a");
    assertThat(neighborhood.members())
        .extracting(Neighborhood.Vertex::name)
        .containsExactly("Node/c");
    assertThat(neighborhood.center().isClosed()).isFalse();
    assertThat(neighborhood.dominator()).isEqualTo("Node/a");
  }

  private void createChain(String... ids) {
    for (int index = 0; index < ids.length; index++) {
      client.create(Node::new, ids[index], "original");
      if (index > 0) {
        addEdge(ids[index - 1], ids[index]);
      }
    }
  }

  private void addEdge(String owner, String member) {
    client.call(getRef(owner), Node::addChild, getNode(member));
  }

  private int getCount(String id) {
    return client.call(getRef(id), Node::getCount);
  }

  private String incrementCounts(String target, String... ids) {
    return client.call(
        getRef(target),
        Node::incrementCounts,
        Arrays.stream(ids).map(OwnershipTest::getNode).toList());
  }

  private static void repeatOnEveryCoordinator(Runnable event) {
    for (int shard = 0; shard < SerialCluster.SHARD_COUNT; shard++) {
      event.run();
    }
  }

  private static Ref<Node> getRef(String id) {
    return Ref.of(Node.class, id);
  }

  private static Node getNode(String id) {
    return asContext(getRef(id));
  }
}
