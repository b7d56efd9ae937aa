package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

/** Stored values behave as in plain Java. */
class StoredValueTest {
  @Context
  public static class Player {
    @Id final String id;
    private String name;

    Player(String id) {
      this.id = id;
      this.name = id;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Player player && name.equals(player.name);
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }
  }

  @Context
  public static class Team {
    @Id final String id;
    private final Player captain = new Player("ann");

    @SuppressWarnings("NonApiType") // The declared class makes the set one value.
    private final HashSet<Player> players = new HashSet<>();

    private final Object[] scores;

    public Team(String id) {
      this.id = id;
      players.add(captain);
      players.add(new Player("bob"));
      scores = new Number[] {1};
    }

    public void renameCaptain(String name) {
      captain.name = name;
    }

    public int countPlayers() {
      return players.size();
    }

    public String getScoresClassName() {
      return scores.getClass().getSimpleName();
    }
  }

  private final TenureClient client =
      SimulatedCluster.builder(ApplicationLoader.loadClasses(Team.class)).start().getClient();

  @Test
  void hashSetStaysReadableWhenItsContextsBecomeEqual() {
    Ref<Team> team = client.create(Team::new, "red");
    client.call(team, Team::renameCaptain, "bob");

    assertThat(client.call(team, Team::countPlayers)).isEqualTo(2);
  }

  @Test
  void arrayOfAnAbstractJdkClassKeepsItsClass() {
    Ref<Team> team = client.create(Team::new, "red");

    assertThat(client.call(team, Team::getScoresClassName)).isEqualTo("Number[]");
  }
}
