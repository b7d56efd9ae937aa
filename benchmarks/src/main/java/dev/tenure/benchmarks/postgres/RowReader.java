package dev.tenure.benchmarks.postgres;

import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Converts the current row of a result set. */
@FunctionalInterface
public interface RowReader<T extends @Nullable Object> {
  T readRow(ResultSet row) throws SQLException;
}
