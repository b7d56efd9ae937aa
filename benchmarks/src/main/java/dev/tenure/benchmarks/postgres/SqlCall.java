package dev.tenure.benchmarks.postgres;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One statement that is one transaction and returns one row. No row means {@code NOT_FOUND}. */
public record SqlCall(
    String sql, List<?> arguments, RowReader<? extends @Nullable Object> resultReader) {
  /** Returns a call with the same arguments that touches no table and no stored function. */
  SqlCall toDryRunCall() {
    return new SqlCall(
        "SELECT length(concat(''" + ", ?".repeat(arguments.size()) + "))",
        arguments,
        (RowReader<Integer>) row -> row.getInt(1));
  }
}
