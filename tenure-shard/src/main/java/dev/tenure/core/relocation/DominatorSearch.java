package dev.tenure.core.relocation;

import dev.tenure.core.cache.NodeState;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.commit.Fetcher;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.StateView;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shard and the level of an event's dominator. Only performance depends on the result, so
 * it may come from stale copies, and a search that fails reports nothing.
 */
final class DominatorSearch implements Fetcher.Listener {
  private static final int MAX_FETCHES = 16;

  /** The implicit root has level 0, and no shard. */
  record Dominator(int shard, long level) {
    static final Dominator IMPLICIT_ROOT = new Dominator(-1, 0);
  }

  private final LeaderTerm leader;
  private final NodeState nodeState;
  private final Fetcher fetcher;
  private final Function<StateView, @Nullable ContextKey> findDominator;
  private final Consumer<Dominator> onFound;
  private final UnitCache.Pins pins;
  private int fetchCount;
  private boolean isFinished;

  DominatorSearch(
      LeaderTerm leader,
      NodeState nodeState,
      Fetcher fetcher,
      Function<StateView, @Nullable ContextKey> findDominator,
      Consumer<Dominator> onFound) {
    this.leader = leader;
    this.nodeState = nodeState;
    this.fetcher = fetcher;
    this.findDominator = findDominator;
    this.onFound = onFound;
    this.pins = nodeState.getCache().createPins();
  }

  void continueSearch() {
    PlanningView view = new PlanningView(nodeState, leader.getShard());
    Dominator dominator;
    try {
      dominator = readDominator(view);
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
    onFound.accept(dominator);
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

  private Dominator readDominator(PlanningView view) {
    ContextKey context = findDominator.apply(view);
    if (context != null) {
      int shard = view.locateContext(context);
      byte[] header = view.readUnit(shard, context, UnitKeys.HEADER);
      if (header != null && Header.decode(header) instanceof Header.Resident resident) {
        return new Dominator(shard, resident.level());
      }
    }
    return Dominator.IMPLICIT_ROOT;
  }

  private void finishSearch() {
    isFinished = true;
    pins.releaseAll();
  }
}
