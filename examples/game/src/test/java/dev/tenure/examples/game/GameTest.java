package dev.tenure.examples.game;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.ContextNotFoundException;
import dev.tenure.OwnershipException;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

@TenureTest(World.class)
class GameTest {
  private final TenureClient client;
  private final Ref<World> world;
  private final Ref<Room> hall;
  private final Ref<Room> cellar;
  private final Ref<Player> alice;
  private final Ref<Player> bob;
  private final Ref<Bag> sack;
  private final Ref<Bag> pouch;
  private final Ref<Potion> potion;

  GameTest(TenureClient client) {
    this.client = client;
    world = client.create(World::new, "world");
    hall = client.create(Room::new, "hall");
    cellar = client.create(Room::new, "cellar");
    client.call(world, World::connectRooms, asContext(hall), asContext(cellar));
    alice = client.call(hall, Room::spawnPlayer, "alice");
    bob = client.call(hall, Room::spawnPlayer, "bob");
    sack = client.call(hall, Room::spawnBag, "sack");
    pouch = client.call(hall, Room::spawnBag, "pouch");
    potion = client.call(hall, Room::spawnPotion, "potion", 25);
  }

  @Test
  void itemsMoveWithTheirPlayer() {
    moveItemInHall(potion, hall, sack);
    moveItemInHall(sack, hall, alice);
    client.call(world, World::movePlayer, asContext(alice), asContext(cellar));

    assertThat(client.call(cellar, Room::listPaths))
        .containsExactly("cellar/alice", "cellar/alice/sack", "cellar/alice/sack/potion");
    assertThat(client.call(sack, Bag::listPaths)).containsExactly("sack/potion");
  }

  @Test
  void playerCannotPickUpAnItemInAnotherRoom() {
    client.call(world, World::movePlayer, asContext(alice), asContext(cellar));

    assertThatThrownBy(() -> moveItemInHall(potion, hall, alice))
        .isInstanceOf(OwnershipException.class)
        .hasMessageContainingAll("Player/alice", "Room.moveItem -> Player.getItems");
    assertThat(client.call(hall, Room::listPaths)).contains("hall/potion");
  }

  @Test
  void bagCannotContainItself() {
    moveItemInHall(pouch, hall, sack);

    assertThatThrownBy(() -> moveItemInHall(sack, hall, pouch))
        .isInstanceOf(OwnershipException.class)
        .hasMessageContainingAll("cycle", "sack", "pouch");
  }

  @Test
  void consumedPotionIsDeletedAndRespawns(SimulatedCluster cluster) {
    moveItemInHall(potion, hall, bob);
    client.call(hall, Room::drinkPotion, asContext(bob), asContext(potion));
    assertThat(client.call(bob, Player::getHealth)).isEqualTo(125);
    assertThatThrownBy(() -> client.call(potion, Potion::getHealthPoints))
        .isInstanceOf(ContextNotFoundException.class);

    cluster.advanceClock(Duration.ofMinutes(5));
    assertThat(client.call(hall, Room::listPaths)).contains("hall/potion");
  }

  @RepeatedTest(3)
  void nothingIsLostOrDuplicatedUnderFaults(
      SimulatedCluster cluster, FaultInjector faults, Random random) {
    Set<String> observedPaths = new HashSet<>();
    faults.startRandomFaults(Fault.CRASH, Fault.PAUSE, Fault.PARTITION, Fault.CONTEXT_MOVE);
    for (int round = 0; round < 80; round++) {
      var moves = Stream.generate(() -> submitRandomMove(random)).limit(8).toList();
      if (cluster.awaitOutcome(client.submit(world, World::listPaths))
          instanceof Outcome.Committed<List<String>> paths) {
        assertEachOccursOnce(paths.result());
        observedPaths.addAll(paths.result());
      }
      for (var move : moves) {
        if (cluster.awaitOutcome(move) instanceof Outcome.Rejected<Void> rejected) {
          assertThat(rejected.exception())
              .isInstanceOfAny(IllegalMoveException.class, OwnershipException.class);
        }
      }
    }
    faults.healFaults();

    cluster.checkInvariants();
    assertThat(faults.getCounters()).isNotEmpty();
    assertThat(observedPaths).hasSizeGreaterThan(10);
    List<String> paths = client.call(world, World::listPaths);
    assertEachOccursOnce(paths);
    for (Ref<Player> player : List.of(alice, bob)) {
      assertThat(paths)
          .contains(client.call(player, Player::getRoom).getId() + "/" + player.getId());
    }
  }

  private static void assertEachOccursOnce(List<String> paths) {
    assertThat(paths)
        .map(path -> path.substring(path.lastIndexOf('/') + 1))
        .containsExactlyInAnyOrder("alice", "bob", "sack", "pouch", "potion");
  }

  private CompletableFuture<Outcome<Void>> submitRandomMove(Random random) {
    Ref<Room> room = random.nextBoolean() ? hall : cellar;
    Player player = asContext(random.nextBoolean() ? alice : bob);
    if (random.nextInt(4) == 0) {
      return client.submit(world, World::movePlayer, player, asContext(room));
    }
    List<Item> items = List.of(asContext(sack), asContext(pouch), asContext(potion));
    List<Container> containers =
        List.of(asContext(room), player, asContext(sack), asContext(pouch));
    return client.submit(
        room,
        Room::moveItem,
        chooseElement(items, random),
        chooseElement(containers, random),
        chooseElement(containers, random));
  }

  private static <T> T chooseElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }

  private void moveItemInHall(
      Ref<? extends Item> item,
      Ref<? extends Container> source,
      Ref<? extends Container> destination) {
    client.call(hall, Room::moveItem, asContext(item), asContext(source), asContext(destination));
  }
}
