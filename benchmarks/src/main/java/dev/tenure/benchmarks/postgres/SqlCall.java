package dev.tenure.benchmarks.postgres;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One statement that is one transaction and returns one row. No row means {@code NOT_FOUND}. */
public record SqlCall(
    String sql, List<?> arguments, RowReader<? extends @Nullable Object> resultReader) {}
