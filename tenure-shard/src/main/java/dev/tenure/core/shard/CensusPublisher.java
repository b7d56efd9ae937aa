package dev.tenure.core.shard;

import dev.tenure.core.cache.Census;
import dev.tenure.core.cache.ShardInventory;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ShardMessage.CensusReport;
import dev.tenure.core.commit.ShardMessage.FetchPage;
import dev.tenure.core.commit.ShardMessage.FetchedPage;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Urgency;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A leader's side of cache warming: counts the shard's contexts, reports the census to each node
 * that leads a shard, and answers the requests of their {@link CacheWarmer}s. Event loop only.
 */
final class CensusPublisher {
  /** A new census needs one write for this many contexts, which bounds its cost for each write. */
  private static final int CONTEXTS_PER_WRITE = 8;

  private final LeaderTerm leader;
  private final long maxClassSize;
  private final Set<Address> informedNodes = new HashSet<>();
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
      informedNodes.clear();
    }
    // The nodes of an empty cluster open no connections for this.
    if (census != null && inventory != null && !inventory.isEmpty()) {
      reportCensus(census);
    }
    return false;
  }

  /** Has the census reported to {@code node} again, because it may have restarted. */
  void forgetNode(Address node) {
    informedNodes.remove(node);
  }

  FetchedPage answerRequest(FetchPage request) {
    List<Slice> summaries = new ArrayList<>();
    int nextStart =
        inventory == null ? 0 : inventory.readPage(request.classIds(), request.start(), summaries);
    return new FetchedPage(request.fetchId(), summaries, nextStart);
  }

  private void reportCensus(Census current) {
    for (int shard = 0; shard < leader.getLinks().getShardCount(); shard++) {
      if (informedNodes.add(leader.getLinks().getLeader(shard))) {
        leader.sendMessage(shard, new CensusReport(current), Urgency.BACKGROUND);
      }
    }
  }
}
