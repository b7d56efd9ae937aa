package dev.tenure.core.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.OwnershipException;
import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.Item;
import dev.tenure.core.value.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Checks what collection operations claim, and where they depart from {@code java.util}. */
class CollectionFieldTest {
  @AutoClose private final WarehouseHost host = new WarehouseHost();

  @Test
  void addingAnEntryClaimsOnlyThatEntryAndTheSizeInEscrow() {
    fillSortedSet(10_000);
    host.<Set<Integer>>getView("sortedSet").add(-1);
    assertThat(host.commitEvent())
        .map(Claim::getMode)
        .containsExactly(AccessMode.ESCROW, AccessMode.EXCLUSIVE);
  }

  @Test
  void addPutAndSetRemovalNeedNoFetch() {
    fillSortedSet(3);
    host.forgetEntries();
    assertThat(host.<Set<Integer>>getView("sortedSet").add(7)).isTrue();
    assertThat(host.<Set<Integer>>getView("sortedSet").remove(1)).isTrue();
    assertThat(host.commitEvent()).map(Claim::guard).endsWith(Guard.PRESENT, Guard.ABSENT);
    assertThat(host.<Map<Integer, List<Item>>>getView("map").put(1, List.of())).isNull();
    assertThat(host.commitEvent()).map(Claim::guard).endsWith(Guard.ABSENT);
  }

  @Test
  void pollingDoesNotScanTheRemovedEntriesAgain() {
    fillSortedSet(1000);
    NavigableSet<Integer> set = host.getView("sortedSet");
    for (int index = 0; index < 400; index++) {
      assertThat(set.pollFirst()).isEqualTo(index);
      assertThat(set.pollLast()).isEqualTo(999 - index);
    }
    set.addAll(List.of(5, 995));
    assertThat(List.of(set.pollFirst(), set.first(), set.pollLast(), set.last()))
        .containsExactly(5, 400, 995, 599);
    int scannedCount =
        host.commitEvent().stream()
            .mapToInt(claim -> claim.guard() instanceof Guard.Range range ? range.cost() : 0)
            .sum();
    assertThat(scannedCount).isBetween(800, 3 * 1000);
  }

  @Test
  void rangeReadClaimsOnlyItsRange() {
    fillSortedSet(1000);
    KeyCodec keys =
        Warehouse.SCHEMA
            .getClassModel(Warehouse.class)
            .findField("sortedSet")
            .getCollection()
            .keyCodec();
    assertThat(host.<NavigableSet<Integer>>getView("sortedSet").subSet(10, 13).stream().toList())
        .containsExactly(10, 11, 12);
    assertThat(host.commitEvent())
        .singleElement()
        .satisfies(claim -> {
          assertThat(claim.key()).isEqualTo(keys.encode(10, host));
          assertThat(((Guard.Range) claim.guard()).end()).isEqualTo(keys.encode(13, host));
        });
    assertThat(host.<NavigableSet<Integer>>getView("sortedSet").tailSet(500).stream().findFirst())
        .contains(500);
    assertThat(host.commitEvent())
        .singleElement()
        .matches(claim ->
            UnitKeys.compare(((Guard.Range) claim.guard()).end(), keys.encode(520, host)) < 0);
  }

  @Test
  void producerAndConsumerOfAQueueShareOnlyEscrow() {
    host.<Queue<Item>>getView("deque").addAll(List.of(host.getItem("a"), host.getItem("b")));
    host.commitEvent();
    host.<Queue<Item>>getView("deque").add(host.getItem("c"));
    List<Claim> producerClaims = host.commitEvent();
    host.<Queue<Item>>getView("deque").poll();
    assertThat(host.commitEvent())
        .filteredOn(claim ->
            producerClaims.stream().anyMatch(other -> Arrays.equals(other.key(), claim.key())))
        .map(Claim::getMode)
        .containsExactly(AccessMode.ESCROW);
  }

