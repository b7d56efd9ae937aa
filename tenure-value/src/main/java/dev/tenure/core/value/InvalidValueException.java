package dev.tenure.core.value;

/** A value cannot be stored or sent: it has an unsupported class, exceeds a limit or is aliased. */
public final class InvalidValueException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public InvalidValueException(String message) {
    super(message);
  }
}
