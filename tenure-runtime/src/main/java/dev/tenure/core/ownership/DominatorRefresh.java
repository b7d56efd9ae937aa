package dev.tenure.core.ownership;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Brings {@link Dominators} up to date after ownership changes.
 *
 * <p>A change of a context's owners affects what it and its descendants open. The changing event
 * refreshes leaves and new contexts itself, and leaves any subtree to follow-up events, each of
 * which does a bounded amount of work. All their reads are guarded, so each context's last refresh
 * follows the last change above it. A walk passes a context with several owners once, however many
 * paths lead there. A context with many owners is refreshed only by {@link SharedRefreshes}.
 */
public final class DominatorRefresh {
  /** The most tasks that one follow-up event performs. */
  public static final int MAX_TASKS_PER_EVENT = 64;

  private static final int PAGE_UNITS = 64;
  private static final int MAX_OWNERS_REFRESHED_INLINE = 16;

  private final OwnershipGraph graph;
  private final Dominators dominators;
  private final SharedRefreshes sharedRefreshes;

  /**
   * Refreshes the members that {@code context} holds from unit {@code startKey} on, with their
   * descendants, and the context itself if {@code startKey} is empty.
   */
  public record Task(ContextKey context, byte[] startKey) {
    public static Task readFrom(ByteReader reader) {
      return new Task(ContextKey.readFrom(reader), reader.readBytes());
    }

    public void writeTo(ByteWriter writer) {
      context.writeTo(writer);
      writer.writeBytes(startKey);
    }
  }

  public DominatorRefresh(OwnershipGraph graph, SharedRefreshes.FollowUps followUps) {
    this.graph = graph;
    this.dominators = new Dominators(graph);
    this.sharedRefreshes = new SharedRefreshes(followUps);
    graph.getTransaction().getView().omitLargeFields();
  }

  /**
   * Handles this run's ownership changes, and returns the tasks that it leaves to follow-up events.
   *
   * @param deleted the contexts that this run is about to delete, which have no edges left
   */
  public List<Task> refreshChangedMembers(Set<ContextUnits> deleted) {
    deleted.forEach(dominators::clearOpenedSet);
    List<Task> tasks = new ArrayList<>();
    graph
        .getTransaction()
        .forEachBatchingMisses(
            graph.getChangedMembers(),
            member -> {
              if (!member.isResident() || deleted.contains(member)) {
                return;
              }
              // The members of a new context are all among the changed members.
              if (member.isNew() || isLeafWithFewOwners(member)) {
                dominators.refreshContext(member);
              } else {
                dominators.recordOwnerChange(member);
                if (!isShared(member) || !sharedRefreshes.tryDeferRefresh(member)) {
                  tasks.add(new Task(member.getKey(), UnitKeys.MIN));
                }
              }
            });
    return tasks;
  }

  /** Performs {@code tasks} and some of those that they lead to, and returns the rest. */
  public List<Task> performTasks(List<Task> tasks) {
    List<Task> queue = new ArrayList<>(tasks);
    Set<ContextKey> queuedMembers = new HashSet<>();
    int doneCount = 0;
    while (doneCount < Math.min(queue.size(), MAX_TASKS_PER_EVENT)) {
      List<Task> batch =
          List.copyOf(queue.subList(doneCount, Math.min(queue.size(), MAX_TASKS_PER_EVENT)));
      graph
          .getTransaction()
          .forEachBatchingMisses(batch, task -> performTask(task, queue, queuedMembers));
      doneCount += batch.size();
    }
    return queue.subList(doneCount, queue.size());
  }

  private void performTask(Task task, List<Task> queue, Set<ContextKey> queuedMembers) {
    ContextUnits context = graph.findContext(task.context());
    if (context == null) {
      return;
    }
    if (task.startKey().length == 0
        && !sharedRefreshes.tryRemoveMarker(context)
        && hasStoredOwners(context, MAX_OWNERS_REFRESHED_INLINE)
        && sharedRefreshes.tryDeferRefresh(context)) {
      return;
    }
    if (graph.getCatalog().mayHaveMembers(context.peekHeader().classId())) {
      if (task.startKey().length == 0 && !dominators.updateAncestry(context)) {
        return;
      }
      byte[] nextKey =
          graph.readMemberPage(
              context,
              task.startKey(),
              PAGE_UNITS,
              member -> {
                if (queuedMembers.add(member)) {
                  queue.add(new Task(member, UnitKeys.MIN));
                }
              });
      if (nextKey != null) {
        queue.add(new Task(task.context(), nextKey));
      }
    }
    if (task.startKey().length == 0) {
      dominators.refreshContext(context);
    }
  }

  private boolean isLeafWithFewOwners(ContextUnits member) {
    return !graph.getCatalog().mayHaveMembers(member.peekHeader().classId())
        && !hasStoredOwners(member, MAX_OWNERS_REFRESHED_INLINE);
  }

  /** Guards a negative result, because a cached copy of {@code member} may lack recent owners. */
  private boolean isShared(ContextUnits member) {
    return hasStoredOwners(member, 2) || graph.readOwners(member, 2).size() == 2;
  }

  private static boolean hasStoredOwners(ContextUnits member, int minCount) {
    return member.peekStoredUnits(UnitKeys.OWNERS, UnitKeys.ENTRIES, false, minCount).size()
        == minCount;
  }
}
