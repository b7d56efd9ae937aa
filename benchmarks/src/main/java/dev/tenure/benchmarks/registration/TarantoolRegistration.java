package dev.tenure.benchmarks.registration;

import static java.util.Objects.requireNonNull;

import dev.tenure.benchmarks.harness.Measurement;
import dev.tenure.benchmarks.harness.PeerRun;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.tarantool.ConnectionPool;
import dev.tenure.benchmarks.tarantool.TarantoolCluster;
import dev.tenure.client.Outcome;
import dev.tenure.examples.registration.Department;
import dev.tenure.examples.registration.Meeting;
import dev.tenure.examples.registration.Reason;
import dev.tenure.examples.registration.RegistrationException;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import dev.tenure.examples.registration.cli.Catalog;
import dev.tenure.examples.registration.cli.CatalogReader;
import dev.tenure.examples.registration.cli.CsvTable;
import dev.tenure.examples.registration.cli.HistoryWriter;
import dev.tenure.examples.registration.cli.Trace;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.msgpack.value.ArrayValue;
import org.msgpack.value.Value;

/** The registration rules on Tarantool. They are implemented in {@code registration.lua}. */
final class TarantoolRegistration implements RegistrationSystem {
  private static final Comparator<String> CODE_POINT_ORDER =
      Comparator.comparing(text -> text.codePoints().toArray(), Arrays::compare);

  private final TarantoolCluster cluster;
  private @Nullable Catalog importedCatalog;

  TarantoolRegistration(SystemOptions system) throws IOException, InterruptedException {
    cluster = TarantoolCluster.start(system);
  }

  @Override
  public void importCatalog(Path catalogDirectory) throws IOException {
    Catalog catalog = CatalogReader.readCatalog(catalogDirectory);
    importedCatalog = catalog;
    Map<String, String> schedules = new HashMap<>();
    catalog
        .enrollments()
        .forEach(
            row -> schedules.merge(row.studentId(), row.sectionId(), (ids, id) -> ids + " " + id));
    executeForRows(catalog.departments(), (id, row) -> toWords("add_department", id, row.quota()));
    executeForRows(
        catalog.courses(),
        (id, row) ->
            toWords(
                "add_course",
                id,
                row.departmentId(),
                row.definition().credits(),
                row.definition().capacity()));
    executeForRows(
        catalog.sections(),
        (id, row) -> {
          Meeting meeting = row.listing().meeting();
          int dayMask =
              meeting
                  .days()
                  .chars()
                  .map(day -> 1 << Meeting.DAY_LETTERS.indexOf(day))
                  .reduce(0, (mask, bit) -> mask | bit);
          return toWords(
              "add_section",
              id,
              row.listing().courseId(),
              row.capacity(),
              dayMask,
              meeting.startMinute(),
              meeting.endMinute());
        });
    executeForRows(
        catalog.students(),
        (id, row) ->
            toWords(
                "add_student",
                id,
                row.maxCredits(),
                String.join(" ", row.departmentIds()),
                schedules.getOrDefault(id, "")));
  }

  @Override
  public Measurement replayTrace(Phase phase, Path historyFile)
      throws IOException, InterruptedException {
    Trace trace = Trace.readTrace(phase.traceFile());
    PeerRun run = cluster.runWorkload(trace, pool -> index -> submitRequest(pool, trace, index));
    try (OutputStream history = Files.newOutputStream(historyFile)) {
      HistoryWriter.writeHistory(history, trace, run.recording());
    }
    return run.toMeasurement(phase.name(), Map.of("version", TarantoolCluster.readVersion()));
  }

