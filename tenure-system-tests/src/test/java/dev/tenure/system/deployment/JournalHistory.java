package dev.tenure.system.deployment;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.system.deployment.first.Journal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Sends events through a client of the first version, and checks them against one atomic change of
 * version.
 */
final class JournalHistory {
  static final int SHEET_COUNT = 8;

  /** {@code minVersion} is the highest version that was acknowledged before the event was sent. */
  private record SentEvent(int minVersion, CompletableFuture<Outcome<Integer>> outcome) {}

  private final List<SentEvent> events = new ArrayList<>();
  private final RandomGenerator random;
  private final Ref<Journal> journal;
  private int acknowledgedVersion = 1;

  JournalHistory(TenureClient client, RandomGenerator random) {
    this.random = random;
    this.journal = client.create(Journal::new, "journal", SHEET_COUNT);
  }

  /** Records that a deployment of {@code version} was acknowledged. */
  void recordVersion(int version) {
    acknowledgedVersion = Math.max(acknowledgedVersion, version);
  }

  CompletableFuture<Outcome<Integer>> sendEvent(TenureClient client) {
    int first = random.nextInt(SHEET_COUNT);
    return sendEvent(client, first, (first + random.nextInt(1, SHEET_COUNT)) % SHEET_COUNT);
  }

  /** Sends an event from the sheet {@code first}, which is not 0, that also writes sheet 0. */
  CompletableFuture<Outcome<Integer>> sendContendedEvent(TenureClient client, int first) {
    return sendEvent(client, first, 0);
  }

  private CompletableFuture<Outcome<Integer>> sendEvent(
      TenureClient client, int first, int second) {
    for (SentEvent event : events) {
      if (event.outcome.getNow(null) instanceof Outcome.Committed<Integer> committed) {
        recordVersion(committed.result());
      }
    }
    events.add(
        new SentEvent(
            acknowledgedVersion,
            client.submit(
                journal, Journal::appendLines, getSheet(first), getSheet(second), events.size())));
    return events.getLast().outcome;
  }

  /** Checks the outcomes against the stored lines. {@code await} waits for an outcome. */
  void checkHistory(
      TenureClient client, Function<CompletableFuture<Outcome<Integer>>, Outcome<Integer>> await) {
    List<Journal.Line> expectedLines = new ArrayList<>();
    for (int number = 0; number < events.size(); number++) {
      Outcome<Integer> outcome = await.apply(events.get(number).outcome);
      if (outcome instanceof Outcome.Unknown<Integer> unknown) {
        outcome = await.apply(client.lookUpOutcome(unknown));
      }
      if (!(outcome instanceof Outcome.Refused)) {
        assertThat(outcome.getOrThrow())
            .as("version of event %d", number)
            .isGreaterThanOrEqualTo(events.get(number).minVersion);
        expectedLines.addAll(
            Collections.nCopies(2, new Journal.Line(number, outcome.getOrThrow())));
      }
    }
    List<Journal.Line> storedLines = new ArrayList<>();
    for (int index = 0; index < SHEET_COUNT; index++) {
      List<Journal.Line> lines = client.call(journal, Journal::getLines, index);
      assertThat(lines).map(Journal.Line::version).as("versions on sheet %d", index).isSorted();
      assertThat(client.call(journal, Journal::getLineCount, index)).isEqualTo(lines.size());
      storedLines.addAll(lines);
    }
    assertThat(storedLines).containsExactlyInAnyOrderElementsOf(expectedLines);
  }

  private Journal.Sheet getSheet(int index) {
    return asContext(Ref.of(Journal.Sheet.class, journal.getId() + "/" + index));
  }
}
