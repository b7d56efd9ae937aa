package dev.tenure.core.environment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The wall-clock time for events and timers. Event loop only.
 *
 * <p>The <i>reference</i> is the median of the wall clocks of this node and its peers, advanced by
 * the monotonic clock. The node uses its own wall clock while that is within {@link #MAX_SKEW_US}
 * of the reference, and the reference otherwise.
 */
public final class ClusterClock {
  /** The gauge of {@link #getSkewMs}, as an absolute value. */
  public static final String SKEW_GAUGE = "clock.skew_ms";

  public static final long MAX_SKEW_US = 1_000_000;

  /** A reading with a longer round trip is ignored, since its delay would pass for skew. */
  private static final long MAX_ROUND_TRIP_US = 500_000;

  private static final long READING_LIFETIME_US = 1_500_000;

  /**
   * The clocks of a heartbeat's sender.
   *
   * @param echoUs the last {@code monotonicUs} from the receiver, plus the time since it arrived;
   *     {@link #NO_ECHO} if none has
   */
  public record Reading(long wallClockUs, long monotonicUs, long echoUs) {
    private static final long NO_ECHO = Long.MIN_VALUE;

    public static Reading readFrom(ByteReader reader) {
      return new Reading(reader.readLong(), reader.readLong(), reader.readLong());
    }

    public void writeTo(ByteWriter writer) {
      writer.writeLong(wallClockUs).writeLong(monotonicUs).writeLong(echoUs);
    }

    /** Returns whether the sender has received a reading from the receiver. */
    public boolean hasEcho() {
      return echoUs != NO_ECHO;
    }
  }

  /** An offset is a peer's clock minus the local monotonic clock. */
  private static final class Peer {
    long monotonicOffsetUs;
    long wallClockOffsetUs;
    long measuredUs;

    /** Starts with a reading that has expired. */
    Peer(long nowUs) {
      measuredUs = nowUs - READING_LIFETIME_US;
    }
  }

  private final Scheduler scheduler;
  private final Address localProcess;
  private final Map<Address, Peer> peers = new HashMap<>();
  private boolean hasReference;
  private long referenceOffsetUs;
  private long lastEventTimeUs;

  public ClusterClock(Scheduler scheduler, Address localAddress) {
    this.localProcess = localAddress.getProcess();
    this.scheduler = scheduler;
  }

  /** Returns the time since the Unix epoch. */
  public long getTimeUs() {
    long wallClockUs = scheduler.getWallClockUs();
    return wallClockUs - computeSkewUs(wallClockUs);
  }

  /** Like {@link #getTimeUs}, but greater than the last result unless the time has jumped back. */
  public long takeEventTimeUs() {
    long timeUs = getTimeUs();
    boolean isRepeated = timeUs <= lastEventTimeUs && lastEventTimeUs - timeUs < MAX_SKEW_US;
    lastEventTimeUs = isRepeated ? lastEventTimeUs + 1 : timeUs;
    return lastEventTimeUs;
  }

  /** Returns how far the wall clock is ahead of the reference, or 0 while it is in use. */
  public long getSkewMs() {
    return computeSkewUs(scheduler.getWallClockUs()) / 1_000;
  }

  public Reading createReading(Address receiver) {
    Peer peer = peers.get(receiver);
    long nowUs = getMonotonicUs();
    return new Reading(
        scheduler.getWallClockUs(),
        nowUs,
        peer == null ? Reading.NO_ECHO : nowUs + peer.monotonicOffsetUs);
  }

  /** Returns whether {@code sender} still needs an echo, without which it can use no reading. */
  public boolean recordReading(Address sender, Reading reading) {
    long nowUs = getMonotonicUs();
    boolean needsEcho = !reading.hasEcho() || !peers.containsKey(sender);
    Peer peer = peers.computeIfAbsent(sender, unused -> new Peer(nowUs));
    peer.monotonicOffsetUs = reading.monotonicUs() - nowUs;
    if (reading.hasEcho() && Math.abs(nowUs - reading.echoUs()) <= MAX_ROUND_TRIP_US) {
      peer.wallClockOffsetUs = reading.wallClockUs() - nowUs;
      peer.measuredUs = nowUs;
      updateReference(nowUs);
    }
    return needsEcho;
  }

  /** Forgets the readings of all nodes but {@code addresses}. */
  public void retainPeers(Set<Address> addresses) {
    peers.keySet().retainAll(addresses);
    hasReference &= !peers.isEmpty();
  }

  private void updateReference(long nowUs) {
    // The loops of a process read one clock, which counts once.
    Map<Address, Peer> newestByProcess = new HashMap<>();
    peers.forEach((address, peer) ->
        newestByProcess.merge(
            address.getProcess(),
            peer,
            (first, second) -> first.measuredUs >= second.measuredUs ? first : second));
    newestByProcess.remove(localProcess);
    List<Long> offsetsUs = new ArrayList<>(peers.size() + 1);
    offsetsUs.add(scheduler.getWallClockUs() - nowUs);
    for (Peer peer : newestByProcess.values()) {
      if (nowUs - peer.measuredUs < READING_LIFETIME_US) {
        offsetsUs.add(peer.wallClockOffsetUs);
      }
    }
    Collections.sort(offsetsUs);
    // Of two medians, the one that has not jumped wins, else the one that starts no timer early.
    long lowerUs = offsetsUs.get((offsetsUs.size() - 1) / 2);
    long upperUs = offsetsUs.get(offsetsUs.size() / 2);
    boolean isUpperCloser =
        Math.abs(upperUs - referenceOffsetUs) < Math.abs(lowerUs - referenceOffsetUs);
    referenceOffsetUs = hasReference && isUpperCloser ? upperUs : lowerUs;
    hasReference = true;
  }

  private long computeSkewUs(long wallClockUs) {
    long skewUs = wallClockUs - (getMonotonicUs() + referenceOffsetUs);
    return hasReference && Math.abs(skewUs) > MAX_SKEW_US ? skewUs : 0;
  }

  private long getMonotonicUs() {
    return scheduler.getNowNs() / 1_000;
  }
}
