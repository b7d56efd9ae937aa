package dev.tenure.core.value;

import dev.tenure.Context;
import dev.tenure.Id;

/** A context class for tests of values, schemas and collections. */
@Context
public class Item {
  @Id final String id;

  public Item(String id) {
    this.id = id;
  }

  @Override
  public String toString() {
    return id;
  }
}
