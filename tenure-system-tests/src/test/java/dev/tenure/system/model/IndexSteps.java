package dev.tenure.system.model;

import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.server.data.IndexBuilder;
import dev.tenure.system.issues.MapEditCommands;
import dev.tenure.system.model.VersionTraits.IndexKind;
import dev.tenure.system.model.VersionTraits.IndexedField;
import dev.tenure.testkit.SimulatedNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.regex.Pattern;

/** The update of the indexes with which {@code deploy}, {@code restore} and {@code recover} end. */
final class IndexSteps {
  private static final Pattern CONTEXT_ID = Pattern.compile("/(\\w+)");

  private final SeedRun run;
  private final EventSteps events;

  IndexSteps(SeedRun run, EventSteps events) {
    this.run = run;
    this.events = events;
  }

  /** Runs events before the update, and sometimes between its rounds, or interrupts it. */
  void updateIndexesBesideEvents() throws IOException {
    events.runRandomEvents(run.random.nextInt(6));
    for (IndexedField field : IndexedField.values()) {
      // A duplicate is likeliest to commit while its index may be incomplete.
      for (int count = 0; count < 3 && run.model.unbuiltIndexes.contains(field); count++) {
        events.runRandomEvent(
            field == IndexedField.EMAIL ? Event.Kind.SET_EMAIL : Event.Kind.SET_CODE);
      }
    }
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

  void finalizeUpgrade() throws IOException {
    if (run.activeVersion == ClusterVersion.LATEST) {
      return;
    }
    run.log("finalize the upgrade");
    List<SimulatedNode> nodes = run.cluster.getNodes();
    MapEditCommands.commitEdit(
        run.cluster,
        new MapEditRequest.FinalizeUpgrade(
            ClusterVersion.LATEST, nodes.stream().map(SimulatedNode::getAddress).toList()));
    run.cluster.runUntil(
        () ->
            run.cluster.getLoops().stream()
                .map(loop -> loop.getNode().getMap())
                .allMatch(map -> map != null && map.activeVersion() == ClusterVersion.LATEST),
        "every loop has the finalized map");
    run.activeVersion = ClusterVersion.LATEST;
    run.recordMechanism("finalization");
  }

  void updateIndexes() throws IOException {
    List<String> lines = runBuilder(() -> {});
    // Only version 9 records an index with duplicates as unverified, and so lists them again.
    if (run.activeVersion >= ClusterVersion.VERSION_9) {
      for (IndexedField field : IndexedField.values()) {
        SeedRun.requireEqual(
            "the listed duplicates of " + field, parseIds(lines, field), listDuplicateIds(field));
      }
    }
    run.addCount("index.duplicate_listed", lines.size());
  }

  /** Returns the lines about duplicates. */
  private List<String> runBuilder(Runnable listener) throws IOException {
    run.log("update the indexes");
    List<String> lines = new ArrayList<>();
    new IndexBuilder(
            run.admin,
            run.cluster.getClients().getLast(),
            run.activeVersion,
            _ -> listener.run(),
            lines::add)
        .updateIndexes();
    run.addCount("index.built", run.model.unbuiltIndexes.size());
    run.model.unbuiltIndexes.clear();
    return lines;
  }

  private void runBetweenRounds() {
    events.runRandomEvents(4);
    if (run.drawChance(3)) {
      throw new CancellationException();
    }
  }

  private static List<String> parseIds(List<String> lines, IndexedField field) {
    return lines.stream()
        .filter(line -> line.contains(".code ") == (field == IndexedField.CODE))
        .flatMap(line -> CONTEXT_ID.matcher(line).results().map(match -> match.group(1)))
        .distinct()
        .sorted()
        .toList();
  }

  private List<String> listDuplicateIds(IndexedField field) {
    Model model = run.model;
    return model.accounts.keySet().stream()
        .filter(id -> {
          Object value = model.getAccount(id).getValue(field);
          return model.getTraits().getIndex(field) == IndexKind.UNIQUE
              && value != null
              && model.findAccountIds(field, value).size() > 1;
        })
        .toList();
  }
}
