package dev.tenure.benchmarks.contention;

import dev.tenure.Context;
import dev.tenure.Id;

/** A counter and an assignable value. */
@Context
public class Cell {
  static final int INITIAL_VALUE = -1;

  /** The fields of a cell. */
  public record State(long count, int value) {}

  @Id private final String id;
  private long count;
  private int value = INITIAL_VALUE;

  public Cell(String id) {
    this.id = id;
  }

  public State getState() {
    return new State(count, value);
  }

  String getId() {
    return id;
  }

  /** Returns the new count. Escrow applies only if the event discards it. */
  long incrementCount() {
    return ++count;
  }

  int getValue() {
    return value;
  }

  void setValue(int value) {
    this.value = value;
  }
}
