package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.instrument.ApplicationLoader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An immutable object is the same object in every location and event, as in plain Java. */
class ValueIdentityTest {
  static final class Player {
    final String name;

    Player(String name) {
      this.name = name;
    }
  }

  static final class State {
    static final State OPEN = new State();
    static final State CLOSED = new State();
  }

  record Level(int number) {
    static final Level FIRST = new Level(1);
  }

  static final class Team {
    final List<String> names;

    Team(List<String> names) {
      this.names = names;
    }
  }

  record Move(Player player, int points) {}

  @Context
  public static class Board {
    @Id final String id;
    Object holder;

    Board(String id) {
      this.id = id;
    }
  }

  @Context
  @SuppressWarnings("ReferenceEquality")
  public static class Game {
    static final Map<String, Player> BOTS = Map.of("easy", new Player("bot"));

    @Id final String id;
    final Player founder = new Player("ann");
    final List<Player> players = new ArrayList<>();
    final HashMap<Player, Integer> scores = new HashMap<>();
    final List<Move> moves = new ArrayList<>();
    final Set<Level> reachedLevels = new HashSet<>(Set.of(Level.FIRST));
    final Board board;
    final Team fixedTeam = new Team(List.of("ann"));
    final Team openTeam = new Team(new ArrayList<>());
    List<String> names = List.of("ann");
    List<String> previousNames = names;
    Team winner;
    String report;
    Player current;
    State state = State.OPEN;
    Level level = Level.FIRST;

    public Game(String id) {
      this.id = id;
      board = new Board(id);
      players.add(new Player("twin"));
      players.add(new Player("twin"));
    }

    public boolean removeLastPlayer() {
      return players.remove(players.getLast());
    }

    public void selectPlayer(int index) {
      current = players.get(index);
    }

    public int findCurrentIndex() {
      return players.indexOf(current);
    }

    public int addPoint() {
      moves.add(new Move(current, 1));
      return scores.merge(current, 1, Integer::sum);
    }

    public boolean hasOnlyEqualMoves() {
      return moves.stream().distinct().count() == 1;
    }

    public void shareFounder() {
      board.holder = founder;
    }

    public boolean isFounderOnBoard() {
      return founder.equals(board.holder);
    }

    public void selectBot(boolean isCopy) {
      current = isCopy ? new Player("bot") : BOTS.get("easy");
    }

    public boolean isBotSelected() {
      return BOTS.containsValue(current);
    }

    public void sendPlayers() {
      Tenure.sendEvent(Tenure.getRef(this), Game::receivePlayers, players.get(1), BOTS.get("easy"));
    }

    public void receivePlayers(Player player, Player bot) {
      report = players.indexOf(player) + " " + BOTS.containsValue(bot);
    }

    public void sendTeams() {
      Tenure.sendEvent(Tenure.getRef(this), Game::receiveTeams, fixedTeam, openTeam);
      openTeam.names.add("bob");
    }

    public void receiveTeams(Team fixed, Team open) {
      winner = fixed;
      report = fixed.equals(fixedTeam) + " " + open.names + openTeam.names;
    }

    public void modifySentTeam() {
      List<String> members = new ArrayList<>();
      winner = new Team(Collections.unmodifiableList(members));
      Tenure.sendEvent(Tenure.getRef(this), Game::receiveTeams, winner, winner);
      members.add("bob");
    }

    public String getReport() {
      return report;
    }

    public String compareNames() {
      try {
        return "" + (names == previousNames);
      } catch (RuntimeException e) {
        return "caught";
      }
    }

    public boolean hasEqualNames() {
      return names == previousNames || names.equals(previousNames);
    }

    public void replaceNames() {
      names = List.of("bob");
    }

    public void setState(State newState) {
      state = newState;
    }

    public State getState() {
      return state;
    }

    public boolean isClosed() {
      return state.equals(State.CLOSED);
    }

    public void setLevel(int number) {
      level = new Level(number);
    }

