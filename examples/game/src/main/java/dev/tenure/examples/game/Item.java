package dev.tenure.examples.game;

import dev.tenure.Context;
import dev.tenure.Id;

/** An object in the game. Exactly one {@link Container} owns it. */
@Context
public abstract sealed class Item permits Bag, Potion {
  @Id private final String id;

  Item(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }
}
