package dev.tenure.server.monitor;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.List;

/** A context with members and a counter that {@link #restockShelves} reads exactly. */
@Context
public class Warehouse {
  @Id private final String id;
  private final List<Shelf> shelves = new ArrayList<>();
  private long deliveryCount;

  public Warehouse(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public void addShelf(String shelfId) {
    shelves.add(new Shelf(shelfId));
  }

  public void recordDeliveries(int count) {
    if (count < 0) {
      throw new IllegalArgumentException("count must not be negative");
    }
    deliveryCount += count;
  }

  public long restockShelves() {
    for (Shelf shelf : shelves) {
      shelf.addItem();
    }
    deliveryCount++;
    return deliveryCount;
  }
}