    public List<Boolean> compareLevels() {
      return List.of(level == Level.FIRST, reachedLevels.iterator().next() == Level.FIRST);
    }
  }

  private final SerialCluster cluster =
      new SerialCluster(ApplicationLoader.loadClasses(Game.class), false);
  private final TenureClient client = cluster.client;
  private final Ref<Game> game = client.create(Game::new, "game");

  @Test
  void elementIsFoundByIdentity() {
    assertThat(client.call(game, Game::removeLastPlayer)).isTrue();
  }

  @Test
  void objectInSeveralLocationsStaysOneObject() {
    client.call(game, Game::selectPlayer, 1);
    assertThat(client.call(game, Game::findCurrentIndex)).isEqualTo(1);
    assertThat(client.call(game, Game::addPoint)).isEqualTo(1);
    assertThat(client.call(game, Game::addPoint)).isEqualTo(2);
    assertThat(client.call(game, Game::hasOnlyEqualMoves)).isTrue();

    client.call(game, Game::selectPlayer, 0);
    assertThat(client.call(game, Game::findCurrentIndex)).isZero();
    assertThat(cluster.describeLastClaims()).allMatch(claim -> claim.endsWith("SHARED"));
    assertThat(client.call(game, Game::addPoint)).isEqualTo(1);
    assertThat(client.call(game, Game::hasOnlyEqualMoves)).isFalse();
  }

  @Test
  void objectOfAFinalFieldIsSharedWithAnotherContext() {
    assertThat(client.call(game, Game::isFounderOnBoard)).isFalse();
    client.call(game, Game::shareFounder);
    for (int shard = 0; shard < SerialCluster.SHARD_COUNT; shard++) {
      assertThat(client.call(game, Game::isFounderOnBoard)).isTrue();
    }
  }

  @Test
  void constantIsToldFromItsCopy() {
    client.call(game, Game::selectBot, false);
    assertThat(client.call(game, Game::isBotSelected)).isTrue();
    client.call(game, Game::selectBot, true);
    assertThat(client.call(game, Game::isBotSelected)).isFalse();
  }

  @Test
  void constantKeepsItsIdentityInArgumentsAndResults() {
    assertThat(client.call(game, Game::isClosed)).isFalse();
    client.call(game, Game::setState, State.CLOSED);
    assertThat(client.call(game, Game::isClosed)).isTrue();
    assertThat(client.call(game, Game::getState)).isSameAs(State.CLOSED);
  }

  @Test
  void storedObjectAndConstantKeepTheirIdentityInAFollowUp() {
    client.call(game, Game::sendPlayers);
    cluster.advanceTime(Duration.ZERO);
    assertThat(client.call(game, Game::getReport)).isEqualTo("1 true");
  }

  @Test
  void argumentWithAMutablePartIsACopyAndLeavesTheStoredObject() {
    client.call(game, Game::sendTeams);
    cluster.advanceTime(Duration.ZERO);
    assertThat(client.call(game, Game::getReport)).isEqualTo("true [][bob]");
  }

  @Test
  void modificationBehindASentViewIsRejected() {
    assertThatThrownBy(() -> client.call(game, Game::modifySentTeam))
        .hasMessageContaining("was passed to a follow-up event");
  }

  @Test
  void referenceComparisonOfUnmodifiableCollectionsIsRightOrRejected() {
    assertThatThrownBy(() -> client.call(game, Game::compareNames))
        .hasMessageContaining("compare them with equals");
    assertThat(client.call(game, Game::hasEqualNames)).isTrue();
    client.call(game, Game::replaceNames);
    assertThat(client.call(game, Game::compareNames)).isEqualTo("false");
  }

  @Test
  void recordThatIsComparedByReferenceHasIdentity() {
    assertThat(client.call(game, Game::compareLevels)).containsExactly(true, true);
    client.call(game, Game::setLevel, 1);
    assertThat(client.call(game, Game::compareLevels)).containsExactly(false, true);
  }
}
