package dev.tenure.server.fault;

import dev.tenure.core.client.Completion;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Scheduler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stalls and fails disk operations as the node's {@link NodeFault}s require. */
final class FaultyDisk implements Disk {
  private static final String FULL_DISK_MESSAGE = "No space left on device (injected)";
  private static final String FAILED_SYNC_MESSAGE = "Input/output error (injected)";

  private final Disk delegate;
  private final Scheduler scheduler;
  private final FaultInjection faults;

  /** Bounded by the callers, like the delegate's queues. */
  private final Queue<Runnable> stalledOperations = new ArrayDeque<>();

  FaultyDisk(Disk delegate, Scheduler scheduler, FaultInjection faults) {
    this.delegate = delegate;
    this.scheduler = scheduler;
    this.faults = faults;
  }

  @Override
  public List<String> listFiles() throws IOException {
    return delegate.listFiles();
  }

  @Override
  public byte[] readBlocking(String file, long offset, int length) throws IOException {
    return delegate.readBlocking(file, offset, length);
  }

  @Override
  public void writeAndSync(
      String file, long offset, byte[] data, int length, Completion completion) {
    submitWrite(
        () -> delegate.writeAndSync(file, offset, data, length, decorateSync(completion)),
        completion);
  }

  @Override
  public void writeWitness(String file, long offset, byte[] data, Completion completion) {
    submitWrite(
        () -> delegate.writeWitness(file, offset, data, decorateSync(completion)), completion);
  }

  @Override
  public long getSyncPauseNs() {
    return delegate.getSyncPauseNs();
  }

  @Override
  public void writeFile(String file, long offset, byte[] data, Completion completion) {
    submitWrite(() -> delegate.writeFile(file, offset, data, completion), completion);
  }

  @Override
  public void truncateFile(String file, long sizeBytes, Completion completion) {
    submitOperation(() -> delegate.truncateFile(file, sizeBytes, completion));
  }

  @Override
  public void syncFile(String file, Completion completion) {
    submitOperation(() -> delegate.syncFile(file, decorateSync(completion)));
  }

  @Override
  public void readFile(
      String file,
      long offset,
      int length,
      Consumer<byte[]> onSuccess,
      Consumer<IOException> onFailure) {
    submitOperation(() -> delegate.readFile(file, offset, length, onSuccess, onFailure));
  }

  @Override
  public void deleteFile(String file, Completion completion) {
    submitOperation(() -> delegate.deleteFile(file, completion));
  }

  @Override
  public byte @Nullable [] readMarker() {
    return delegate.readMarker();
  }

  @Override
  public void writeMarker(byte[] marker) {
    delegate.writeMarker(marker);
  }

  void resumeOperations() {
    while (!faults.isActive(NodeFault.STALL_DISK) && !stalledOperations.isEmpty()) {
      stalledOperations.remove().run();
    }
  }

  private void submitWrite(Runnable write, Completion completion) {
    if (faults.isActive(NodeFault.FILL_DISK)) {
      scheduler.execute(() -> completion.onComplete(new IOException(FULL_DISK_MESSAGE)));
    } else {
      submitOperation(write);
    }
  }

  private void submitOperation(Runnable operation) {
    if (faults.isActive(NodeFault.STALL_DISK)) {
      faults.incrementCounter("fault.stalled_operations");
      stalledOperations.add(operation);
    } else {
      operation.run();
    }
  }

  private Completion decorateSync(Completion completion) {
    return faults.isActive(NodeFault.FAIL_SYNCS)
        ? _ -> completion.onComplete(new IOException(FAILED_SYNC_MESSAGE))
        : completion;
  }
}
