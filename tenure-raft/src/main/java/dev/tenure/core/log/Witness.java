package dev.tenure.core.log;

import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that names a frame which was already synced, so an intact log never ends before it. Unlike
 * the boot marker, it survives a reboot, and tells a lost end of the log from a torn frame. It is
 * no proof that the log is current: it lags, and an old copy of the directory has its own.
 *
 * <p>Writes alternate between two checksummed slots in different blocks, so a torn write leaves the
 * previous frame's slot intact. Nothing that the node acknowledges waits for them. Event loop only.
 */
final class Witness {
  static final String FILE = "tenure-witness";
  static final int SLOT_SPACING_BYTES = 4096;

  private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
  private static final int SLOT_BYTES = Checksums.PREFIX_BYTES + Disk.MARKER_BYTES;
  private static final byte FORMAT_VERSION = 1;

  private final Disk disk;
  private final Counters counters;
  private int nextSlotIndex;
  private Marker syncedFrame = Marker.NONE;
  private Marker storedFrame = Marker.NONE;
  private boolean isWriting;
  private boolean hasFailed;

  /** The callbacks of {@link #storeFrame} that arrived during the current write. */
  private final List<Runnable> waitingCallbacks = new ArrayList<>();

  /** {@code slots} is the result of {@link #readSlots}. */
  Witness(Disk disk, Counters counters, List<Marker> slots) {
    this.disk = disk;
    this.counters = counters;
    nextSlotIndex = slots.getFirst().sequence() > slots.getLast().sequence() ? 1 : 0;
  }

  /** Returns the frame in each slot, or {@link Marker#NONE} for an invalid one. Blocks. */
  static List<Marker> readSlots(Disk disk) throws IOException {
    byte[] bytes = new byte[0];
    if (disk.listFiles().contains(FILE)) {
      try {
        bytes = disk.readBlocking(FILE, 0, SLOT_SPACING_BYTES + SLOT_BYTES);
      } catch (IOException failure) {
        LOG.warn("Cannot read {}, so a lost end of the log may pass: {}", FILE, failure.toString());
      }
    }
    return List.of(parseSlot(bytes, 0), parseSlot(bytes, SLOT_SPACING_BYTES));
  }

  /** Notes that {@code frame} is durable, without writing it. */
  void recordSyncedFrame(Marker frame) {
    syncedFrame = frame;
  }

  /**
   * Writes the last recorded frame unless the file has it. The next call repeats a failed write.
   * Does nothing during a write, so calls to a stalled disk do not accumulate.
   */
  void storeFrameIfIdle() {
    if (!isWriting) {
      storeFrame(() -> {});
    }
  }

  /** Runs {@code callback} once the file has the last recorded frame, or its write has failed. */
  void storeFrame(Runnable callback) {
    if (isWriting) {
      waitingCallbacks.add(callback);
    } else if (storedFrame.equals(syncedFrame)) {
      callback.run();
    } else {
      writeSlot(syncedFrame, callback);
    }
  }

  private void writeSlot(Marker frame, Runnable callback) {
    byte[] slot =
        ByteBuffer.allocate(SLOT_BYTES)
            .position(Integer.BYTES)
            .putInt(SLOT_BYTES)
            .put(FORMAT_VERSION)
            .put(frame.encode())
            .array();
    Checksums.writeChecksum(slot, SLOT_BYTES);
    isWriting = true;
    disk.writeWitness(
        FILE,
        (long) nextSlotIndex * SLOT_SPACING_BYTES,
        slot,
        failure -> {
          isWriting = false;
          if (failure == null) {
            counters.increment("log.witness_syncs");
            storedFrame = frame;
            nextSlotIndex ^= 1;
          } else {
            counters.increment("log.witness_failures");
            if (!hasFailed) {
              LOG.warn("Cannot write {}; the log continues: {}", FILE, failure.toString());
            }
          }
          hasFailed = failure != null;
          List<Runnable> callbacks = List.copyOf(waitingCallbacks);
          waitingCallbacks.clear();
          callback.run();
          callbacks.forEach(this::storeFrame);
        });
  }

  private static Marker parseSlot(byte[] bytes, int offset) {
    return offset + SLOT_BYTES <= bytes.length
            && Checksums.readVersion(bytes, offset) == FORMAT_VERSION
            && Checksums.hasValidChecksum(bytes, offset, SLOT_BYTES)
        ? Marker.decode(bytes, offset + Checksums.PREFIX_BYTES)
        : Marker.NONE;
  }
}
