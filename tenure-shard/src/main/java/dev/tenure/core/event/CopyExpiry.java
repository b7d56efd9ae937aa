package dev.tenure.core.event;

import dev.tenure.core.commit.Coordinator;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.StandingKeys;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Gives up the {@link StandingAccess} that a shard no longer uses, since its writers would need
 * this shard for as long as it lasts. One commit deletes a copy and its holder unit, so no clock
 * affects what a reader sees.
 */
final class CopyExpiry {
  /** A copy expires when it is unused for one whole interval. */
  private static final long INTERVAL_NS = 1_000_000_000;

  private static final int PAGE_UNITS = 1_024;

  private final LeaderTerm leader;
  private final Coordinator coordinator;

  /** The copies that were requested or read in this interval. */
  private Set<ByteBuffer> usedKeys = new HashSet<>();

  /** The home shards for which a deletion is being prepared. */
  private final Set<Integer> busyShards = new HashSet<>();

  private boolean isSweepScheduled;
  private long intervalNumber;

  CopyExpiry(LeaderTerm leader, Coordinator coordinator) {
    this.leader = leader;
    this.coordinator = coordinator;
    scheduleSweep();
  }

  void recordUse(byte[] copyKey) {
    usedKeys.add(ByteBuffer.wrap(copyKey));
    scheduleSweep();
  }

  /** Returns a number that is constant while a recorded use needs no repetition. */
  long getIntervalNumber() {
    return intervalNumber;
  }

  private void scheduleSweep() {
    if (!isSweepScheduled
        && (!usedKeys.isEmpty()
            || leader.getStore().getByteCount(SystemContexts.STANDING_COPIES) > 0)) {
      isSweepScheduled = true;
      leader.scheduleTask(INTERVAL_NS, () -> sweepPage(UnitKeys.MIN));
    }
  }

  private void sweepPage(byte[] from) {
    List<Unit> page =
        leader
            .getStore()
            .scanUnits(SystemContexts.STANDING_COPIES, from, UnitKeys.MAX, false, PAGE_UNITS);
    Map<Integer, List<byte[]>> keysByShard = new TreeMap<>();
    for (Unit copy : page) {
      if (!usedKeys.contains(ByteBuffer.wrap(copy.key()))) {
        keysByShard
            .computeIfAbsent(
                StandingKeys.parseCopyKey(copy.key()).homeShard(), _ -> new ArrayList<>())
            .add(copy.key());
      }
    }
    keysByShard.forEach(this::deleteCopies);
    if (page.size() == PAGE_UNITS) {
      leader.scheduleTask(0, () -> sweepPage(UnitKeys.getSuccessor(page.getLast().key())));
    } else {
      usedKeys = new HashSet<>();
      intervalNumber++;
      isSweepScheduled = false;
      scheduleSweep();
    }
  }

  private void deleteCopies(int homeShard, List<byte[]> copyKeys) {
    if (!busyShards.add(homeShard)) {
      return;
    }
    List<Claim> copyClaims = new ArrayList<>();
    Map<ContextKey, List<Claim>> holderClaims = new LinkedHashMap<>();
    for (byte[] copyKey : copyKeys) {
      StandingKeys.Original original = StandingKeys.parseCopyKey(copyKey);
      copyClaims.add(new Claim(copyKey, Guard.ANY, Effect.DELETE));
      holderClaims
          .computeIfAbsent(
              original.context(),
              _ -> new ArrayList<>(List.of(new Claim(UnitKeys.HEADER, Guard.ANY, Effect.NONE))))
          .add(
              new Claim(
                  StandingKeys.createHolderKey(original.unitKey(), leader.getShard()),
                  Guard.ANY,
                  Effect.DELETE));
    }
    List<ContextClaims> contexts =
        new ArrayList<>(List.of(StandingAccess.createCopyClaims(leader.getShard(), copyClaims)));
    holderClaims.forEach((context, claims) -> {
      claims.sort(Claim.KEY_ORDER);
      // The level orders only lasting waits, and this attempt ends at a remote wait.
      contexts.add(new ContextClaims(homeShard, context, 0, claims));
    });
    new OptionalCommit(leader, coordinator, "standing.expiries", () -> busyShards.remove(homeShard))
        .preparePlan(Plan.of(contexts));
  }
}
