package dev.tenure.core.ownership;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.run.StateView;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Maintains which contexts are <i>closed</i>: nothing beneath them has an owner outside them.
 *
 * <p>A context with several owners <i>opens</i> every context that is an ancestor-or-self of some
 * of those owners but not of all. It stores that set, and each context counts how many others open
 * it, so a context is closed exactly if its <i>open count</i> is zero. The count is an escrow
 * counter, so that ownership changes beneath one context do not conflict.
 *
 * <p>An instance serves one run, after that run's last ownership change.
 */
public final class Dominators {
  /** The key of a context's open count. */
  @SuppressWarnings("MutablePublicArray")
  public static final byte[] OPEN_COUNT_KEY =
      UnitKeys.concatenate(UnitKeys.DOMINANCE, new byte[] {0});

  private static final byte[] OPENED_SET_KEY =
      UnitKeys.concatenate(UnitKeys.DOMINANCE, new byte[] {1});

  /** Counts the changes of the owners of a context that may have members. */
  private static final byte[] OWNER_VERSION_KEY =
      UnitKeys.concatenate(UnitKeys.DOMINANCE, new byte[] {2});

  private static final byte[] ANCESTRY_KEY =
      UnitKeys.concatenate(UnitKeys.DOMINANCE, new byte[] {3});

  private final OwnershipGraph graph;
  private final Map<ContextKey, List<ContextKey>> ownersByMember = new HashMap<>();
  private final Map<ContextKey, List<Ancestor>> ancestorsByContext = new HashMap<>();

  /** Has the incarnation, so that a context that reuses a deleted one's id is never decremented. */
  private record Ancestor(ContextKey context, long incarnation) {
    static Ancestor readFrom(ByteReader reader) {
      return new Ancestor(ContextKey.readFrom(reader), reader.readLong());
    }

    void writeTo(ByteWriter writer) {
      context.writeTo(writer);
      writer.writeLong(incarnation);
    }
  }

  Dominators(OwnershipGraph graph) {
    this.graph = graph;
  }

  /**
   * Returns {@code target} if it is closed, else its nearest closed ancestor, or null for the
   * implicit root. Every upward path passes through every closed ancestor, so any one path will do.
   *
   * @throws CacheMissException if {@code view} does
   */
  public static @Nullable ContextKey findDominator(StateView view, ContextKey target) {
    // A stale view may show a cycle.
    Set<ContextKey> visited = new HashSet<>();
    ContextKey context = target;
    while (visited.add(context)) {
      int shard = view.locateContext(context);
      if (CounterCodec.decode(view.readUnit(shard, context, OPEN_COUNT_KEY)) == 0) {
        return context;
      }
      List<Unit> edges =
          view.scanUnits(shard, context, UnitKeys.OWNERS, UnitKeys.ENTRIES, false, 1);
      if (edges.isEmpty()) {
        return null;
      }
      context = UnitKeys.parseOwnerKey(edges.getFirst().key());
    }
    return null;
  }

  /**
   * Recomputes the set that {@code member} opens, and adjusts the open counts by the difference.
   */
  void refreshContext(ContextUnits member) {
    replaceOpenedSet(member, computeOpenedSet(readOwners(member)));
  }

  /** Like {@link #refreshContext}, for a {@code member} that is known to have no owner. */
  void clearOpenedSet(ContextUnits member) {
    replaceOpenedSet(member, Set.of());
  }

  /** Records that the owners of {@code member} have changed, for {@link #updateAncestry}. */
  void recordOwnerChange(ContextUnits member) {
    member.openCounter(OWNER_VERSION_KEY).add(1);
  }

  /**
   * Returns false if {@code member} has several owners, and no edge above it has changed since the
   * last call for it. It stores a digest of its ancestors with the versions of their owners, so a
   * change that has been reverted counts too.
   */
  boolean updateAncestry(ContextUnits member) {
    if (readOwners(member).size() < 2) {
      return true;
    }
    ByteWriter ancestry = new ByteWriter();
    for (Ancestor ancestor : readAncestorsAndSelf(member.getKey())) {
      ancestor.writeTo(ancestry);
      ancestry.writeNullableBytes(
          graph.getTransaction().openContext(ancestor.context()).readUnit(OWNER_VERSION_KEY));
    }
    byte[] digest = Digests.digestValue(ancestry.toByteArray());
    if (Arrays.equals(digest, member.readUnit(ANCESTRY_KEY))) {
      return false;
    }
    member.writeUnit(ANCESTRY_KEY, digest);
    return true;
  }

  private void replaceOpenedSet(ContextUnits member, Set<Ancestor> opened) {
    byte[] stored = member.readUnit(OPENED_SET_KEY);
    Set<Ancestor> previous =
        new LinkedHashSet<>(
            stored == null ? List.of() : new ByteReader(stored).readList(Ancestor::readFrom));
    if (opened.equals(previous)) {
      return;
    }
    addToOpenCounts(opened, previous, 1);
    addToOpenCounts(previous, opened, -1);
    if (opened.isEmpty()) {
      member.deleteUnit(OPENED_SET_KEY);
    } else {
      member.writeUnit(
          OPENED_SET_KEY, new ByteWriter().writeList(opened, Ancestor::writeTo).toByteArray());
    }
  }

  private Set<Ancestor> computeOpenedSet(List<ContextKey> owners) {
    if (owners.size() < 2) {
      return Set.of();
    }
    Map<Ancestor, Integer> ownerCounts = new LinkedHashMap<>();
    for (ContextKey owner : owners) {
      List<Ancestor> ancestors =
          ancestorsByContext.computeIfAbsent(owner, this::readAncestorsAndSelf);
      graph.getTransaction().countSteps(ancestors.size());
      ancestors.forEach(ancestor -> ownerCounts.merge(ancestor, 1, Integer::sum));
    }
    ownerCounts.values().removeIf(ownerCount -> ownerCount == owners.size());
    return ownerCounts.keySet();
  }

  private List<Ancestor> readAncestorsAndSelf(ContextKey start) {
    List<Ancestor> ancestors = new ArrayList<>();
    Set<ContextKey> visited = new HashSet<>();
    ArrayDeque<ContextKey> unvisited = new ArrayDeque<>(List.of(start));
    while (!unvisited.isEmpty()) {
      ContextKey key = unvisited.remove();
      ContextUnits context = visited.add(key) ? graph.findContext(key) : null;
      if (context != null) {
        ancestors.add(new Ancestor(key, context.peekHeader().incarnation()));
        unvisited.addAll(readOwners(context));
      }
    }
    return ancestors;
  }

  private List<ContextKey> readOwners(ContextUnits member) {
    return ownersByMember.computeIfAbsent(
        member.getKey(),
        _ -> {
          List<ContextKey> owners = graph.readOwners(member, Integer.MAX_VALUE);
          owners.forEach(member::prefetchContext);
          return owners;
        });
  }

  private void addToOpenCounts(Set<Ancestor> ancestors, Set<Ancestor> excluded, int delta) {
    graph
        .getTransaction()
        .forEachBatchingMisses(
            ancestors,
            ancestor -> {
              ContextUnits context =
                  excluded.contains(ancestor) ? null : graph.findContext(ancestor.context());
              if (context != null && context.peekHeader().incarnation() == ancestor.incarnation()) {
                context.openCounter(OPEN_COUNT_KEY).add(delta);
              }
            });
  }
}
