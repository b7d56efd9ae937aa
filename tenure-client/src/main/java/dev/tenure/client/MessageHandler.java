package dev.tenure.client;

/**
 * Processes the messages of a {@link Subscription}. It is called for one key in order, and for
 * different keys on up to 16 threads at once.
 */
@FunctionalInterface
public interface MessageHandler<T> {
  /** Returning acknowledges {@code message}. After an exception, it is delivered again. */
  void handleMessage(Message<T> message) throws Exception;
}
