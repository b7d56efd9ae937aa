package dev.tenure.examples.game;

import dev.tenure.Context;

/** An item that is deleted when a player drinks it. */
@Context
public final class Potion extends Item {
  private final int healthPoints;

  Potion(String id, int healthPoints) {
    super(id);
    this.healthPoints = healthPoints;
  }

  public int getHealthPoints() {
    return healthPoints;
  }
}