  @Test
  void iterationPrefetchesTheContextsOfItsPage() {
    host.assignField("set", Set.of(host.getItem("a"), host.getItem("b")));
    host.commitEvent();
    assertThat(host.<Set<Item>>getView("set").iterator().next()).hasToString("a");
    assertThat(host.getPrefetchHints()).map(ContextKey::getId).containsExactly("a", "b");
  }

  @Test
  void refusedMemberLeavesTheCollectionUnchanged() {
    List<List<Item>> list = host.getView("list");
    list.add(List.of(host.getItem("a")));
    List<Item> refused = List.of(host.getItem("b"), host.getItem("owner"));
    assertThatThrownBy(() -> list.addFirst(refused)).isInstanceOf(OwnershipException.class);
    assertThatThrownBy(() -> list.set(0, refused)).isInstanceOf(OwnershipException.class);
    assertThatThrownBy(() -> host.assignField("list", List.of(refused)))
        .isInstanceOf(OwnershipException.class);
    assertThat(list).hasToString("[[a]]");
    assertThat(host.members).map(ContextKey::getId).containsExactly("a");
  }

  @Test
  void assignmentReplacesTheContentAndDetachesThePreviousView() {
    Map<Integer, List<Item>> previous = host.getView("map");
    previous.put(1, List.of(host.getItem("a")));
    host.assignField("map", Map.of(2, List.of(host.getItem("b"))));
    previous.put(3, List.of(host.getItem("c")));
    assertThat(previous).hasToString("{1=[a], 3=[c]}").hasSize(2);
    host.commitEvent();
    assertThat(host.<Object>getView("map")).hasToString("{2=[b]}");
    assertThat(host.members).map(ContextKey::getId).containsExactly("b");
  }

  @Test
  void collectionOfAnotherFieldIsRefused() {
    host.getField("map").assign(host.getView("sortedMap"), /* mayBeAliased= */ true);
    assertThatThrownBy(host::commitEvent)
        .hasMessageContaining("stored both in Warehouse.sortedMap and in Warehouse.map");
  }

  @Test
  void plainFieldHasNoLayoutUnitOrClaim() {
    host.assignField("map", new HashMap<>(Map.of(1, List.of())));
    assertThat(host.commitEvent()).filteredOn(claim -> claim.hasEffect()).hasSize(2);
    assertThat(host.getUnits().peekHeader().layoutMask()).isZero();
    assertThat(host.<Map<Integer, List<Item>>>getView("map").containsKey(1)).isTrue();
    assertThat(host.commitEvent()).hasSize(1);
  }

  @Test
  void contextAddedToAnAssignedSourceBecomesAMember() {
    Set<Item> source = new HashSet<>(Set.of(host.getItem("a")));
    host.getField("set").assign(source, /* mayBeAliased= */ true);
    source.clear();
    source.add(host.getItem("b"));
    host.commitEvent();
    assertThat(host.<Object>getView("set")).hasToString("[b]");
    assertThat(host.members).map(ContextKey::getId).containsExactly("b");
  }

  @Test
  void mutableValueInTwoEntriesIsRefused() {
    List<Item> shared = new ArrayList<>();
    host.<Map<Integer, List<Item>>>getView("map").put(1, shared);
    host.<List<List<Item>>>getView("list").add(shared);
    assertThatThrownBy(host::commitEvent)
        .hasMessageContaining("stored both in Warehouse.map and in Warehouse.list");
  }

  @Test
  void iteratorFailsAfterAStructuralModification() {
    fillSortedSet(3);
    Set<Integer> set = host.getView("sortedSet");
    Iterator<Integer> iterator = set.iterator();
    set.add(9);
    assertThatThrownBy(iterator::next).isInstanceOf(ConcurrentModificationException.class);
  }

  private void fillSortedSet(int size) {
    IntStream.range(0, size).forEach(host.<Set<Integer>>getView("sortedSet")::add);
    host.commitEvent();
  }
}
