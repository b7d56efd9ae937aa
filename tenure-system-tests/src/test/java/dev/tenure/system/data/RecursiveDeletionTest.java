package dev.tenure.system.data;

import static dev.tenure.client.TenureClient.asContext;
import static dev.tenure.system.data.Folders.ROOT;
import static dev.tenure.system.data.Folders.getRef;
import static dev.tenure.system.data.Folders.listIds;
import static dev.tenure.system.data.Folders.startCluster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecursiveDeletionTest {
  @ParameterizedTest
  @EnumSource(PlacementPolicy.class)
  void contextTakesAlongWhatOnlyItOwns(PlacementPolicy policy) {
    SimulatedCluster cluster = startCluster(1, policy, 2);
    TenureClient client = cluster.getClient();
    client.call(getRef("f0"), Folder::addChildren, "a", 12);
    client.call(getRef("a0"), Folder::addChildren, "b", 1);
    client.call(getRef("a1"), Folder::addChildren, "kept", 1);
    // b0 has owners at two depths, all of which are deleted. a1 has another owner.
    client.call(getRef("f0"), Folder::adoptChild, asContext(getRef("b0")));
    for (int index = 2; index < 12; index++) {
      client.call(getRef("a" + index), Folder::addShortcut, asContext(getRef("b0")));
    }
    client.call(getRef("f1"), Folder::adoptChild, asContext(getRef("a1")));

    assertThat(client.call(ROOT, Folder::deleteSubtree, "f0", "b0")).isFalse();

    assertThat(listIds(cluster)).containsExactlyInAnyOrder("root", "f1", "a1", "kept0");
    cluster.checkInvariants();
  }

  @Test
  void memberThatWasRemovedInPlaceIsKept() {
    SimulatedCluster cluster = startCluster(1, PlacementPolicy.SCATTER, 0);
    TenureClient client = cluster.getClient();
    client.call(ROOT, Folder::addShortcut, asContext(client.create(Folder::new, "kept")));

    client.call(
        ROOT,
        Folder::replaceShortcutsAndDeleteSelf,
        asContext(client.create(Folder::new, "added")));

    assertThat(listIds(cluster)).containsExactly("kept");
    cluster.checkInvariants();
  }

  @Test
  void memberThatWasRemovedInPlaceFromADeletedContextIsKept() {
    SimulatedCluster cluster = startCluster(1, PlacementPolicy.SCATTER, 1);
    TenureClient client = cluster.getClient();
    client.call(getRef("f0"), Folder::addShortcut, asContext(client.create(Folder::new, "kept")));
    client.call(ROOT, Folder::deleteChildWithoutShortcutsAndSelf, "f0");
    assertThat(listIds(cluster)).containsExactly("kept");
    cluster.checkInvariants();
  }

  @Test
  void contextThatIsStillOwnedOrNotOwnedByTheTargetIsNotDeleted() {
    SimulatedCluster cluster = startCluster(1, PlacementPolicy.SCATTER, 2);
    TenureClient client = cluster.getClient();
    client.call(getRef("f0"), Folder::addChildren, "a", 1);
    client.call(getRef("f1"), Folder::adoptChild, asContext(getRef("f0")));
    Ref<Folder> other = client.create(Folder::new, "other");

    assertThatThrownBy(() -> client.call(ROOT, Folder::deleteSubtree, "f0", "a0"))
        .hasMessageContaining("cannot be deleted while Folder/f1 holds it");
    assertThatThrownBy(() -> client.call(other, Folder::deleteOtherSubtree, asContext(ROOT)))
        .hasMessageContaining("is not owned");

    assertThat(listIds(cluster)).containsExactlyInAnyOrder("root", "f0", "f1", "a0", "other");
  }

  /** The adoption is rejected, or its context survives. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 400, 800, 1_600, 3_200, 6_400})
  void concurrentAdoptionIsSerialized(int delayUs) {
    SimulatedCluster cluster = startCluster(delayUs, PlacementPolicy.SCATTER, 2);
    TenureClient client = cluster.getClient();
    client.call(getRef("f0"), Folder::addChildren, "a", 5);

    var deletion = client.submit(ROOT, Folder::deleteSubtree, "f0", "a3");
    cluster.runFor(Duration.ofNanos(1_000L * delayUs));
    var adoption = client.submit(getRef("f1"), Folder::adoptChild, asContext(getRef("a3")));

    boolean isAdopted = cluster.await(adoption) instanceof Outcome.Committed;
    assertThat(cluster.await(deletion).getOrThrow()).isEqualTo(isAdopted);
    assertThat(listIds(cluster)).hasSize(isAdopted ? 3 : 2);
    cluster.checkInvariants();
  }
}
