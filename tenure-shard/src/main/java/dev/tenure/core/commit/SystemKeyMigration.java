package dev.tenure.core.commit;

import dev.tenure.core.store.ShardLog;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.function.UnaryOperator;

/** Moves the units that format 2 stored above {@link UnitKeys#MAX}, where no scan reaches them. */
public final class SystemKeyMigration {
  private static final byte[] END_KEY = {-1, -1, -1, -1};

  private SystemKeyMigration() {}

  public static void migrateKeys(ShardLog log) {
    moveUnits(log, SystemContexts.DELETIONS, SystemContexts::prefixDeletionKey);
    moveUnits(
        log,
        SystemContexts.COMMIT_HISTORY,
        key -> UnitKeys.concatenate(CommitHistory.ESCAPE_PREFIX, key));
  }

  private static void moveUnits(ShardLog log, ContextKey context, UnaryOperator<byte[]> keyMapper) {
    for (Unit unit :
        log.getStore().scanUnits(context, UnitKeys.MAX, END_KEY, false, Integer.MAX_VALUE)) {
      log.writeUnit(context, keyMapper.apply(unit.key()), unit.value());
      log.writeUnit(context, unit.key(), null);
    }
  }
}
