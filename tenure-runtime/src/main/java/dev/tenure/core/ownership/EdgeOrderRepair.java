package dev.tenure.core.ownership;

import dev.tenure.OwnershipException;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;

/**
 * The system event that restores {@code level(owner) < level(member)} on the stored edges of some
 * members. Data of formats 2 to 4 can have a <i>misordered</i> edge, which hides a cycle from
 * {@link OwnershipGraph#addReference}.
 *
 * <p>Every cycle has a misordered edge, and no event makes an ordered edge misordered. So one visit
 * of every member either orders all edges, or meets each cycle at its last misordered edge.
 */
public final class EdgeOrderRepair {
  /** The most tasks that one event accepts. */
  public static final int MAX_TASKS_PER_EVENT = 32;

  private static final int MAX_EDGES_PER_TASK = 32;

  /** Checks the edges of {@code member} from {@code startKey} on. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Task(ContextKey member, byte[] startKey) {
    public static Task ofAllEdges(ContextKey member) {
      return new Task(member, UnitKeys.OWNERS);
    }
  }

  private final OwnershipGraph graph;

  public EdgeOrderRepair(OwnershipGraph graph) {
    this.graph = graph;
  }

  public static byte[] encodeTasks(List<Task> tasks) {
    return new ByteWriter()
        .writeList(
            tasks,
            (task, writer) -> {
              task.member().writeTo(writer);
              writer.writeBytes(task.startKey());
            })
        .toByteArray();
  }

  public static List<Task> decodeTasks(byte[] bytes) {
    return new ByteReader(bytes)
        .readList(reader -> new Task(ContextKey.readFrom(reader), reader.readBytes()));
  }

  /**
   * Performs a bounded part of each of {@code tasks}, and returns the rest.
   *
   * @throws OwnershipException if one of the edges closes a cycle
   */
  public List<Task> performTasks(List<Task> tasks) {
    List<Task> remainingTasks = new ArrayList<>();
    graph.getTransaction().forEachBatchingMisses(tasks, task -> performTask(task, remainingTasks));
    return remainingTasks;
  }

  private void performTask(Task task, List<Task> remainingTasks) {
    ContextUnits member = graph.findContext(task.member());
    if (member == null) {
      return;
    }
    List<Unit> edges =
        member.scanUnits(task.startKey(), UnitKeys.ENTRIES, false, MAX_EDGES_PER_TASK);
    List<ContextKey> ownerKeys =
        edges.stream().map(edge -> UnitKeys.parseOwnerKey(edge.key())).toList();
    ownerKeys.forEach(graph.getTransaction()::prefetchContext);
    for (ContextKey ownerKey : ownerKeys) {
      ContextUnits owner = graph.findContext(ownerKey);
      // A forced recovery can leave the record of an edge that no field of the owner has.
      if (owner != null
          && owner.readLevel() >= member.readLevel()
          && graph.readMembers(owner).contains(task.member())) {
        new LevelAdjustment(graph, owner, member).restoreOrder();
      }
    }
    if (edges.size() == MAX_EDGES_PER_TASK) {
      remainingTasks.add(new Task(task.member(), UnitKeys.getSuccessor(edges.getLast().key())));
    }
  }
}
