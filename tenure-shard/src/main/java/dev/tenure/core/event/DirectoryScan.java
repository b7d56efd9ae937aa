package dev.tenure.core.event;

import dev.tenure.core.access.AccessInspector;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.listing.ScanPosition;
import dev.tenure.core.listing.ScanRequest;
import dev.tenure.core.listing.ScanResult;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.store.HashOrder;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Runs a {@link ScanRequest} on the event loop, without application code. Its plan is empty, so the
 * event ends with a confirmation of the term and of every write that the scan has seen.
 *
 * <p>An acknowledged creation or deletion need not be in the store yet: it can be a grant, a staged
 * plan of an earlier leader or a deferred write. Each of those holds the header exclusively.
 */
final class DirectoryScan {
  /** Bounds a scan that finds few contexts of its class. Each range has a few hundred rows. */
  private static final int MAX_RANGE_COUNT = 8;

  private final LeaderTerm leader;
  private final ScanRequest request;
  private final int shardCount;
  private final NavigableSet<ContextKey> found = new TreeSet<>(HashOrder.COMPARATOR);

  private DirectoryScan(LeaderTerm leader, ScanRequest request, int shardCount) {
    this.leader = leader;
    this.request = request;
    this.shardCount = shardCount;
  }

  static boolean isScan(EventInput input) {
    return input.origin() == EventInput.Origin.CLIENT && ScanRequest.isScan(input.payload());
  }

  static RunResult runScan(EventCoordinator events, EventInput input, int shardCount) {
    LeaderTerm leader = events.leader;
    ScanRequest request;
    try {
      request = ScanRequest.decode(input.payload());
    } catch (MalformedDataException e) {
      return createRefusal("malformed scan: " + e.getMessage());
    }
    if (request.shard() != leader.getShard() || !input.isOnEventLoop()) {
      return createRefusal(
          "a scan of shard " + request.shard() + " must run on that shard's event loop");
    }
    ScanResult result = new DirectoryScan(leader, request, shardCount).scanContexts();
    if (events.runner.hasDroppedSubclass(request.rootId())) {
      // The directory has no classes, so the client's filter has to check every id.
      result = new ScanResult(result.ids(), result.ids(), result.next());
    }
    return new RunResult.Planned(new Footprint(new ArrayList<>()), false, result.encode());
  }

  private static RunResult createRefusal(String reason) {
    return new RunResult.LimitExceeded(
        new Footprint(new ArrayList<>()), RefusalCause.RUN_LIMIT.createRefusal(reason));
  }

  private ScanResult scanContexts() {
    String previousId = request.position().previousId();
    ContextKey previous = previousId == null ? null : new ContextKey(request.rootId(), previousId);
    long fromHash = previous == null ? request.position().hash() : HashOrder.computeHash(previous);
    long toHash = addStoredContexts(fromHash);
    Set<ContextKey> unsettled = new HashSet<>();
    for (ContextKey context : leader.getAccessTable().listContexts()) {
      long hash = HashOrder.computeHash(context);
      if (hash >= fromHash && hash < toHash && isScanned(context) && hasHeaderWriter(context)) {
        unsettled.add(context);
      }
    }
    found.addAll(unsettled);
    Set<ContextKey> remaining =
        previous == null ? found : found.tailSet(previous, /* inclusive= */ false);
    List<ContextKey> page = remaining.stream().limit(request.limit()).toList();
    ScanPosition next = toHash == HashOrder.HASH_END ? null : new ScanPosition(toHash, null);
    return new ScanResult(
        page.stream().map(ContextKey::getId).toList(),
        page.stream().filter(unsettled::contains).map(ContextKey::getId).toList(),
        page.size() < remaining.size() ? ScanPosition.createAfter(page.getLast().getId()) : next);
  }

  /** Returns the end of the hashes that it has covered. */
  private long addStoredContexts(long fromHash) {
    UnitStore store = leader.getStore();
    long hash = fromHash;
    for (int count = 0;
        count < MAX_RANGE_COUNT && hash < HashOrder.HASH_END && found.size() < request.limit();
        count++) {
      hash =
          HashOrder.visitContexts(
              store,
              hash,
              context -> {
                if (isScanned(context) && store.getValue(context, UnitKeys.HEADER) != null) {
                  found.add(context);
                }
              });
    }
    return hash;
  }

  private boolean isScanned(ContextKey context) {
    return context.getClassId() == request.rootId()
        && !context.isSystem()
        && context.getHashShard(shardCount) == request.shard();
  }

  private boolean hasHeaderWriter(ContextKey context) {
    return AccessInspector.listHolders(leader.getAccessTable(), context, UnitKeys.HEADER).stream()
        .anyMatch(holder -> holder.mode() == AccessMode.EXCLUSIVE);
  }
}
