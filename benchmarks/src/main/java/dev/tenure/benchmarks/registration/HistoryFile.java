package dev.tenure.benchmarks.registration;

import static java.util.Objects.requireNonNull;

import dev.tenure.load.OutcomeKind;
import dev.tenure.load.RunRecord;
import dev.tenure.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A history file in memory, without arguments and results. The benchmark computes its figures from
 * the file that is checked, so they mean the same for every version of the load generator.
 */
final class HistoryFile implements RunRecord, Workload {
  private record Row(
      String operation,
      long scheduledUs,
      long sentUs,
      long completedUs,
      OutcomeKind reportedKind,
      OutcomeKind resolvedKind,
      @Nullable String reason) {}

  private final List<Row> rows;

  HistoryFile(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      rows = lines.parallel().map(line -> parseRow(JsonMapper.shared().readTree(line))).toList();
    }
  }

  @Override
  public Workload getWorkload() {
    return this;
  }

  @Override
  public int getRequestCount() {
    return rows.size();
  }

  @Override
  public long getScheduledUs(int index) {
    return rows.get(index).scheduledUs();
  }

  @Override
  public String getOperationName(int index) {
    return rows.get(index).operation();
  }

  @Override
  public long getSentUs(int index) {
    return rows.get(index).sentUs();
  }

  @Override
  public long getCompletedUs(int index) {
    return rows.get(index).completedUs();
  }

  @Override
  public OutcomeKind getReportedKind(int index) {
    return rows.get(index).reportedKind();
  }

  @Override
  public OutcomeKind getResolvedKind(int index) {
    return rows.get(index).resolvedKind();
  }

  @Override
  public String getReason(int index) {
    return requireNonNull(rows.get(index).reason());
  }

  @Override
  public int getShardCount(int index) {
    return 0;
  }

  private static Row parseRow(JsonNode line) {
    OutcomeKind reportedKind = parseKind(line.required("outcome"));
    return new Row(
        line.required("operation").asString().intern(),
        line.required("scheduled_us").asLong(),
        line.required("sent_us").asLong(),
        line.required("completed_us").asLong(),
        reportedKind,
        line.has("resolved") ? parseKind(line.required("resolved")) : reportedKind,
        line.has("reason") ? line.required("reason").asString().intern() : null);
  }

  private static OutcomeKind parseKind(JsonNode name) {
    return OutcomeKind.valueOf(name.asString().toUpperCase(Locale.ROOT));
  }
}
