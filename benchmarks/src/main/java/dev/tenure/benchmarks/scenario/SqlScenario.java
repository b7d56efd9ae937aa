package dev.tenure.benchmarks.scenario;

import dev.tenure.benchmarks.postgres.SqlCall;
import dev.tenure.benchmarks.postgres.SqlSession;
import java.io.IOException;
import java.sql.SQLException;

/** A scenario that also runs on PostgreSQL, with the same requests and the same check. */
public interface SqlScenario extends Scenario {
  void loadTables(SqlSession session) throws IOException, SQLException;

  SqlCall createCall(int index);

  /** Throws {@link ViolationException} unless the answers and the tables match {@code history}. */
  void checkTables(SqlSession session, History history) throws SQLException;
}
