package dev.tenure.core.environment;

import dev.tenure.core.codec.ByteReader;

/**
 * Unreliable messaging, used on the event loop only.
 *
 * <p>Messages may be lost, delayed, reordered and duplicated, with one exception: a message on
 * {@link Channel#CLIENT} is delivered at most once, so a client knows how many copies it sent.
 */
public interface Network {
  int MAX_MESSAGE_BYTES = 32 << 20;

  /** Receives the messages of one channel. */
  @FunctionalInterface
  interface Handler {
    /**
     * Handles one message. {@code reader} is valid only during the call. Throwing {@code
     * MalformedDataException} closes the sender's connection and affects nothing else.
     */
    void handleMessage(Address sender, ByteReader reader);
  }

  Address getLocalAddress();

  void registerHandler(Channel channel, Handler handler);

  /**
   * Serializes {@code message} before it returns, and never blocks or calls a handler. The
   * destination may be the local address.
   */
  void send(Address destination, Channel channel, Message message, Urgency urgency);

  default void send(Address destination, Channel channel, Message message) {
    send(destination, channel, message, Urgency.IMMEDIATE);
  }
}
