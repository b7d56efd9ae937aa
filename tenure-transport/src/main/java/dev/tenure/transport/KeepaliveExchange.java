package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.FailureDetector;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Requests and answers the keepalives of one {@link Connection}, for all loops at both ends. Used
 * on the I/O loop, unless a method says otherwise, so no loop's queue delays a keepalive.
 *
 * <p>Both are payloads of {@link Connection#ACKNOWLEDGMENT_FRAME}, which versions before 9 ignore.
 * A node also sends a keepalive unasked where a request may be waiting behind other input.
 */
final class KeepaliveExchange {
  /** Has one bit for each loop of the sender that is not stuck. */
  record Keepalive(long liveLoops) {
    boolean isLoopLive(int loop) {
      return (liveLoops >>> loop & 1) != 0;
    }
  }

  /** Below the interval between a peer's requests, so that jitter suppresses none of those. */
  static final long MIN_INTERVAL_NS = FailureDetector.KEEPALIVE_INTERVAL_NS / 2;

  private static final int REQUEST = 1;
  private static final int ANSWER = 2;

  private final ConnectionPool pool;
  private final Address remoteAddress;
  private final Consumer<byte[]> writer;
  private final BooleanSupplier isWritable;
  private long lastRequestNs;
  private long lastAnswerNs;
  private long lastOutputNs;
  private volatile @Nullable Keepalive lastKeepalive;

  /** {@code isWritable} is false while the other end does not read what has been written. */
  KeepaliveExchange(
      ConnectionPool pool,
      Address remoteAddress,
      Consumer<byte[]> writer,
      BooleanSupplier isWritable) {
    this.pool = pool;
    this.remoteAddress = remoteAddress;
    this.writer = writer;
    this.isWritable = isWritable;
    lastOutputNs = pool.getNowNs();
    lastRequestNs = lastOutputNs - MIN_INTERVAL_NS;
    lastAnswerNs = lastRequestNs;
  }

  /** Returns another instance for each keepalive that arrives. Thread-safe. */
  @Nullable Keepalive getLastKeepalive() {
    return lastKeepalive;
  }

  void sendRequest() {
    long nowNs = pool.getNowNs();
    if (nowNs - lastRequestNs >= MIN_INTERVAL_NS && isWritable.getAsBoolean()) {
      lastRequestNs = nowNs;
      writer.accept(new byte[] {REQUEST});
    }
  }

  void handleAcknowledgment(ByteReader payload) {
    int kind = payload.hasRemaining() ? payload.readByte() : 0;
    if (kind == REQUEST) {
      sendAnswer(pool.getNowNs());
    } else if (kind == ANSWER) {
      lastKeepalive = new Keepalive(payload.readLong());
    }
  }

  void recordMessageOutput(long nowNs) {
    lastOutputNs = nowNs;
  }

  /** Answers a request that may be unread, unless the other end has just been sent something. */
  void answerUnreadRequest() {
    long nowNs = pool.getNowNs();
    if (nowNs - lastOutputNs >= MIN_INTERVAL_NS) {
      sendAnswer(nowNs);
    }
  }

  private void sendAnswer(long nowNs) {
    if (nowNs - lastAnswerNs < MIN_INTERVAL_NS
        || pool.getCredentials().getRole() != Role.NODE
        || !isWritable.getAsBoolean()) {
      return;
    }
    lastAnswerNs = nowNs;
    long liveLoops = 0;
    for (TcpNetwork network : pool.getMesh().listNetworks()) {
      if (!network.getLoop().isStuck() && !network.dropsKeepalives(remoteAddress)) {
        liveLoops |= 1L << network.getLocalAddress().loop();
      }
    }
    writer.accept(new ByteWriter().writeByte(ANSWER).writeLong(liveLoops).toByteArray());
  }
}
