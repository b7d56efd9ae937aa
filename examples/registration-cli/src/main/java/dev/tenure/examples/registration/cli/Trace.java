package dev.tenure.examples.registration.cli;

import dev.tenure.ContextNotFoundException;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.examples.registration.Reason;
import dev.tenure.examples.registration.RegistrationException;
import dev.tenure.load.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A trace file in memory. Rows are stored in primitive arrays, 21 bytes each, so that millions of
 * them cost the garbage collector nothing during a run.
 */
public final class Trace implements Workload {
  static final List<String> COLUMNS = List.of("time_us", "operation", "arg1", "arg2", "arg3");

  private static final List<String> ARGUMENT_COLUMNS = COLUMNS.subList(2, COLUMNS.size());
  private static final Operation[] OPERATIONS = Operation.values();

  private final List<String> distinctArguments = new ArrayList<>();
  private long[] scheduledUs = new long[0];
  private byte[] operations = new byte[0];
  private int[] argumentIndexes = new int[0];
  private int rowCount;

  private Trace() {}

  /** Reads all of {@code file}, or throws {@link InputException} with its malformed rows. */
  public static Trace readTrace(Path file) {
    Trace trace = new Trace();
    Map<String, Integer> indexesByArgument = new HashMap<>();
    CsvTable.readRows(file, COLUMNS, row -> trace.addRow(row, indexesByArgument));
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
    return switch (exception) {
      case RegistrationException rejection -> rejection.getReason().name();
      case ContextNotFoundException _ -> Reason.NOT_FOUND.name();
      default -> exception.toString();
    };
  }

  Operation getOperation(int index) {
    return OPERATIONS[operations[index]];
  }

  public String getArgument(int index, int position) {
    return distinctArguments.get(argumentIndexes[index * Operation.MAX_ARGUMENT_COUNT + position]);
  }

  CompletableFuture<? extends Outcome<?>> submitRequest(TenureClient client, int index) {
    return getOperation(index)
        .submitEvent(client, getArgument(index, 0), getArgument(index, 1), getArgument(index, 2));
  }

  private void addRow(CsvRow row, Map<String, Integer> indexesByArgument) {
    long timeUs = row.getInteger("time_us");
    if (rowCount > 0 && timeUs < scheduledUs[rowCount - 1]) {
      throw new InputException(
          "time_us " + timeUs + " is before the previous row's " + scheduledUs[rowCount - 1]);
    }
    Operation operation = Operation.parse(row.getText("operation"));
    ensureCapacity();
    for (int position = 0; position < Operation.MAX_ARGUMENT_COUNT; position++) {
      argumentIndexes[rowCount * Operation.MAX_ARGUMENT_COUNT + position] =
          indexesByArgument.computeIfAbsent(
              readArgument(row, operation, position), this::addDistinctArgument);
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
          : row.getRequiredText(column);
    }
    if (!row.getText(column).isEmpty()) {
      throw new InputException(
          column + " must be empty for " + operation + ", got '" + row.getText(column) + "'");
    }
    return "";
  }

  private int addDistinctArgument(String argument) {
    distinctArguments.add(argument);
    return distinctArguments.size() - 1;
  }

  private void ensureCapacity() {
    if (rowCount == scheduledUs.length) {
      int capacity = Math.max(1024, rowCount * 2);
      scheduledUs = Arrays.copyOf(scheduledUs, capacity);
      operations = Arrays.copyOf(operations, capacity);
      argumentIndexes = Arrays.copyOf(argumentIndexes, capacity * Operation.MAX_ARGUMENT_COUNT);
    }
  }
}
