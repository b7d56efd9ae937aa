package dev.tenure.benchmarks.registration;

import dev.tenure.benchmarks.harness.Measurement;
import dev.tenure.benchmarks.harness.PeerRun;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.postgres.PostgresCluster;
import dev.tenure.benchmarks.postgres.RowReader;
import dev.tenure.benchmarks.postgres.SqlCall;
import dev.tenure.benchmarks.postgres.SqlSession;
import dev.tenure.examples.registration.Department;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import dev.tenure.examples.registration.cli.HistoryWriter;
import dev.tenure.examples.registration.cli.Trace;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The registration rules on PostgreSQL. They are implemented in {@code schema.sql}. */
final class PostgresRegistration implements RegistrationSystem {
  private static final List<String> TABLES =
      List.of("departments", "courses", "sections", "students");
  private static final RowReader<Integer> VERSION_READER = row -> row.getInt(1);

  private final PostgresCluster cluster;

  PostgresRegistration(SystemOptions system) throws IOException {
    cluster = PostgresCluster.start(system);
  }

  @Override
  public void importCatalog(Path catalogDirectory) throws IOException, SQLException {
    try (SqlSession session = cluster.openSession()) {
      session.executeScript(PostgresRegistration.class, "schema.sql");
      for (String table : TABLES) {
        session.importCsv(table + "_csv", catalogDirectory.resolve(table + ".csv"));
      }
      Path enrollments = catalogDirectory.resolve("enrollments.csv");
      if (Files.exists(enrollments)) {
        session.importCsv("enrollments_csv", enrollments);
      }
      session.executeScript(PostgresRegistration.class, "import.sql");
    }
  }

  @Override
  public Measurement replayTrace(Phase phase, Path historyFile)
      throws IOException, InterruptedException, SQLException {
    Trace trace = Trace.readTrace(phase.traceFile());
    PeerRun run = cluster.runWorkload(trace, index -> createCall(trace, index));
    try (OutputStream history = Files.newOutputStream(historyFile)) {
      HistoryWriter.writeHistory(history, trace, run.recording());
    }
    return run.toMeasurement(phase.name(), cluster.describeServers());
  }

  @Override
  public void exportState(Path exportDirectory) throws IOException, SQLException {
    Files.createDirectories(exportDirectory);
    try (SqlSession session = cluster.openSession()) {
      for (String table : TABLES) {
        session.exportCsv(table + "_export", exportDirectory.resolve(table + ".csv"));
      }
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }

  @SuppressWarnings("NullAway") // It ignores nullable type arguments.
  private static SqlCall createCall(Trace trace, int index) {
    String first = trace.getArgument(index, 0);
    String second = trace.getArgument(index, 1);
    String operation = trace.getOperationName(index);
    return switch (operation) {
      case "enroll" ->
          new SqlCall(
              "SELECT change_enrollment(?, NULL, ?)", List.of(first, second), VERSION_READER);
      case "drop" ->
          new SqlCall(
              "SELECT change_enrollment(?, ?, NULL)", List.of(first, second), VERSION_READER);
      case "swap" ->
          new SqlCall(
              "SELECT change_enrollment(?, ?, ?)",
              List.of(first, second, trace.getArgument(index, 2)),
              VERSION_READER);
      case "join_department" ->
          new SqlCall(
              "SELECT change_membership(?, ?, true)", List.of(first, second), VERSION_READER);
      case "leave_department" ->
          new SqlCall(
              "SELECT change_membership(?, ?, false)", List.of(first, second), VERSION_READER);
      case "set_capacity" ->
          new SqlCall(
              "SELECT set_capacity(?, ?)",
              List.of(first, Integer.parseInt(second)),
              (RowReader<@Nullable Object>) _ -> null);
      case "get_schedule" ->
          new SqlCall(
              "SELECT version, section_ids, department_ids FROM schedules WHERE id = ?",
              List.of(first),
              row -> new Student.Schedule(row.getInt(1), readIds(row, 2), readIds(row, 3)));
      case "get_seats" ->
          new SqlCall(
              "SELECT enrolled, capacity FROM sections WHERE id = ?",
              List.of(first),
              row -> new Section.Seats(row.getInt(1), row.getInt(2)));
      case "get_roster" ->
          new SqlCall(
              "SELECT student_ids FROM section_rosters WHERE id = ?",
              List.of(first),
              row -> readIds(row, 1));
      case "audit_department" ->
          new SqlCall(
              "SELECT quota_used, course_total, section_total FROM audits WHERE id = ?",
              List.of(first),
              row -> new Department.Audit(row.getInt(1), row.getInt(2), row.getInt(3)));
      default ->
          throw new IllegalStateException("operation " + operation + " has no SQL statement");
    };
  }

  private static List<String> readIds(ResultSet row, int column) throws SQLException {
    return List.of((String[]) row.getArray(column).getArray());
  }
}
