package dev.tenure.system.model;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.StoredNames;
import dev.tenure.system.backup.SimulatedBackups;
import dev.tenure.system.deployment.ForcedRecoveries;
import dev.tenure.system.model.Event.Kind;
import dev.tenure.system.model.VersionTraits.IndexKind;
import dev.tenure.system.model.VersionTraits.IndexedField;
import dev.tenure.testkit.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Returns to an earlier state: the whole cluster by a restore, or one shard by a recovery. */
final class RecoverySteps {
  /** Each writes one account and its index entries, so a recovery keeps or loses it whole. */
  private static final List<Kind> LOSABLE_KINDS =
      List.of(
          Kind.CREATE_ACCOUNT, Kind.SET_EMAIL, Kind.SET_CODE, Kind.SET_LIMIT, Kind.FIND_ACCOUNT);

  private record Backup(byte[] file, Model model) {}

  private final SeedRun run;
  private final EventSteps events;
  private final IndexSteps indexes;
  private final List<Backup> backups = new ArrayList<>();
  private boolean isRecovered;

  RecoverySteps(SeedRun run, EventSteps events, IndexSteps indexes) {
    this.run = run;
    this.events = events;
    this.indexes = indexes;
  }

  void takeBackup() throws IOException {
    run.log("take backup " + backups.size());
    backups.add(
        new Backup(SimulatedBackups.takeBackup(run.cluster, run.admin), run.model.createCopy()));
  }

  /** Continues in a new cluster, which starts with any version. */
  void restoreBackup() throws IOException {
    if (backups.isEmpty()) {
      takeBackup();
    }
    int index = run.random.nextInt(backups.size());
    run.log("restore backup " + index);
    SimulatedCluster cluster = run.startCluster(run.drawElement(run.family));
    Duration lag = Duration.between(cluster.getTime(), run.cluster.getTime());
    if (lag.isPositive()) {
      cluster.advanceClock(lag);
    }
    int hour = run.model.hour;
    run.replaceCluster(cluster);
    SimulatedBackups.restoreBackup(cluster, run.admin, backups.get(index).file());
    run.model = backups.get(index).model().createCopy();
    if (hour > run.model.hour) {
      cluster.advanceClock(Duration.ZERO);
      run.model.advanceClock(hour);
    }
    cluster.runUntilSettled();
    isRecovered = false;
    run.recordMechanism("restore");
    indexes.updateIndexesBesideEvents();
  }

  /** Loses the last events of one shard. Its index entries then disagree with the other's. */
  void recoverShard() throws IOException {
    if (!run.hasDisjointShards || isRecovered) {
      return;
    }
    isRecovered = true;
    int shard = run.random.nextInt(2);
    run.log("lose the next events of shard " + shard);
    Model earlier = run.model.createCopy();
    ForcedRecoveries.recoverWithout(
        run.cluster,
        shard,
        /* isSurvivorEmpty= */ false,
        () -> {
          for (int count = 0; count < 8; count++) {
            events.runRandomEvent(run.drawElement(LOSABLE_KINDS));
          }
        });
    run.log("recover shard " + shard);
    for (String id : List.copyOf(run.model.accounts.keySet())) {
      if (new ContextKey(StoredNames.computeId("app.Party"), id).getHashShard(2) == shard) {
        run.model.accounts.compute(id, (_, _) -> earlier.accounts.get(id));
      }
    }
    for (IndexedField field : IndexedField.values()) {
      if (run.model.getTraits().getIndex(field) != IndexKind.NONE) {
        run.model.unbuiltIndexes.add(field);
      }
    }
    run.recordMechanism("recovery");
    indexes.updateIndexesBesideEvents();
  }
}
