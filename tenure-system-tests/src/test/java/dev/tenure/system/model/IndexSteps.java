package dev.tenure.system.model;

import dev.tenure.core.map.ClusterVersion;
import dev.tenure.server.data.IndexBuilder;
import dev.tenure.system.model.VersionTraits.IndexKind;
import dev.tenure.system.model.VersionTraits.IndexedField;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;

/** The update of the indexes with which {@code deploy}, {@code restore} and {@code recover} end. */
final class IndexSteps {
  private final SeedRun run;
  private final EventSteps events;

  IndexSteps(SeedRun run, EventSteps events) {
    this.run = run;
    this.events = events;
  }

  /** Runs events before the update, and sometimes between its rounds, or interrupts it. */
  void updateIndexesBesideEvents() throws IOException {
    events.runRandomEvents(run.random.nextInt(6));
    if (run.drawChance(3)) {
      events.auditState();
    }
    if (run.drawChance(2)) {
      updateIndexes();
      return;
    }
    try {
      runBuilder(this::runBetweenRounds);
    } catch (CancellationException _) {
      run.log("interrupt the update of the indexes");
      run.recordMechanism("index.interrupted");
    }
  }

  void updateIndexes() throws IOException {
    long duplicateCount = runBuilder(() -> {});
    SeedRun.requireEqual(
        "the count of duplicates",
        duplicateCount,
        Arrays.stream(IndexedField.values()).mapToLong(this::countDuplicates).sum());
    run.addCount("index.duplicate_listed", duplicateCount);
  }

  private long runBuilder(Runnable listener) throws IOException {
    run.log("update the indexes");
    long duplicateCount =
        new IndexBuilder(
                run.admin,
                run.cluster.getClients().getLast(),
                ClusterVersion.LATEST,
                _ -> listener.run(),
                run::log)
            .updateIndexes();
    run.addCount("index.built", run.model.unbuiltIndexes.size());
    run.model.unbuiltIndexes.clear();
    return duplicateCount;
  }

  private void runBetweenRounds() {
    events.runRandomEvents(4);
    if (run.drawChance(3)) {
      throw new CancellationException();
    }
  }

  private long countDuplicates(IndexedField field) {
    if (run.model.getTraits().getIndex(field) != IndexKind.UNIQUE) {
      return 0;
    }
    List<Object> values =
        run.model.accounts.values().stream()
            .map(account -> account.getValue(field))
            .filter(Objects::nonNull)
            .toList();
    return values.size() - values.stream().distinct().count();
  }
}
