package dev.tenure.examples.game;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Owns the players and items in it, so an event that targets it can use nothing elsewhere. */
@Context
public class Room implements Container {
  private static final Duration RESPAWN_DELAY = Duration.ofMinutes(5);

  @Id private final String id;
  private final Set<Player> players = new HashSet<>();
  private final Set<Item> items = new HashSet<>();
  private final Set<Ref<Room>> exits = new HashSet<>(); // Refs do not own, so they may form cycles.

  public Room(String id) {
    this.id = id;
  }

  @Override
  public String getId() {
    return id;
  }

  @Override
  public Set<Item> getItems() {
    return items;
  }

  public Ref<Player> spawnPlayer(String playerId) {
    Player player = new Player(playerId, Tenure.getRef(this));
    players.add(player);
    return Tenure.getRef(player);
  }

  public Ref<Bag> spawnBag(String itemId) {
    return addItem(new Bag(itemId));
  }

  public Ref<Potion> spawnPotion(String itemId, int healthPoints) {
    return addItem(new Potion(itemId, healthPoints));
  }

  /**
   * Picks up, drops, gives or packs {@code item}. The runtime rejects a container in another room,
   * and a bag that would contain itself.
   */
  public void moveItem(Item item, Container source, Container destination) {
    removeItem(item, source);
    destination.getItems().add(item);
  }

  /** Consumes {@code potion}, which respawns in this room after five minutes. */
  public void drinkPotion(Player player, Potion potion) {
    removeItem(potion, player);
    player.addHealth(potion.getHealthPoints());
    Tenure.scheduleEvent(
        RESPAWN_DELAY,
        Tenure.getRef(this),
        Room::spawnPotion,
        potion.getId(),
        potion.getHealthPoints());
    Tenure.deleteContext(potion);
  }

  @Override
  public List<String> listPaths() {
    List<String> paths = Container.super.listPaths();
    for (Player player : players) {
      paths.add(id + "/" + player.getId());
      player.listPaths().forEach(path -> paths.add(id + "/" + path));
    }
    return paths;
  }

  void addExit(Room destination) {
    exits.add(Tenure.getRef(destination));
  }

  void movePlayer(Player player, Room destination) {
    if (!exits.contains(Tenure.getRef(destination))) {
      throw new IllegalMoveException("room " + id + " has no exit to " + destination.id);
    }
    players.remove(player);
    destination.players.add(player);
    player.setRoom(Tenure.getRef(destination));
  }

  private <T extends Item> Ref<T> addItem(T item) {
    items.add(item);
    return Tenure.getRef(item);
  }

  private static void removeItem(Item item, Container source) {
    if (!source.getItems().remove(item)) {
      throw new IllegalMoveException(source.getId() + " does not contain " + item.getId());
    }
  }
}
