package dev.tenure.check;

import dev.tenure.check.application.Cell;
import dev.tenure.check.application.Command;
import dev.tenure.check.application.Command.Action;
import dev.tenure.check.application.Register;
import dev.tenure.check.application.Register.Storage;
import dev.tenure.check.application.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws commands. A few cells are far busier than the rest. */
final class CommandGenerator {
  static final Duration MAX_TIMER_DELAY = Duration.ofSeconds(2);

  /** So few cells own each other that many new edges would close a cycle. */
  private static final int EDGE_CELL_COUNT = 4;

  private static final int FIRST_EDGE_CELL = 8;
  private static final int INCREMENT_PERCENT = 15;
  private static final int RECENT_TIMER_COUNT = 8;

  /** More steps than a run on the event loop has, and more units than a read without a gate. */
  private static final int ABSENT_KEY_COUNT = 2_100;

  private static final List<Storage> DATA_STORAGES =
      List.of(Storage.FIELD, Storage.MAP_ENTRY, Storage.KEY_RANGE, Storage.CONTEXT);

  private final SplittableRandom random;
  private final long requestCount;
  private final List<Command> timerCommands = new ArrayList<>();

  CommandGenerator(SplittableRandom random, long requestCount) {
    this.random = random;
    this.requestCount = requestCount;
  }

  /** Returns the command for {@code token}, which runs from 1 to the request count. */
  Command generateCommand(long token) {
    int percentile = random.nextInt(100);
    if (percentile < INCREMENT_PERCENT) {
      // The counters take turns, and each reaches its limit a third into its turn.
      int cell = (int) ((token - 1) * Cell.COUNT / requestCount);
      long limit = 1 + requestCount * INCREMENT_PERCENT / 100 / Cell.COUNT / 3;
      return new Command(token, drawSteps(true), Action.INCREMENT, cell, limit);
    } else if (percentile < 25) {
      long delayMs = random.nextBoolean() ? 0 : random.nextLong(MAX_TIMER_DELAY.toMillis());
      timerCommands.add(new Command(token, drawSteps(true), Action.SCHEDULE, drawCell(), delayMs));
      return timerCommands.getLast();
    } else if (percentile < 30 && !timerCommands.isEmpty()) {
      int age = random.nextInt(Math.min(RECENT_TIMER_COUNT, timerCommands.size()));
      Command timer = timerCommands.reversed().get(age);
      return new Command(token, drawSteps(true), Action.CANCEL, timer.cell(), timer.token());
    } else if (percentile < 31) {
      return new Command(token, drawSteps(true), Action.SEND_FAILING, drawCell(), 0);
    } else if (percentile < 36) {
      return new Command(token, drawSteps(true), Action.ABORT, 0, 0);
    } else if (percentile >= 90) {
      return drawLargeRead(token);
    } else if (percentile >= 82) {
      return drawCellRead(token);
    }
    List<Step> steps =
        percentile < 40
            ? List.of(drawEdgeWrite())
            : percentile < 44 ? createEdgeReads() : drawSteps(percentile < 75);
    return new Command(token, steps, Action.NONE, 0, 0);
  }

  /**
   * Reads every data register of one busy cell, which may share the table's shard, of the six
   * busiest, or of all. The registers show whether the read saw one instant.
   */
  private Command drawLargeRead(long token) {
    int cellCount = List.of(1, 1, 6, Cell.COUNT).get(random.nextInt(4));
    int firstCell = cellCount == 1 ? random.nextInt(6) : 0;
    List<Step> steps = new ArrayList<>();
    for (int cell = firstCell; cell < firstCell + cellCount; cell++) {
      for (Storage storage : DATA_STORAGES) {
        steps.add(Step.of(new Register(cell, storage), false));
      }
    }
    return new Command(token, steps, Action.READ_ABSENT_KEYS, firstCell, ABSENT_KEY_COUNT);
  }

  /** Reads the registers that a cell stores itself, which are on one shard. */
  private Command drawCellRead(long token) {
    int cell = drawCell();
    List<Step> steps =
        Stream.of(Storage.FIELD, Storage.MAP_ENTRY, Storage.KEY_RANGE)
            .map(storage -> Step.of(new Register(cell, storage), false))
            .toList();
    return new Command(token, steps, Action.READ_CELL, cell, 0);
  }

  private List<Step> drawSteps(boolean hasWrite) {
    Set<Register> registers = new LinkedHashSet<>();
    for (int count = 1 + random.nextInt(4); registers.size() < count; ) {
      registers.add(
          new Register(drawCell(), DATA_STORAGES.get(random.nextInt(DATA_STORAGES.size()))));
    }
    List<Step> steps = new ArrayList<>();
    for (Register register : registers) {
      steps.add(Step.of(register, hasWrite && (steps.isEmpty() || random.nextBoolean())));
    }
    return steps;
  }

  /** The write reads no other edge, so only the runtime can keep it from closing a cycle. */
  private Step drawEdgeWrite() {
    int source = FIRST_EDGE_CELL + random.nextInt(EDGE_CELL_COUNT);
    int target =
        random.nextInt(5) == 0 ? Step.NO_CELL : FIRST_EDGE_CELL + random.nextInt(EDGE_CELL_COUNT);
    return new Step(new Register(source, Storage.EDGE), true, target);
  }

  private static List<Step> createEdgeReads() {
    return IntStream.range(FIRST_EDGE_CELL, FIRST_EDGE_CELL + EDGE_CELL_COUNT)
        .mapToObj(cell -> Step.of(new Register(cell, Storage.EDGE), false))
        .toList();
  }

  private int drawCell() {
    return (int) (Cell.COUNT * Math.pow(random.nextDouble(), 2));
  }
}
