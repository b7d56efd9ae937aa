package dev.tenure.server.monitor;

import dev.tenure.Context;
import dev.tenure.Id;

/** A member of a {@link Warehouse}. */
@Context
public class Shelf {
  @Id private final String id;
  private long itemCount;

  public Shelf(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public long getItemCount() {
    return itemCount;
  }

  public void addItem() {
    itemCount++;
  }
}
