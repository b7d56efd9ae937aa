package dev.tenure.core.backup;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.commit.SystemKeyMigration;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.store.WriteBatch;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's side of a restore, for one term.
 *
 * <p>A term is either fenced or serving from start to end, so loading never overlaps with events. A
 * step that changes this takes effect through a new election.
 */
final class RestoreTarget {
  /** Returns the {@link RestoreStatus}. */
  static final String INSPECT = "restore-inspect";

  /** Takes a {@link RestoreStep}, and returns the {@link RestoreStatus}. */
  static final String STEP = "restore-step";

  private static final int MAX_DELETED_KEY_BYTES = 64 << 10;
  private static final int SCAN_UNITS = 64;

  private final ShardLog log;
  private final UnitStore store;
  private final Supplier<StorageLevel> storageLevel;
  private final boolean isTermFenced;

  /** {@code storageLevel} is that of the fullest node with a replica of the shard. */
  RestoreTarget(ShardLog log, Supplier<StorageLevel> storageLevel) {
    this.storageLevel = storageLevel;
    this.log = log;
    this.store = log.getStore();
    this.isTermFenced = RestoreMarker.readFrom(store).isFenced();
  }

  boolean needsNewTerm() {
    return RestoreMarker.readFrom(store).isFenced() != isTermFenced;
  }

  RestoreStatus getStatus() {
    return RestoreStatus.of(store);
  }

  RestoreStatus handleStep(ByteReader arguments) {
    RestoreStep step = RestoreStep.readFrom(arguments);
    RestoreMarker current = RestoreMarker.readFrom(store);
    if (!step.marker().equals(current)) {
      checkTransition(current, step.marker());
      if (step.marker().phase() == RestoreMarker.Phase.LOADING) {
        loadBatch(step.batch());
      }
      step.marker().writeTo(log);
    }
    return getStatus();
  }

  private void checkTransition(RestoreMarker current, RestoreMarker next) {
    boolean isLegal =
        switch (next.phase()) {
          case NONE -> current.phase() == RestoreMarker.Phase.FENCED;
          case FENCED -> current.phase() == RestoreMarker.Phase.NONE;
          case LOADING -> current.isFenced();
          case RESTORED -> current.phase() == RestoreMarker.Phase.LOADING;
        };
    if (!isLegal || needsNewTerm() || next.stepCount() != current.stepCount() + 1) {
      throw new IllegalArgumentException(
          "step %d (%s) cannot follow step %d (%s); another restore may be running"
              .formatted(next.stepCount(), next.phase(), current.stepCount(), current.phase()));
    }
  }

  private void loadBatch(byte @Nullable [] batch) {
    if (batch == null) {
      deleteSomeUnits();
    } else if (storageLevel.get().isAtLeast(StorageLevel.OVERFULL)) {
      throw new IllegalArgumentException(
          "storage full: the backup does not fit; restore it to more nodes, or to nodes with more memory");
    } else {
      WriteBatch.decode(batch, log::writeUnit);
    }
  }

  private void deleteSomeUnits() {
    SystemKeyMigration.migrateKeys(log);
    int keyBytes = 0;
    for (ContextKey context : store.getContexts()) {
      boolean isKept =
          context.equals(SystemContexts.RESTORE) || context.equals(SystemContexts.TOKENS);
      while (!isKept && store.getByteCount(context) > 0) {
        if (keyBytes >= MAX_DELETED_KEY_BYTES) {
          return;
        }
        for (Unit unit :
            store.scanUnits(context, UnitKeys.MIN, UnitKeys.STORE_END, false, SCAN_UNITS)) {
          log.writeUnit(context, unit.key(), null);
          keyBytes += unit.key().length;
        }
      }
    }
  }
}
