package dev.tenure.testkit.simulation;

import dev.tenure.core.environment.Disk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The data directory and boot marker of one machine, which outlive its processes. The methods that
 * damage the contents are for a machine whose process has crashed.
 */
public final class SimulatedDisk {
  /** How the disk answers asynchronous operations. */
  public enum Health {
    WORKING,
    /** No operation completes until the health changes. */
    STALLED,
    /** A write that needs more space fails, after a partial effect. */
    FULL,
    /** Every sync fails and leaves its writes unsynced. */
    FAILING_SYNCS
  }

  /** The files at one moment, for {@link #restoreImage}. */
  public static final class Image {
    private final Map<String, SimulatedFile> files = new TreeMap<>();

    private Image() {}
  }

  private final Simulation simulation;
  private final RandomGenerator random;
  private final Map<String, SimulatedFile> files = new TreeMap<>();
  private final Map<String, SimulatedFile> unsyncedDeletions = new TreeMap<>();
  private Predicate<String> isUnreadable = _ -> false;
  private Predicate<String> isUnwritable = _ -> false;
  private Health health = Health.WORKING;
  private int latencyFactor = 1;
  private long syncPauseNs;
  private byte @Nullable [] marker;

  public SimulatedDisk(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.splitRandom();
  }

  /** Returns the disk as {@code process} uses it. Its operations stop when the process crashes. */
  public Disk attachProcess(SimulatedProcess process) {
    return new MountedDisk(this, simulation, process, random);
  }

  public Health getHealth() {
    return health;
  }

  public void setHealth(Health health) {
    this.health = health;
  }

  /** Makes every operation take {@code latencyFactor} times as long as on a healthy disk. */
  public void setLatencyFactor(int latencyFactor) {
    this.latencyFactor = latencyFactor;
  }

  /** Makes reads fail for exactly the files whose names satisfy {@code condition}. */
  public void setUnreadableFiles(Predicate<String> condition) {
    isUnreadable = condition;
  }

  /** Makes writes and syncs fail for exactly the files whose names satisfy {@code condition}. */
  public void setUnwritableFiles(Predicate<String> condition) {
    isUnwritable = condition;
  }

  /** Sets the pause between log syncs that the disk asks for, as a shared device does. */
  public void setSyncPauseNs(long syncPauseNs) {
    this.syncPauseNs = syncPauseNs;
  }

  /** Loses the boot marker, and a random part of everything that was not synced. */
  public void losePower() {
    marker = null;
    files.values().removeIf(file -> !file.isDirectoryEntryDurable() && random.nextBoolean());
    unsyncedDeletions.values().removeIf(_ -> random.nextBoolean());
    unsyncedDeletions.forEach(files::putIfAbsent);
    unsyncedDeletions.clear();
    files.values().forEach(file -> file.loseUnsyncedWrites(random));
  }

  public Image copyImage() {
    Image image = new Image();
    files.forEach((name, file) -> image.files.put(name, file.createSyncedCopy()));
    return image;
  }

  /** Replaces the files with an old copy. The boot marker is not affected. */
  public void restoreImage(Image image) {
    eraseFiles();
    image.files.forEach((name, file) -> files.put(name, file.createSyncedCopy()));
  }

  /** Empties the data directory. The boot marker is not affected. */
  public void eraseFiles() {
    files.clear();
    unsyncedDeletions.clear();
  }

  /** Flips one bit in each of a random half of the files. */
  public void corruptFiles() {
    for (SimulatedFile file : files.values()) {
      if (random.nextBoolean()) {
        file.flipRandomBit(random);
      }
    }
  }

  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  /** Returns the contents of the file {@code name}, which are none if it is absent. */
  public byte[] getContents(String name) {
    SimulatedFile file = files.get(name);
    return file == null ? new byte[0] : file.readRange(0, file.getLength());
  }

  /** Creates or replaces the file {@code name}, durably. */
  public void setContents(String name, byte[] contents) {
    SimulatedFile file = new SimulatedFile();
    file.writeRange(0, contents, contents.length);
    file.syncContents();
    files.put(name, file);
  }

  /** Deletes the file {@code name}, durably. */
  public void eraseFile(String name) {
    files.remove(name);
  }

  long getSyncPauseNs() {
    return syncPauseNs;
  }

  int getLatencyFactor() {
    return latencyFactor;
  }

  byte[] readFile(String name, long offset, int length) throws IOException {
    failIf(isUnreadable.test(name), name);
    return openFile(name).readRange(offset, length);
  }

  SimulatedFile openFile(String name) throws IOException {
    SimulatedFile file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  void writeFile(String name, long offset, byte[] data, int length) throws IOException {
    failIf(isUnwritable.test(name), name);
    SimulatedFile file = files.computeIfAbsent(name, _ -> new SimulatedFile());
    boolean isOutOfSpace = health == Health.FULL && offset + length > file.getLength();
    file.writeRange(
        Math.toIntExact(offset), data, isOutOfSpace ? random.nextInt(length / 2 + 1) : length);
    if (isOutOfSpace) {
      throw new IOException("No space left on device");
    }
  }

  void truncateFile(String name, long sizeBytes) throws IOException {
    failIf(isUnwritable.test(name), name);
    files
        .computeIfAbsent(name, _ -> new SimulatedFile())
        .truncateContents(Math.toIntExact(sizeBytes));
  }

  void syncFile(String name) throws IOException {
    failIf(health == Health.FAILING_SYNCS || isUnwritable.test(name), name);
    openFile(name).syncContents();
    unsyncedDeletions.remove(name);
  }

  void deleteFile(String name) {
    SimulatedFile file = files.remove(name);
    if (file != null) {
      unsyncedDeletions.put(name, file);
    }
  }

  byte @Nullable [] readMarker() {
    return marker == null ? null : marker.clone();
  }

  void writeMarker(byte[] newMarker) {
    marker = newMarker.clone();
  }

  private static void failIf(boolean isFailing, String name) throws IOException {
    if (isFailing) {
      throw new IOException(name + ": Input/output error");
    }
  }
}
