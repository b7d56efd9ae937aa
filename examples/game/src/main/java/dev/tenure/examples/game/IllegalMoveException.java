package dev.tenure.examples.game;

/** Rejects an action that the rules of the game do not allow. */
public final class IllegalMoveException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  IllegalMoveException(String message) {
    super(message);
  }
}
