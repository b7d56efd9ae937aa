package dev.tenure.system.model;

import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.StoredNames;
import dev.tenure.system.backup.SimulatedBackups;
import dev.tenure.system.deployment.ForcedRecoveries;
import dev.tenure.system.model.Event.Kind;
import dev.tenure.system.model.FaultSteps.Step;
import dev.tenure.system.model.VersionTraits.IndexKind;
import dev.tenure.system.model.VersionTraits.IndexedField;
import dev.tenure.testkit.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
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
    run.replaceCluster(cluster);
    SimulatedBackups.restoreBackup(cluster, run.admin, backups.get(index).file());
    returnToModel(backups.get(index).model());
    isRecovered = false;
    run.recordMechanism("restore");
    indexes.updateIndexesBesideEvents();
  }

  /** Recovers each cluster at most once, since it then lacks replicas. */
  void forceRecovery(Step lostStep) throws IOException {
    if (isRecovered) {
      return;
    }
    isRecovered = true;
    if (run.hasDisjointShards) {
      recoverShard();
    } else if (run.cluster.getLoops().size() == run.cluster.getNodes().size()) {
      recoverAllShards(lostStep);
    }
    for (IndexedField field : IndexedField.values()) {
      if (run.model.getTraits().getIndex(field) != IndexKind.NONE) {
        run.model.unbuiltIndexes.add(field);
      }
    }
    if (run.hasDisjointShards && run.activeVersion < ClusterVersion.VERSION_9) {
      // Only version 9 repairs the entries that disagree with their contexts.
      indexes.finalizeUpgrade();
      indexes.updateIndexes();
    } else {
      indexes.updateIndexesBesideEvents();
    }
  }

  /** Continues every shard from one node, which was down during {@code lostStep}. */
  private void recoverAllShards(Step lostStep) {
    run.log("lose the next step");
    Model earlier = run.model.createCopy();
    ForcedRecoveries.recoverWithout(
        run.cluster,
        0,
        /* isSurvivorEmpty= */ false,
        () -> {
          try {
            run.cluster.runUntilSettled();
            lostStep.runStep();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    run.log("recover all shards");
    returnToModel(earlier);
    run.recordMechanism("recovery.of_all_shards");
  }

  /** The clock does not return with the state, so the timers that have become due fire. */
  private void returnToModel(Model earlier) {
    int hour = run.model.hour;
    run.model = earlier.createCopy();
    if (hour > earlier.hour) {
      run.cluster.advanceClock(Duration.ZERO);
      run.model.advanceClock(hour);
    }
    run.cluster.runUntilSettled();
  }

  /** Loses the last events of one shard. Its index entries then disagree with the other's. */
  private void recoverShard() {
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
    run.model.keyedCalls.retainAll(earlier.keyedCalls);
    run.recordMechanism("recovery.of_one_shard");
  }
}
