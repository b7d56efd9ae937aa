package dev.tenure.check.application;

import java.util.List;

/**
 * One event: its steps on distinct registers, and then an action on {@code cell}. A command whose
 * action has an effect also writes a register, which shows whether a state includes the command.
 *
 * @param token unique and positive
 */
public record Command(long token, List<Step> steps, Action action, int cell, long argument) {
  /** What follows the steps. */
  public enum Action {
    NONE,
    /** Throws, which must undo the steps. */
    ABORT,
    /** Increments the cell's escrow counter, or throws if that has reached {@code argument}. */
    INCREMENT,
    /** Schedules a follow-up with a delay of {@code argument} ms. */
    SCHEDULE,
    /** Sends a follow-up that throws. */
    SEND_FAILING,
    /** Cancels the timer of the command whose token is {@code argument}. */
    CANCEL,
    /** Looks up {@code argument} absent keys of the cell, which makes the event a large read. */
    READ_ABSENT_KEYS,
    /** Nothing, but the target is the cell, so the event can be a local read. */
    READ_CELL
  }

  /**
   * Returns the argument of the call. A large read sends only the part of its token that {@link
   * Table} uses, so that concurrent calls are equal and can share a run.
   */
  public Command toArgument() {
    return action == Action.READ_ABSENT_KEYS
        ? new Command(1 + (token - 1) % Table.TOKEN_PERIOD, steps, action, cell, argument)
        : this;
  }

  public boolean hasWrite() {
    return steps.stream().anyMatch(Step::isWrite);
  }

  /** Whether each write publishes the token, with its register as the key. Two in five do. */
  public boolean hasMessages() {
    return token % 5 >= 3;
  }
}
