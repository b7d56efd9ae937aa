package dev.tenure.examples.game;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import java.util.HashSet;
import java.util.Set;

/** Owns its inventory, which therefore moves with it. */
@Context
public class Player implements Container {
  @Id private final String id;
  private final Set<Item> items = new HashSet<>();
  private Ref<Room> room; // A field of type Room would close an ownership cycle.
  private int health = 100;

  Player(String id, Ref<Room> room) {
    this.id = id;
    this.room = room;
  }

  @Override
  public String getId() {
    return id;
  }

  @Override
  public Set<Item> getItems() {
    return items;
  }

  public Ref<Room> getRoom() {
    return room;
  }

  public int getHealth() {
    return health;
  }

  void setRoom(Ref<Room> room) {
    this.room = room;
  }

  void addHealth(int points) {
    health += points;
  }
}
