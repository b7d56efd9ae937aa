package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses of collection fields that return true in plain Java. */
class CollectionDifferencesTest {
  @TempDir Path directory;

  @Test
  void unassignedFieldIsNullAsAMapValue() {
    assertReturnsTrue(
        "List<String> items; final Map<String, List<String>> copies = new HashMap<>();",
        "copies.put(id, items); return copies.get(id) == null;");
  }

  @Test
  void unassignedFieldIsNullInAnUntrackedField() {
    assertReturnsTrue(
        "List<String> items; Collection<String> copy;", "copy = items; return copy == null;");
  }

  @Test
  void resultOfPartitioningByIsStored() {
    assertReturnsTrue(
        "Map<Boolean, List<Integer>> partitions;",
        "partitions = List.of(1, 2).stream().collect(java.util.stream.Collectors.partitioningBy(item -> item > 1)); return partitions.size() == 2;");
  }

  @Test
  void forEachRemainingDetectsARemoval() {
    assertReturnsTrue(
        "final List<Integer> items = new ArrayList<>(List.of(1, 2, 3));",
        "try { items.iterator().forEachRemaining(item -> { if (item == 2) items.remove(item); }); return false; } catch (ConcurrentModificationException e) { return true; }");
  }

  @Test
  void forEachDetectsARemoval() {
    assertReturnsTrue(
        "final List<Integer> items = new ArrayList<>(List.of(1, 2, 3));",
        "try { items.forEach(item -> { if (item == 2) items.remove(item); }); return false; } catch (ConcurrentModificationException e) { return true; }");
  }

  @Test
  void isInstanceTestsThePlainClass() {
    assertReturnsTrue(
        "final List<Integer> items = new ArrayList<>();",
        "return ArrayList.class.isInstance(items);");
  }

  @Test
  void loopMayPutAKeyInItsLastIteration() {
    assertReturnsTrue(
        "final Map<Integer, Integer> map = new TreeMap<>(); { for (int key = 0; key < 16; key++) map.put(key, 0); }",
        "for (int key : map.keySet()) { if (key == 15) map.put(99, 0); } return map.size() == 17;");
  }

  @Test
  void methodReferencesOfClassTestsSeeAnUnassignedFieldAsNull() {
    assertReturnsTrue(
        "List<Integer> unassigned; final List<Integer> items = new ArrayList<>();",
        "return java.util.stream.Stream.of(unassigned, items).filter(Iterable.class::isInstance).map(List.class::cast).count() == 1;");
  }

  @Test
  void reflectiveCastToThePlainClassNamesTheField() {
    CompiledVersion version =
        new CompiledVersion(
            directory,
            "",
            "final List<Integer> items = new ArrayList<>(); public void cast() { ArrayList.class.cast(items); }",
            "");

    assertThatThrownBy(() -> version.call(version.startCluster(1), "cast"))
        .hasMessageContaining("Account.items cannot be cast to ArrayList");
  }

  @Test
  void laterEventReadsNullWhereAnUnassignedFieldWasStored() {
    assertReturnsTrueAfter(
        "List<String> items; Collection<String> copy; final Map<String, List<String>> tracked = new HashMap<>(); final TreeMap<String, List<String>> whole = new TreeMap<>(); final ArrayList<List<String>> lists = new ArrayList<>();",
        "copy = items; tracked.put(id, items); whole.put(id, items); lists.add(items);",
        "return items == null && copy == null && tracked.containsValue(null) && whole.containsValue(null) && lists.contains(null);");
  }

  @Test
  void dequeRefusesAnUnassignedField() {
    assertReturnsTrue(
        "List<String> items; final Deque<List<String>> queue = new ArrayDeque<>();",
        "try { queue.add(items); return false; } catch (NullPointerException e) { return true; }");
  }

  @Test
  void storedPartitionKeepsItsOrderAndItsModifiableLists() {
    assertReturnsTrueAfter(
        "Map<Boolean, List<Integer>> tracked; Object whole; static Map<Boolean, List<Integer>> partition() { return List.of(2, 1).stream().collect(java.util.stream.Collectors.partitioningBy(item -> item > 1)); }",
        "tracked = partition(); whole = partition();",
        "tracked.get(true).add(3); try { tracked.put(true, null); return false; } catch (UnsupportedOperationException e) { return (tracked + \"\" + whole).equals(\"{false=[1], true=[2, 3]}{false=[1], true=[2]}\"); }");
  }

  private void assertReturnsTrueAfter(String fields, String earlierEvent, String body) {
    String members =
        "%s public void prepare() { %s } public boolean runCheck() { %s }"
            .formatted(fields, earlierEvent, body);
    CompiledVersion version = new CompiledVersion(directory, "", members, "");
    SimulatedCluster cluster = version.startCluster(1);
    version.call(cluster, "prepare");

    assertThat(version.call(cluster, "runCheck")).as("result of runCheck").isEqualTo(true);
  }

  private void assertReturnsTrue(String fields, String body) {
    assertReturnsTrueAfter(fields, "", body);
  }
}
