package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A field that is a view of another one, after a deployment has narrowed its declared type. */
class NarrowedViewTest {
  @TempDir Path directory;

  @Test
  void sortedViewBecomesNavigable() {
    String members =
        """
        final SortedMap<String, Integer> scores = new TreeMap<>();
        final SortedMap<String, Integer> view = Collections.unmodifiableSortedMap(scores);
        public String addScore() { scores.put("a", 1); return view.toString(); }
        public void clearView() { view.clear(); }
        """;
    CompiledVersion first = new CompiledVersion(directory, "", members, "");
    SimulatedCluster cluster = first.startCluster(1);
    new CompiledVersion(directory, "", members.replace("Sorted", "Navigable"), "").deploy(cluster);

    assertThat(first.call(cluster, "addScore")).isEqualTo("{a=1}");
    assertThatThrownBy(() -> first.call(cluster, "clearView"))
        .isInstanceOf(UnsupportedOperationException.class);
  }
}
