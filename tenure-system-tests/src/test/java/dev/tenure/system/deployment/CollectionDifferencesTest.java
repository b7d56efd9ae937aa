package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tenure.system.issues.ExpectedFailure;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses of collection fields that return true in plain Java. */
class CollectionDifferencesTest {
  @TempDir Path directory;

  @Test
  @ExpectedFailure(message = "is stored both in")
  void unassignedFieldIsNullAsAMapValue() {
    assertReturnsTrue(
        "List<String> items; final Map<String, List<String>> copies = new HashMap<>();",
        "copies.put(id, items); return copies.get(id) == null;");
  }

  @Test
  @ExpectedFailure(message = "is stored both in")
  void unassignedFieldIsNullInAnUntrackedField() {
    assertReturnsTrue(
        "List<String> items; Collection<String> copy;", "copy = items; return copy == null;");
  }

  @Test
  @ExpectedFailure(message = "Partition is not a value")
  void resultOfPartitioningByIsStored() {
    assertReturnsTrue(
        "Map<Boolean, List<Integer>> partitions;",
        "partitions = List.of(1, 2).stream().collect(java.util.stream.Collectors.partitioningBy(item -> item > 1)); return partitions.size() == 2;");
  }

  @Test
  @ExpectedFailure(message = "result of runCheck")
  void forEachRemainingDetectsARemoval() {
    assertReturnsTrue(
        "final List<Integer> items = new ArrayList<>(List.of(1, 2, 3));",
        "try { items.iterator().forEachRemaining(item -> { if (item == 2) items.remove(item); }); return false; } catch (ConcurrentModificationException e) { return true; }");
  }

  @Test
  @ExpectedFailure(message = "result of runCheck")
  void forEachDetectsARemoval() {
    assertReturnsTrue(
        "final List<Integer> items = new ArrayList<>(List.of(1, 2, 3));",
        "try { items.forEach(item -> { if (item == 2) items.remove(item); }); return false; } catch (ConcurrentModificationException e) { return true; }");
  }

  @Test
  @ExpectedFailure(message = "result of runCheck")
  void isInstanceTestsThePlainClass() {
    assertReturnsTrue(
        "final List<Integer> items = new ArrayList<>();",
        "return ArrayList.class.isInstance(items);");
  }

  @Test
  @ExpectedFailure(message = "ConcurrentModificationException")
  void loopMayPutAKeyInItsLastIteration() {
    assertReturnsTrue(
        "final Map<Integer, Integer> map = new TreeMap<>(); { for (int key = 0; key < 16; key++) map.put(key, 0); }",
        "for (int key : map.keySet()) { if (key == 15) map.put(99, 0); } return map.size() == 17;");
  }

  private void assertReturnsTrue(String fields, String body) {
    String members = fields + " public boolean runCheck() { " + body + " }";
    CompiledVersion version = new CompiledVersion(directory, "", members, "");
    assertThatCode(() ->
            assertThat(version.call(version.startCluster(1), "runCheck"))
                .as("result of runCheck")
                .isEqualTo(true))
        .doesNotThrowAnyException();
  }
}
