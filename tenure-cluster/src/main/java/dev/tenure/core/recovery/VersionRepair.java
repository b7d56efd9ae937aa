package dev.tenure.core.recovery;

import dev.tenure.core.backup.DroppedStateEraser.Erasure;
import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.backup.RecoveryTarget.Location;
import dev.tenure.core.backup.RecoveryTarget.Write;
import dev.tenure.core.deployment.ApplicationKeys;
import dev.tenure.core.deployment.ApplicationVersion;
import dev.tenure.core.deployment.FinishedPurges;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives every shard the newest version of the application that any shard stores. A shard that lost
 * nothing can be behind too, if the decision of a deployment was lost before it had applied it.
 *
 * <p>A version from before a restore is unrelated to the restored one, whatever their numbers.
 */
final class VersionRepair {
  private final RecoverySession session;

  /** The value of {@link ApplicationKeys#VERSION} at {@code shard}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record StoredVersion(int shard, byte[] value, int historyLength) {
    int getNumber() {
      return ApplicationVersion.decode(value).number();
    }
  }

  VersionRepair(RecoverySession session) {
    this.session = session;
  }

  void repairVersions() throws IOException {
    RestoreRepair restore = RestoreRepair.inspectShards(session);
    installNewestVersion(restore);
    restore.markShardsRestored();
  }

  private void installNewestVersion(RestoreRepair restore) throws IOException {
    List<StoredVersion> versions = new ArrayList<>();
    for (int shard : session.listShards()) {
      byte[] value = readUnit(shard, ApplicationKeys.VERSION);
      if (value != null && !restore.hasLostRestore(shard)) {
        byte[] history = readHistory(shard, value);
        versions.add(new StoredVersion(shard, value, history == null ? 0 : history.length));
      }
    }
    // Only the recording of regional rules or lost identity changes a version's history, and that
    // lengthens it.
    StoredVersion newest =
        versions.stream()
            .max(
                Comparator.comparingInt(StoredVersion::getNumber)
                    .thenComparingInt(StoredVersion::historyLength)
                    .thenComparingInt(version -> -version.shard()))
            .orElse(null);
    if (newest == null) {
      return;
    }
    // A repeated attempt must still find the old version number of a shard that is partly erased.
    eraseDroppedState(versions, newest);
    Set<Integer> outdatedShards = new TreeSet<>(session.listShards());
    versions.stream()
        .filter(version -> Arrays.equals(version.value(), newest.value()))
        .forEach(version -> outdatedShards.remove(version.shard()));
    if (outdatedShards.isEmpty()) {
      return;
    }
    Map<byte[], byte[]> units = new TreeMap<>(UnitKeys.ORDER);
    for (byte[] key : ApplicationKeys.listVersionKeys(newest.value())) {
      byte[] value = readUnit(newest.shard(), key);
      if (value != null) {
        units.put(key, value);
      }
    }
    for (int shard : outdatedShards) {
      replaceVersion(shard, units);
    }
  }

  private void eraseDroppedState(List<StoredVersion> versions, StoredVersion newest)
      throws IOException {
    FinishedPurges purges =
        new FinishedPurges(
            readHistory(newest.shard(), newest.value()),
            readUnit(newest.shard(), ApplicationKeys.DESCRIPTOR));
    for (StoredVersion version : versions) {
      if (session.isFenced(version.shard())) {
        for (List<Erasure> pass : purges.listPasses(version.getNumber())) {
          session.repeatCommand(
              RecoveryTarget.ERASE_DROPPED_STATE,
              List.of(version.shard()),
              writer -> writer.writeList(pass, Erasure::writeTo));
        }
      }
    }
  }

  private byte @Nullable [] readHistory(int shard, byte[] version) throws IOException {
    byte[] historyKey = ApplicationKeys.findHistoryKey(version);
    return historyKey == null ? null : readUnit(shard, historyKey);
  }

  private void replaceVersion(int shard, Map<byte[], byte[]> units) throws IOException {
    Set<byte[]> keys = new TreeSet<>(UnitKeys.ORDER);
    keys.addAll(units.keySet());
    byte[] previous = readUnit(shard, ApplicationKeys.VERSION);
    if (previous != null) {
      keys.addAll(ApplicationKeys.listVersionKeys(previous));
    }
    List<Write> writes = new ArrayList<>();
    for (byte[] key : keys) {
      writes.add(new Write(locateUnit(key), readUnit(shard, key), units.get(key)));
    }
    session.writeUnits(shard, writes);
  }

  private byte @Nullable [] readUnit(int shard, byte[] key) throws IOException {
    return session.readUnit(shard, locateUnit(key));
  }

  private static Location locateUnit(byte[] key) {
    return new Location(SystemContexts.APPLICATION, key);
  }
}
