package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stored wrapper lacks the type that a later version declares. */
class NarrowedContainerTest {
  private static final String ACCOUNT =
      """
      @Context static class Player implements Comparable<Player> {
        @Id final String id; int score;
        Player(String id, int score) { this.id = id; this.score = score; }
        public int compareTo(Player other) { return score - other.score; }
        public String toString() { return id; }
      }
      record Ranking(SortedSet<Player> set, SortedMap<Player, Integer> map) {}
      final Player a = new Player("a", 1), b = new Player("b", 2), c = new Player("c", 3);
      Ranking ranking;
      public void rankPlayers(boolean isReversed) {
        var map = new TreeMap<Player, Integer>(isReversed ? Comparator.<Player>reverseOrder() : null);
        List.of(a, b, c).forEach(player -> map.put(player, player.score));
        ranking = new Ranking(Collections.unmodifiableSortedSet(new TreeSet<>(map.navigableKeySet())), Collections.unmodifiableSortedMap(map));
      }
      public void setScore(int score) { a.score = score; }
      public String describeRanking() { return ranking.toString(); }
      public void clearSet() { ranking.set().clear(); }
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 1"})
  void wrapperKeepsTiedContextsItsOrderAndItsModifiability(boolean isReversed, int score) {
    CompiledVersion first = new CompiledVersion(directory, "", ACCOUNT, "");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "rankPlayers, " + isReversed);
    first.call(cluster, "setScore, " + score);
    Object expected = first.call(cluster, "describeRanking");
    new CompiledVersion(directory, "", ACCOUNT.replace("Sorted", "Navigable"), "").deploy(cluster);

    assertThat(first.call(cluster, "describeRanking")).isEqualTo(expected);
    assertThatThrownBy(() -> first.call(cluster, "clearSet"))
        .isInstanceOf(UnsupportedOperationException.class);
  }
}
