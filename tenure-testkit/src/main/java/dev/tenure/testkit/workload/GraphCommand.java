package dev.tenure.testkit.workload;

/**
 * One event of {@link GraphWorkload}.
 *
 * @param otherId the id of a second vertex, for the kinds that need one
 * @param selector a non-negative random number, from which the remaining arguments derive
 */
public record GraphCommand(Kind kind, String targetId, String otherId, int selector) {
  /** The constructor or method of {@link Vertex} to call. */
  public enum Kind {
    CREATE_ROOT,
    CREATE_MEMBER,
    ADD_EDGE,
    REMOVE_EDGE,
    DELETE_VERTEX,
    READ_STATE,
    READ_SERIAL_NUMBER,
    READ_PATH,
    RELABEL_PATH,
    MOVE_TOKENS,
    TOGGLE_MARK
  }

  int getTokenCount() {
    return selector / 16 % 5 - 2;
  }

  int getMark() {
    return selector / 16 % 8;
  }
}
