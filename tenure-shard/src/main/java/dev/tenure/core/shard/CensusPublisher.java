package dev.tenure.core.shard;

import dev.tenure.core.cache.Census;
import dev.tenure.core.cache.ShardInventory;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ShardMessage.CensusReport;
import dev.tenure.core.commit.ShardMessage.FetchPage;
import dev.tenure.core.commit.ShardMessage.FetchedPage;
import dev.tenure.core.environment.Urgency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leader's side of cache warming: counts the shard's contexts, reports the census to the {@link
 * CensusRegistry}, and answers the requests of all nodes' {@link CacheWarmer}s. Event loop only.
 */
final class CensusPublisher {
  /** A new census needs one write for this many contexts, which bounds its cost for each write. */
  private static final int CONTEXTS_PER_WRITE = 8;

  private static final long PAGE_TTL_NS = 5_000_000_000L;

  private record PageKey(List<Integer> classIds, int start) {}

  private final LeaderTerm leader;
  private final long maxClassSize;

  /** Every node asks for the same pages, so they stay encoded until the next write or expiry. */
  private final Map<PageKey, FetchedPage> pages = new HashMap<>();

  private long pagesWriteCount;
  private boolean isReported;
  private @Nullable ShardInventory scanningInventory;
  private @Nullable ShardInventory inventory;
  private @Nullable Census census;

  CensusPublisher(LeaderTerm leader, long maxClassSize) {
    this.leader = leader;
    this.maxClassSize = maxClassSize;
  }

  /**
   * Takes one bounded step while the node is idle, and returns whether more are needed. A new scan
   * retains at most {@code maxKeyBytes}.
   */
  boolean runStep(long maxKeyBytes) {
    long writeCount = leader.getLog().getContextWriteCount();
    if (scanningInventory == null
        && (census == null
            || (writeCount - census.writeCount()) * CONTEXTS_PER_WRITE > census.countContexts())) {
      inventory = null;
      scanningInventory =
          new ShardInventory(
              leader.getStore(), leader.getTerm(), writeCount, maxClassSize, maxKeyBytes);
    }
    if (scanningInventory != null) {
      if (scanningInventory.advanceScan()) {
        return true;
      }
      inventory = scanningInventory;
      census = inventory.createCensus();
      scanningInventory = null;
      isReported = false;
      pages.clear();
    }
    // The nodes of an empty cluster open no connections for this.
    if (!isReported && census != null && inventory != null && !inventory.isEmpty()) {
      isReported = true;
      leader.sendMessage(CensusRegistry.SHARD, new CensusReport(census), Urgency.BACKGROUND);
    }
    return false;
  }

  /** Has the census reported again, because the registry has another leader. */
  void repeatReport() {
    isReported = false;
  }

  FetchedPage answerRequest(FetchPage request) {
    if (pagesWriteCount != leader.getLog().getContextWriteCount()) {
      pagesWriteCount = leader.getLog().getContextWriteCount();
      pages.clear();
    }
    FetchedPage page =
        pages.computeIfAbsent(new PageKey(request.classIds(), request.start()), this::readPage);
    return new FetchedPage(request.fetchId(), page.summaries(), page.nextStart());
  }

  private FetchedPage readPage(PageKey key) {
    leader.scheduleTask(PAGE_TTL_NS, () -> pages.remove(key));
    List<Slice> summaries = new ArrayList<>();
    int nextStart =
        inventory == null ? 0 : inventory.readPage(key.classIds(), key.start(), summaries);
    return new FetchedPage(
        0, new ByteWriter().writeList(summaries, Slice::writeTo).toByteArray(), nextStart);
  }
}
