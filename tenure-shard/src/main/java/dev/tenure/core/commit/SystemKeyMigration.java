package dev.tenure.core.commit;

import dev.tenure.core.store.ShardLog;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;

/** Brings the system tables of formats 2 to 4 to the current format. It is idempotent. */
public final class SystemKeyMigration {
  /** Format 2 stored units above {@link UnitKeys#MAX}, where no other scan reaches them. */
  private static final byte[] END_KEY = {-1, -1, -1, -1};

  private SystemKeyMigration() {}

  public static void migrateKeys(ShardLog log) {
    for (Unit unit : scanFrom(log, SystemContexts.DELETIONS, UnitKeys.MIN)) {
      log.writeUnit(SystemContexts.DELETIONS, unit.key(), null);
      // The table may exceed the largest log entry.
      log.endAtomicWrites();
    }
    for (Unit unit : scanFrom(log, SystemContexts.COMMIT_HISTORY, UnitKeys.MAX)) {
      byte[] escapedKey = UnitKeys.concatenate(CommitHistory.ESCAPE_PREFIX, unit.key());
      log.writeUnit(SystemContexts.COMMIT_HISTORY, escapedKey, unit.value());
      log.writeUnit(SystemContexts.COMMIT_HISTORY, unit.key(), null);
    }
  }

  private static List<Unit> scanFrom(ShardLog log, ContextKey context, byte[] startKey) {
    return log.getStore().scanUnits(context, startKey, END_KEY, false, Integer.MAX_VALUE);
  }
}
