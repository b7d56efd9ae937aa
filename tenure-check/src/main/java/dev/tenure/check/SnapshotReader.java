package dev.tenure.check;

import dev.tenure.check.application.Cell;
import dev.tenure.check.application.CellState;
import dev.tenure.check.application.Command;
import dev.tenure.check.application.Register;
import dev.tenure.check.application.Result;
import dev.tenure.check.application.Step;
import dev.tenure.check.application.Table;
import dev.tenure.check.history.Answer;
import dev.tenure.check.history.History;
import dev.tenure.check.history.HistoryChecker;
import dev.tenure.check.history.Interval;
import dev.tenure.check.history.Request;
import dev.tenure.check.history.Snapshot;
import dev.tenure.check.history.Violation;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.server.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Reads the whole state of a cluster that gets no load. */
final class SnapshotReader implements AutoCloseable {
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(30);
  private static final Pattern DEAD_LETTER = Pattern.compile(Cell.DEAD_LETTER_PREFIX + "(\\d+)");
  private static final int REPEATED_KEY_COUNT = 100;
  private static final long MAX_KEY_AGE_US = Duration.ofMinutes(4).toNanos() / 1000;

  private final TenureClient client;
  private final CommandLineTool tool;
  private final Recorder recorder;
  private final MessageReader messages;

  SnapshotReader(LocalCluster cluster, Recorder recorder, MessageReader messages)
      throws IOException {
    this.client = TenureClient.connect(cluster.getDescriptorFile());
    this.tool = new CommandLineTool(cluster);
    this.recorder = recorder;
    this.messages = messages;
  }

  /**
   * Records the state once its follow-ups have run and its messages have arrived. It must be that
   * of an instant in {@code interval}. Then repeats the last idempotency keys that committed before
   * it.
   */
  void recordSnapshot(String name, Interval interval) throws IOException {
    Threads.sleepFor(CommandGenerator.MAX_TIMER_DELAY);
    long startNs = System.nanoTime();
    Snapshot snapshot = readSnapshot(name, interval);
    while (lacksDeliveries(snapshot) && System.nanoTime() - startNs < DELIVERY_TIMEOUT.toNanos()) {
      snapshot = readSnapshot(name, interval);
    }
    recorder.snapshots.add(snapshot);
    recorder.logEvent("read " + name);
    repeatKeys(interval.startUs());
  }

  @Override
  public void close() {
    client.close();
  }

  private boolean lacksDeliveries(Snapshot snapshot) {
    History history =
        new History(List.copyOf(recorder.requests), List.of(), List.of(), List.of(snapshot));
    return HistoryChecker.findViolations(history).stream()
        .map(Violation::promise)
        .anyMatch(Set.of(Violation.Promise.FOLLOW_UPS, Violation.Promise.MESSAGES)::contains);
  }

  private Snapshot readSnapshot(String name, Interval interval) throws IOException {
    List<Step> steps = new ArrayList<>();
    List<CellState> cells = new ArrayList<>();
    for (int index = 0; index < Cell.COUNT; index++) {
      int cell = index;
      cells.add(readValue(() -> client.submit(Cell.getRef(cell), Cell::readState)));
      for (Register.Storage storage : Register.Storage.values()) {
        steps.add(Step.of(new Register(cell, storage), false));
      }
    }
    Command command = new Command(1, steps, Command.Action.NONE, 0, 0);
    Result result = readValue(() -> client.submit(Table.getRef(1), Table::execute, command));
    Map<Register, Long> tokens = new LinkedHashMap<>();
    for (int index = 0; index < steps.size(); index++) {
      tokens.put(steps.get(index).register(), result.tokens().get(index));
    }
    List<Long> deadLetterTokens =
        DEAD_LETTER
            .matcher(tool.requireSuccess("dead-letters", "list"))
            .results()
            .map(match -> Long.parseLong(match.group(1)))
            .toList();
    return new Snapshot(
        name, interval, result.version(), tokens, cells, deadLetterTokens, messages.copyMessages());
  }

  /** Repeats a read that is refused, as one may be while follow-ups drain. */
  private static <R> R readValue(Supplier<CompletableFuture<Outcome<R>>> read) {
    List<Outcome<R>> outcomes = new ArrayList<>();
    Threads.retryUntil(
        CommandLineTool.RECOVERY_TIMEOUT,
        () -> {
          outcomes.add(read.get().join());
          return !(outcomes.getLast() instanceof Outcome.Refused);
        });
    return outcomes.getLast().getOrThrow();
  }

  private void repeatKeys(long beforeUs) {
    long oldestUs = Interval.getNowUs() - MAX_KEY_AGE_US;
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    for (Request request : List.copyOf(recorder.requests).reversed()) {
      String key = request.idempotencyKey();
      if (key == null
          || !request.hasStatus(Answer.Status.COMMITTED)
          || tasks.size() == REPEATED_KEY_COUNT) {
        continue;
      }
      Interval interval = request.computeInterval();
      if (interval.startUs() > oldestUs && interval.endUs() < beforeUs) {
        TenureClient view = client.withIdempotencyKey(key);
        tasks.add(
            Threads.startTask(() ->
                request.answers().add(JavaCaller.sendCommand(view, request.command()).answer())));
      }
    }
    tasks.forEach(CompletableFuture::join);
  }
}
