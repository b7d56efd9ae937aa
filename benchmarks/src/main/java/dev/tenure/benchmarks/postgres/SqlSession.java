package dev.tenure.benchmarks.postgres;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A connection in auto-commit mode. One thread uses it at a time. */
public final class SqlSession implements AutoCloseable {
  /** The SQLSTATE of a plain {@code RAISE}. */
  static final String RAISE_EXCEPTION = "P0001";

  private final Connection connection;

  SqlSession(Connection connection) {
    this.connection = connection;
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Executes the resource {@code name} in the package of {@code owner}. */
  public void executeScript(Class<?> owner, String name) throws IOException, SQLException {
    execute(readResource(owner, name));
  }

  public <T> List<T> queryRows(String sql, RowReader<T> reader) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      List<T> values = new ArrayList<>();
      while (rows.next()) {
        values.add(reader.readRow(rows));
      }
      return values;
    }
  }

  public void importCsv(String table, Path file) throws IOException, SQLException {
    try (InputStream input = Files.newInputStream(file)) {
      getCopyManager().copyIn("COPY " + table + " FROM STDIN (FORMAT csv, HEADER match)", input);
    }
  }

  public void exportCsv(String view, Path file) throws IOException, SQLException {
    try (OutputStream output = Files.newOutputStream(file)) {
      getCopyManager().copyOut("COPY (TABLE " + view + ") TO STDOUT (FORMAT csv, HEADER)", output);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  /**
   * Takes one round trip, since the driver caches server-side prepared statements by their text.
   */
  @Nullable Object executeCall(SqlCall call) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(call.sql())) {
      for (int index = 0; index < call.arguments().size(); index++) {
        statement.setObject(index + 1, call.arguments().get(index));
      }
      try (ResultSet rows = statement.executeQuery()) {
        if (!rows.next()) {
          throw new SQLException("NOT_FOUND", RAISE_EXCEPTION);
        }
        return call.resultReader().readRow(rows);
      }
    }
  }

  /** Commits an empty log record, which makes every earlier commit as durable as this session's. */
  void flushLog() throws SQLException {
    executeCall(
        new SqlCall(
            "SELECT pg_logical_emit_message(true, '', '')", List.of(), row -> row.getString(1)));
  }

  static String readResource(Class<?> owner, String name) throws IOException {
    try (InputStream input = requireNonNull(owner.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private CopyManager getCopyManager() throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }
}
