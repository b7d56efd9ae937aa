package dev.tenure.examples.registration.cli;

/** An input file or option is invalid. The message is complete, and nothing has been written. */
final class InputException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  InputException(String message) {
    super(message);
  }

  InputException(String message, Throwable cause) {
    super(message, cause);
  }
}