  @Override
  public void exportState(Path exportDirectory) throws IOException {
    Catalog catalog = requireNonNull(importedCatalog);
    Files.createDirectories(exportDirectory);
    writeTable(
        exportDirectory.resolve("students.csv"),
        "student_id,version,department_ids,section_ids",
        readAll("get_schedule", catalog.students().keySet()),
        (id, schedule) ->
            List.of(id, getInt(schedule, 0), joinIds(schedule.get(2)), joinIds(schedule.get(1))));
    Map<String, ArrayValue> rosters = readAll("get_roster", catalog.sections().keySet());
    writeTable(
        exportDirectory.resolve("sections.csv"),
        "section_id,capacity,enrolled,student_ids",
        readAll("get_seats", catalog.sections().keySet()),
        (id, seats) ->
            List.of(
                id, getInt(seats, 1), getInt(seats, 0), joinIds(requireNonNull(rosters.get(id)))));
    writeTable(
        exportDirectory.resolve("courses.csv"),
        "course_id,enrolled",
        readAll("get_course", catalog.courses().keySet()),
        (id, course) -> List.of(id, getInt(course, 0)));
    writeTable(
        exportDirectory.resolve("departments.csv"),
        "department_id,quota_used",
        readAll("audit_department", catalog.departments().keySet()),
        (id, audit) -> List.of(id, getInt(audit, 0)));
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }

  private static CompletableFuture<Outcome<?>> submitRequest(
      ConnectionPool pool, Trace trace, int index) {
    String operation = trace.getOperationName(index);
    List<String> words = new ArrayList<>();
    words.add(operation);
    for (int position = 0; position < trace.getArgumentCount(index); position++) {
      words.add(trace.getArgument(index, position));
    }
    return pool.submitRequest(words)
        .thenApply(reply ->
            reply.isPresent()
                ? toOutcome(operation, reply.get())
                : new Outcome.Refused<>("overloaded"));
  }

  /** A reply is the reason of a rejection, the version after a write, or the fields of a read. */
  @SuppressWarnings("NullAway") // It ignores nullable type arguments.
  private static Outcome<?> toOutcome(String operation, Value reply) {
    if (reply.isStringValue()) {
      return new Outcome.Rejected<>(
          new RegistrationException(Reason.valueOf(reply.asStringValue().asString())), 0);
    }
    if (reply.isIntegerValue()) {
      return new Outcome.Committed<@Nullable Object>(
          operation.equals("set_capacity") ? null : reply.asIntegerValue().asInt(), 0);
    }
    ArrayValue fields = reply.asArrayValue();
    Object result =
        switch (operation) {
          case "get_schedule" ->
              new Student.Schedule(
                  getInt(fields, 0), sortIds(fields.get(1)), sortIds(fields.get(2)));
          case "get_seats" -> new Section.Seats(getInt(fields, 0), getInt(fields, 1));
          case "get_roster" -> sortIds(fields);
          case "audit_department" ->
              new Department.Audit(getInt(fields, 0), getInt(fields, 1), getInt(fields, 2));
          default -> throw new IllegalStateException(operation + " returned the list " + fields);
        };
    return new Outcome.Committed<>(result, 0);
  }

  private <T> void executeForRows(
      Map<String, T> rowsById, BiFunction<String, T, List<String>> createRequest)
      throws IOException {
    cluster.executeRequests(
        rowsById.entrySet().stream()
            .map(row -> createRequest.apply(row.getKey(), row.getValue()))
            .toList());
  }

  private Map<String, ArrayValue> readAll(String operation, Collection<String> ids)
      throws IOException {
    List<Value> replies =
        cluster.executeRequests(ids.stream().map(id -> List.of(operation, id)).toList());
    Map<String, ArrayValue> repliesById = new HashMap<>();
    ids.forEach(id -> repliesById.put(id, replies.get(repliesById.size()).asArrayValue()));
    return repliesById;
  }

  private static void writeTable(
      Path file,
      String header,
      Map<String, ArrayValue> repliesById,
      BiFunction<String, ArrayValue, List<?>> createRow)
      throws IOException {
    CsvTable.writeRows(
        file,
        List.of(header.split(",", -1)),
        repliesById.entrySet().stream()
            .map(entry -> createRow.apply(entry.getKey(), entry.getValue())));
  }

  private static List<String> toWords(Object... values) {
    return Stream.of(values).map(String::valueOf).toList();
  }

  private static int getInt(ArrayValue fields, int index) {
    return fields.get(index).asIntegerValue().asInt();
  }

  private static List<String> sortIds(Value ids) {
    return ids.asArrayValue().list().stream()
        .map(id -> id.asStringValue().asString())
        .sorted(CODE_POINT_ORDER)
        .toList();
  }

  private static String joinIds(Value ids) {
    return String.join(" ", sortIds(ids));
  }
}
