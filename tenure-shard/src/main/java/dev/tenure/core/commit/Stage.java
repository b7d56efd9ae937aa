package dev.tenure.core.commit;

import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link StagedPlan} of a running attempt. It replicates while the other shards prepare, so the
 * client can be answered after one replication round instead of two.
 */
public final class Stage {
  /** Own effects are logged twice, which a larger record would not repay. */
  private static final int MAX_RECORD_BYTES = 8 << 10;

  private final LeaderTerm leader;
  private final AttemptId attempt;
  private final LocalPart local;
  private boolean isDurable;
  private @Nullable Runnable onDurable;

  private Stage(LeaderTerm leader, AttemptId attempt, LocalPart local) {
    this.leader = leader;
    this.attempt = attempt;
    this.local = local;
  }

  /**
   * Takes the own units of {@code parts} and logs the plan. Returns null, and does neither, if that
   * would gain nothing, delay others or keep a backup from fixing its cut.
   */
  static @Nullable Stage tryStagePlan(
      LeaderTerm leader, AttemptId attempt, Parts parts, Supplier<byte[]> outcome) {
    if (!parts.isWorthStaging()
        || leader.getLog().isBackupOpen()
        || !leader.publications.tryReserveStagedKeys(attempt, parts)) {
      return null;
    } else if (!parts.local.tryHoldAccess(parts.getPlannedDemand(parts.local))) {
      leader.publications.releaseStagedKeys(attempt);
      return null;
    }
    if (parts.hasLateEffects()) {
      // A later leader would commit the effects of the grant in their place.
      throw new IllegalStateException(
          "the plan of " + attempt + " has late effects, and cannot be staged");
    }
    StagedPlan.writePlan(
        leader.records.startRecord(attempt), parts, outcome.get(), leader.borrowCursor());
    if (leader.records.getValueLength() > MAX_RECORD_BYTES) {
      leader.records.discardRecord();
      leader.publications.releaseStagedKeys(attempt);
      parts.local.releaseAccess();
      return null;
    }
    Stage stage = new Stage(leader, attempt, parts.local);
    leader.records.putRecord(SystemContexts.DECISIONS);
    leader.getLog().runAfterCommit(stage::markDurable);
    return stage;
  }

  /** Returns whether {@code store} has a staged plan that is neither decided nor withdrawn. */
  public static boolean hasStagedPlan(UnitStore store) {
    return store.getAllUnits(SystemContexts.DECISIONS).stream()
        .anyMatch(record -> StagedPlan.isStagedPlan(record.value()));
  }

  /** Runs {@code callback} once the record is committed, which may be immediately. */
  void runWhenDurable(Runnable callback) {
    if (isDurable) {
      callback.run();
    } else {
      onDurable = callback;
    }
  }

  /**
   * Deletes the record and frees the own units. Until that is committed, a later leader may still
   * commit the plan.
   */
  void withdrawPlan() {
    if (!leader.isEnded()) {
      leader.incrementCounter("coordinator.withdrawn_stages");
      leader.records.deleteRecord(SystemContexts.DECISIONS, attempt);
    }
    leader.publications.releaseStagedKeys(attempt);
    local.releaseAccess();
  }

  private void markDurable() {
    isDurable = true;
    if (onDurable != null) {
      onDurable.run();
    }
  }
}
