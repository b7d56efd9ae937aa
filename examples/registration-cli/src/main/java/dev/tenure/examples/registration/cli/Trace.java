package dev.tenure.examples.registration.cli;

import dev.tenure.ContextNotFoundException;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.examples.registration.Reason;
import dev.tenure.examples.registration.RegistrationException;
import dev.tenure.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * A trace file in memory. Rows are stored in order in primitive arrays, so that a run reads memory
 * sequentially and millions of rows cost the garbage collector nothing.
 */
public final class Trace implements Workload {
  static final List<String> COLUMNS = List.of("time_us", "operation", "arg1", "arg2", "arg3");

  private static final List<String> ARGUMENT_COLUMNS = COLUMNS.subList(2, COLUMNS.size());
  private static final Operation[] OPERATIONS = Operation.values();

  /** Every argument, concatenated. {@link #argumentOffsets} delimits them. */
  private final StringBuilder arguments = new StringBuilder();

  private long[] scheduledUs = new long[0];
  private byte[] operations = new byte[0];
  private int[] argumentOffsets = new int[1];
  private int rowCount;

  private Trace() {}

  /** Reads all of {@code file}, or throws {@link InputException} with its malformed rows. */
  public static Trace readTrace(Path file) {
    Trace trace = new Trace();
    CsvTable.readRows(file, COLUMNS, trace::addRow);
    return trace;
  }

  @Override
  public int getRequestCount() {
    return rowCount;
  }

  @Override
  public long getScheduledUs(int index) {
    return scheduledUs[index];
  }

  @Override
  public String getOperationName(int index) {
    return getOperation(index).toString();
  }

  @Override
  public String describeRejection(Throwable exception) {
    // A pattern switch would link its call site on the client's network thread, during the run.
    if (exception instanceof RegistrationException rejection) {
      return rejection.getReason().name();
    }
    return exception instanceof ContextNotFoundException
        ? Reason.NOT_FOUND.name()
        : exception.toString();
  }

  Operation getOperation(int index) {
    return OPERATIONS[operations[index]];
  }

  public int getArgumentCount(int index) {
    return getOperation(index).getArgumentCount();
  }

  public String getArgument(int index, int position) {
    int slot = index * Operation.MAX_ARGUMENT_COUNT + position;
    return arguments.substring(argumentOffsets[slot], argumentOffsets[slot + 1]);
  }

  /**
   * Writes the rows whose time, after the monotonic {@code convertTime}, is before {@code endUs}.
   */
  public void writeRescheduled(Path file, LongUnaryOperator convertTime, long endUs)
      throws IOException {
    CsvTable.writeRows(
        file,
        COLUMNS,
        IntStream.range(0, rowCount)
            .takeWhile(index -> convertTime.applyAsLong(scheduledUs[index]) < endUs)
            .mapToObj(index ->
                List.of(
                    convertTime.applyAsLong(scheduledUs[index]),
                    getOperation(index),
                    getArgument(index, 0),
                    getArgument(index, 1),
                    getArgument(index, 2))));
  }

  public CompletableFuture<? extends Outcome<?>> submitRequest(TenureClient client, int index) {
    return getOperation(index)
        .submitEvent(client, getArgument(index, 0), getArgument(index, 1), getArgument(index, 2));
  }

  private void addRow(CsvRow row) {
    long timeUs = row.getInteger("time_us");
    if (rowCount > 0 && timeUs < scheduledUs[rowCount - 1]) {
      throw new InputException(
          "time_us " + timeUs + " is before the previous row's " + scheduledUs[rowCount - 1]);
    }
    Operation operation = Operation.parse(row.getText("operation"));
    ensureCapacity();
    for (int position = 0; position < Operation.MAX_ARGUMENT_COUNT; position++) {
      arguments.append(readArgument(row, operation, position));
      argumentOffsets[rowCount * Operation.MAX_ARGUMENT_COUNT + position + 1] = arguments.length();
    }
    scheduledUs[rowCount] = timeUs;
    operations[rowCount] = (byte) operation.ordinal();
    rowCount++;
  }

  private static String readArgument(CsvRow row, Operation operation, int position) {
    String column = ARGUMENT_COLUMNS.get(position);
    if (position < operation.getArgumentCount()) {
      return operation.isCountArgument(position)
          ? Integer.toString(row.getCount(column))
          : row.getId(column);
    }
    if (!row.getText(column).isEmpty()) {
      throw new InputException(
          column + " must be empty for " + operation + ", got '" + row.getText(column) + "'");
    }
    return "";
  }

  private void ensureCapacity() {
    if (rowCount == scheduledUs.length) {
      int capacity = Math.max(1024, rowCount * 2);
      scheduledUs = Arrays.copyOf(scheduledUs, capacity);
      operations = Arrays.copyOf(operations, capacity);
      argumentOffsets = Arrays.copyOf(argumentOffsets, capacity * Operation.MAX_ARGUMENT_COUNT + 1);
    }
  }
}
