package dev.tenure.check.application;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The target of commands. Every table owns every cell, so ownership is a graph and not a tree. */
@Context
public class Table {
  public static final int COUNT = 4;
  public static final String TOPIC = "writes";

  private static final int FIND_BY_ID_PERIOD = 3;

  /** Tokens that differ by a multiple of this select the same table, and find cells alike. */
  static final int TOKEN_PERIOD = COUNT * FIND_BY_ID_PERIOD;

  @SuppressWarnings("UnusedVariable") // The runtime reads it.
  @Id
  private final String id;

  private final Map<Integer, Cell> cells = new HashMap<>();

  public Table(String id, List<Cell> cells) {
    this.id = id;
    for (int index = 0; index < cells.size(); index++) {
      this.cells.put(index, cells.get(index));
    }
  }

  public static Ref<Table> getRef(long token) {
    return Ref.of(Table.class, "t" + token % COUNT);
  }

  public Result execute(Command command) {
    long token = command.token();
    List<Long> tokens = new ArrayList<>();
    for (Step step : command.steps()) {
      Cell cell = getCell(step.register().cell(), token);
      tokens.add(cell.readToken(step.register().storage()));
      if (step.isWrite()) {
        cell.writeToken(step, token);
        if (command.hasMessages()) {
          Tenure.publish(TOPIC, step.register().toString(), token);
        }
      }
    }
    boolean isAborted = false;
    boolean wasTimerCancelled = false;
    switch (command.action()) {
      case NONE, READ_CELL -> {}
      case ABORT -> isAborted = true;
      case INCREMENT ->
          isAborted = !getCell(command.cell(), token).tryIncrement(command.argument());
      case SCHEDULE ->
          getCell(command.cell(), token)
              .scheduleDelivery(token, Duration.ofMillis(command.argument()));
      case SEND_FAILING -> Tenure.sendEvent(Cell.getRef(command.cell()), Cell::failDelivery, token);
      case CANCEL ->
          wasTimerCancelled = getCell(command.cell(), token).cancelDelivery(command.argument());
      case READ_ABSENT_KEYS -> getCell(command.cell(), token).readAbsentKeys(command.argument());
    }
    Result result = new Result(Version.getNumber(), tokens, wasTimerCancelled);
    if (isAborted) {
      throw new AbortException(result);
    }
    return result;
  }

  /** A third of the events find their cells by id, for which the runtime must prove ownership. */
  private Cell getCell(int index, long token) {
    Cell cell =
        token % FIND_BY_ID_PERIOD == 0
            ? Tenure.findContext(Cell.getRef(index)).orElse(null)
            : cells.get(index);
    if (cell == null) {
      throw new IllegalStateException("cell " + index + " does not exist");
    }
    return cell;
  }
}
