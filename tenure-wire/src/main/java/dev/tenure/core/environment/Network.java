package dev.tenure.core.environment;

import dev.tenure.core.codec.ByteReader;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Unreliable messaging, used on the event loop only.
 *
 * <p>Messages may be lost, delayed, reordered and duplicated, with one exception: a message on
 * {@link Channel#CLIENT} or {@link Channel#CLIENT_RELAY} is delivered at most once, so a client
 * knows how many copies it sent.
 */
public interface Network {
  int MAX_MESSAGE_BYTES = 32 << 20;

  /** Messages for a node may be dropped while its {@link #getBacklogBytes} is at least this. */
  int MAX_PEER_BACKLOG_BYTES = 16 << 20;

  /** See {@link #isSuspected}. */
  long SUSPICION_TIMEOUT_NS = 250_000_000;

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

  /**
   * Returns whether a message from {@code sender} has partly arrived, and has grown within the last
   * 100 ms. The sender is then alive, and its later messages are queued behind that one. A reply in
   * fragments counts until it is complete.
   */
  default boolean isReceivingFrom(Address sender) {
    return false;
  }

  /**
   * Polls the failure detector, and returns for how long the loop {@code node} has shown no sign of
   * life. Call it at least every 100 ms while waiting for that loop: a gap between two calls counts
   * no more than that, so a stall of the caller blames nobody.
   *
   * <p>Every message is a sign of life. Without one, the calls make the transport request
   * keepalives, which are answered below the remote loop's queue, unless that loop is stuck. So a
   * slow node is never silent. A node of a version before 9 answers no such request.
   */
  default long getSilenceNs(Address node) {
    return 0;
  }

  /**
   * Returns for how long the message that is being handled has waited in this process, as far as
   * that is known.
   */
  default long getInputDelayNs() {
    return 0;
  }

  /** Like {@link #getSilenceNs}, for traffic that no third node relays. */
  default long getDirectSilenceNs(Address node) {
    return getSilenceNs(node);
  }

  /** Returns whether {@link #getSilenceNs} is so long that {@code node} may have failed. */
  default boolean isSuspected(Address node) {
    return getSilenceNs(node) >= SUSPICION_TIMEOUT_NS;
  }

  /**
   * Makes this loop and the peers that the thread-safe {@code isCutOff} accepts silent for each
   * other. It is for injected faults, which drop messages above the failure detector.
   */
  default void dropKeepalives(Predicate<Address> isCutOff) {}

  default void send(Address destination, Channel channel, Message message) {
    send(destination, channel, message, Urgency.IMMEDIATE);
  }

  /** Returns the size of the messages for {@code destination} that this process still holds. */
  default long getBacklogBytes(Address destination) {
    return 0;
  }

  /** Returns the sum of {@link #getBacklogBytes} over all loops of nodes, including this one. */
  default long getNodeBacklogBytes() {
    return 0;
  }

  /** Returns the sum of {@link #getBacklogBytes} over all clients. */
  default long getClientBacklogBytes() {
    return 0;
  }

  /**
   * Tells {@code callback} whether a new connection to {@code node} succeeds. Messages do not show
   * that, since they also travel on a connection that {@code node} opened. Without connections, it
   * always does.
   */
  default void probeListener(Address node, Consumer<Boolean> callback) {
    callback.accept(true);
  }
}
