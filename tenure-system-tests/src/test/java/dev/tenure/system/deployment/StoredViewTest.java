package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Outcome;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deployments that change the field of which another one stores a view. */
class StoredViewTest {
  private static final String VIEW =
      "List<String> view; public String describe() { return \"\" + view; }";
  private static final String FILL =
      "public void fill() { view = Collections.unmodifiableList(items); items.add(\"a\"); }";
  private static final String ITEMS = "List<String> items = new ArrayList<>();";
  private static final String REFUSAL = "Account.view may be a view of Account.items";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {ITEMS, "final ArrayList<String> items = new ArrayList<>();"})
  void removalOfTheSourceNeedsConfirmation(String items) {
    CompiledVersion first = compile(VIEW + items + FILL);
    CompiledVersion second = compile(VIEW);
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");

    assertThat(second.tryDeploy(cluster)).contains(REFUSAL);
    assertThat(second.tryDeploy(cluster, "Account.items")).contains(REFUSAL);
    assertThat(first.call(cluster, "describe")).isEqualTo("[a]");

    second.deploy(cluster, "Account.view");
    assertThat(second.submit(cluster, "describe")).isInstanceOf(Outcome.Rejected.class);
    compile(VIEW + "int count;").deploy(cluster);
    compile(VIEW + "int count;" + items).deployReusing(cluster, "Account.items", "Account.items");
    assertThat(first.call(cluster, "describe")).isEqualTo("[a]");
  }

  @Test
  void viewThatAnEarlierVersionStoredIsRemembered() {
    SimulatedCluster cluster = compile(VIEW + ITEMS + FILL).startCluster(1);
    compile(VIEW + ITEMS).deploy(cluster);
    assertThat(compile(VIEW).tryDeploy(cluster)).contains(REFUSAL);

    compile("").deploy(cluster);
    assertThat(compile(VIEW).tryDeploy(cluster)).contains(REFUSAL);
  }

  @Test
  void copyOfTheViewSurvivesTheRemoval() {
    CompiledVersion first =
        compile(VIEW + ITEMS + FILL + "public void copy() { view = new ArrayList<>(view); }");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");
    first.call(cluster, "copy");

    compile(VIEW).deploy(cluster, "Account.view", "Account.items");
    assertThat(first.call(cluster, "describe")).isEqualTo("[a]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "List<String> other = new ArrayList<>();",
        "List<Integer> other; public void setOther(List<Integer> list) { other = list; }"
      })
  void fieldThatCannotBeAViewNeedsNoConfirmation(String other) {
    String getter = "public List<String> list() { return Collections.unmodifiableList(items); }";
    assertThat(compile(other).tryDeploy(compile(other + ITEMS + getter).startCluster(1))).isEmpty();
  }

  @Test
  void viewKeepsItsElementsWhenAFormerlyFinalSourceIsAssigned() {
    String members = VIEW + FILL + "%s ArrayList<String> items = new ArrayList<>();";
    CompiledVersion first = compile(members.formatted("final"));
    CompiledVersion second =
        compile(members.formatted("") + "public void reset() { items = new ArrayList<>(); }");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");

    second.deploy(cluster);
    assertThat(second.call(cluster, "describe")).isEqualTo("[a]");
    second.call(cluster, "reset");
    assertThat(second.call(cluster, "describe")).isEqualTo("[a]");
  }

  private CompiledVersion compile(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
