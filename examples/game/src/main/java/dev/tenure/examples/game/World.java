package dev.tenure.examples.game;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Owns the rooms. It is the target only of events that involve more than one room. */
@Context
public class World {
  @Id private final String id;
  private final Set<Room> rooms = new HashSet<>();

  public World(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  /** Adopts both rooms, and gives each an exit to the other. */
  public void connectRooms(Room first, Room second) {
    rooms.add(first);
    rooms.add(second);
    first.addExit(second);
    second.addExit(first);
  }

  /** Moves {@code player} and its items atomically. Moves of other players run in parallel. */
  public void movePlayer(Player player, Room destination) {
    Tenure.findContext(player.getRoom()).orElseThrow().movePlayer(player, destination);
  }

  /** Returns the path of every player and item at one instant, such as {@code hall/alice/key}. */
  public List<String> listPaths() {
    return rooms.stream().flatMap(room -> room.listPaths().stream()).toList();
  }
}
