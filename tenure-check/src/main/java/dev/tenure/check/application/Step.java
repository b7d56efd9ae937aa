package dev.tenure.check.application;

/**
 * Reads a register, and overwrites it if {@code isWrite}.
 *
 * @param edgeTarget for a write of an edge, the cell to own, or {@link #NO_CELL}
 */
public record Step(Register register, boolean isWrite, int edgeTarget) {
  public static final int NO_CELL = -1;

  public static Step of(Register register, boolean isWrite) {
    return new Step(register, isWrite, NO_CELL);
  }
}
