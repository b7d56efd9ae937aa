package dev.tenure.core.relocation;

import dev.tenure.core.cache.NodeState;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.commit.Fetcher;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the shard and the level of the nearest common ancestor of two contexts, on the paths
 * through their first owners. Only performance depends on the result, so it may come from stale
 * copies, and a search that fails reports nothing.
 */
final class AncestorSearch implements Fetcher.Listener {
  private static final int MAX_FETCHES = 32;
  private static final int MAX_DEPTH = 12;

  /** The implicit root has level 0, and no shard. */
  record Ancestor(int shard, long level) {
    static final Ancestor IMPLICIT_ROOT = new Ancestor(-1, 0);
  }

  private final LeaderTerm leader;
  private final NodeState nodeState;
  private final Fetcher fetcher;
  private final ContextKey first;
  private final ContextKey second;
  private final Consumer<Ancestor> onFound;
  private final UnitCache.Pins pins;
  private int fetchCount;
  private boolean isFinished;

  AncestorSearch(
      LeaderTerm leader,
      NodeState nodeState,
      Fetcher fetcher,
      ContextKey first,
      ContextKey second,
      Consumer<Ancestor> onFound) {
    this.leader = leader;
    this.nodeState = nodeState;
    this.fetcher = fetcher;
    this.first = first;
    this.second = second;
    this.onFound = onFound;
    this.pins = nodeState.getCache().createPins();
  }

  void continueSearch() {
    PlanningView view = new PlanningView(nodeState, leader.getShard());
    Ancestor ancestor;
    try {
      ancestor = readAncestor(view);
    } catch (CacheMissException _) {
      Map<Integer, List<RangeRead>> reads = view.collectMisses();
      if (reads.isEmpty() || ++fetchCount > MAX_FETCHES) {
        finishSearch();
      } else {
        fetcher.fetchUnits(reads, this);
      }
      return;
    }
    finishSearch();
    onFound.accept(ancestor);
  }

  @Override
  public UnitCache.Pins getPins() {
    return pins;
  }

  @Override
  public void onFetched() {
    continueSearch();
  }

  @Override
  public void onFetchFailed(Refusal refusal) {
    finishSearch();
  }

  @Override
  public boolean acceptPartialFetch() {
    return false;
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  private Ancestor readAncestor(PlanningView view) {
    Set<ContextKey> path = listAncestorsAndSelf(view, first);
    ContextKey context =
        listAncestorsAndSelf(view, second).stream().filter(path::contains).findFirst().orElse(null);
    if (context != null) {
      int shard = view.locateContext(context);
      byte[] header = view.readUnit(shard, context, UnitKeys.HEADER);
      if (header != null && Header.decode(header) instanceof Header.Resident resident) {
        return new Ancestor(shard, resident.level());
      }
    }
    return Ancestor.IMPLICIT_ROOT;
  }

  /** Returns them from {@code start} upward. A stale view may show a cycle. */
  private static Set<ContextKey> listAncestorsAndSelf(PlanningView view, ContextKey start) {
    Set<ContextKey> path = new LinkedHashSet<>();
    for (ContextKey context = start; path.size() < MAX_DEPTH && path.add(context); ) {
      List<Unit> edges =
          view.scanUnits(
              view.locateContext(context), context, UnitKeys.OWNERS, UnitKeys.ENTRIES, false, 1);
      if (!edges.isEmpty()) {
        context = UnitKeys.parseOwnerKey(edges.getFirst().key());
      }
    }
    return path;
  }

  private void finishSearch() {
    isFinished = true;
    pins.releaseAll();
  }
}
