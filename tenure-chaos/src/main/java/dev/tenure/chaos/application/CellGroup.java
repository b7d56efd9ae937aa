package dev.tenure.chaos.application;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Owns cells, and accesses many of them in one event. */
@Context
public class CellGroup {
  @Id private final String id;
  private final Map<String, Cell> members = new HashMap<>();

  public CellGroup(String id) {
    this.id = id;
  }

  public int getCellCount() {
    return members.size();
  }

  public void addCells(List<Cell> cells) {
    for (Cell cell : cells) {
      members.put(cell.getId(), cell);
    }
  }

  /** Writes {@code cells}, coordinated by the shard of {@code routingContext}. */
  public void writeCells(Cell routingContext, List<Cell> cells) {
    // Assigning an unchanged value would need no exclusive access.
    String writer = id + "-" + Tenure.getRandom().nextInt();
    for (Cell cell : cells) {
      cell.recordWrite(writer);
    }
  }

  public List<Integer> getWriteCounts(List<Cell> cells) {
    return cells.stream().map(Cell::getWriteCount).toList();
  }
}
