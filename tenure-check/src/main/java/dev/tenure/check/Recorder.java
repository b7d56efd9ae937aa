package dev.tenure.check;

import dev.tenure.check.history.History;
import dev.tenure.check.history.History.Outage;
import dev.tenure.check.history.Interval;
import dev.tenure.check.history.Request;
import dev.tenure.check.history.Snapshot;
import dev.tenure.check.history.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Collects what all threads of a run observe. */
final class Recorder {
  /** A backup file, and the time for which its successful command ran. */
  record Backup(Path file, Interval interval) {}

  final Queue<Request> requests = new ConcurrentLinkedQueue<>();
  final Queue<Outage> outages = new ConcurrentLinkedQueue<>();
  final Queue<Interval> deployments = new ConcurrentLinkedQueue<>();
  final Queue<Backup> backups = new ConcurrentLinkedQueue<>();
  final Queue<Snapshot> snapshots = new ConcurrentLinkedQueue<>();
  private final Queue<Violation> recoveryViolations = new ConcurrentLinkedQueue<>();
  private final Queue<String> timeline = new ConcurrentLinkedQueue<>();

  void logEvent(String text) {
    String line = String.format("%8.3f %s", Interval.getNowUs() / 1e6, text);
    timeline.add(line);
    System.out.println(line);
  }

  void reportFailure(String evidence) {
    logEvent("FAILURE: " + evidence);
    recoveryViolations.add(new Violation(Violation.Promise.RECOVERY, evidence));
  }

  List<Violation> getFailures() {
    return new ArrayList<>(recoveryViolations);
  }

  History toHistory() {
    return new History(
        List.copyOf(requests),
        List.copyOf(outages),
        List.copyOf(deployments),
        List.copyOf(snapshots));
  }

  void writeFiles(Path directory, List<Violation> violations) throws IOException {
    Files.write(directory.resolve("timeline.txt"), timeline);
    Files.write(
        directory.resolve("violations.txt"), violations.stream().map(Violation::toString).toList());
    List<String> lines =
        Stream.<Queue<?>>of(outages, deployments, snapshots, requests)
            .flatMap(Queue::stream)
            .map(JsonMapper.shared()::writeValueAsString)
            .toList();
    Files.write(directory.resolve("history.jsonl"), lines);
  }
}
