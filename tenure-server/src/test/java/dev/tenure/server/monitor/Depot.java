package dev.tenure.server.monitor;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** An owner of two classes of members, which refers to each shelf twice. */
@Context
public class Depot {
  @Id private final String id;
  private final List<Shelf> shelves = new ArrayList<>();
  private final Set<Shelf> emptyShelves = new HashSet<>();
  private final Warehouse annex;

  public Depot(String id) {
    this.id = id;
    this.annex = new Warehouse(id + "-annex");
  }

  static String getShelfId(int index) {
    return "s" + (10_000 + index);
  }

  public String describeDepot() {
    return id + " with " + annex.getId() + ": " + emptyShelves.size() + " of " + shelves.size();
  }

  public void addShelves(int firstIndex, int count) {
    for (int index = firstIndex; index < firstIndex + count; index++) {
      shelves.add(new Shelf(getShelfId(index)));
      emptyShelves.add(shelves.getLast());
    }
  }
}
