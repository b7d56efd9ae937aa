package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Carries frames from one loop to another of the same process, in memory and in order. It takes the
 * place of a {@link Connection}.
 */
final class LoopLink {
  private static final Channel[] CHANNELS = Channel.values();

  private final Address sender;
  private final TcpNetwork destination;
  private final AtomicLong undeliveredBytes = new AtomicLong();

  LoopLink(Address sender, TcpNetwork destination) {
    this.sender = sender;
    this.destination = destination;
  }

  long getUndeliveredBytes() {
    return undeliveredBytes.get();
  }

  boolean isDestinationStuck() {
    return destination.getLoop().isStuck();
  }

  /** Copies {@code frames} into the destination's queue. Called on the sender's loop. */
  void writeMessages(ByteWriter frames) {
    byte[] batch = frames.toByteArray();
    undeliveredBytes.addAndGet(batch.length);
    destination.getLoop().executeAsInput(() -> deliverMessages(batch));
  }

  private void deliverMessages(byte[] batch) {
    undeliveredBytes.addAndGet(-batch.length);
    ByteReader frames = new ByteReader(batch);
    ByteReader payload = new ByteReader(batch);
    while (frames.hasRemaining()) {
      int payloadBytes = frames.readInt();
      Channel channel = CHANNELS[frames.readByte()];
      payload.reset(batch, frames.skipBytes(payloadBytes), payloadBytes);
      destination.deliverMessage(sender, channel, payload);
    }
  }
}
