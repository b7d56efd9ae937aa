package dev.tenure.examples.game;

import dev.tenure.Context;
import java.util.HashSet;
import java.util.Set;

/** An item that contains items, other bags included. */
@Context
public final class Bag extends Item implements Container {
  private final Set<Item> items = new HashSet<>();

  Bag(String id) {
    super(id);
  }

  @Override
  public Set<Item> getItems() {
    return items;
  }
}
