package dev.tenure.core.event;

import dev.tenure.core.environment.Workers;
import dev.tenure.core.run.RunResult;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Executes one node's short runs that read large values, on a worker and one at a time.
 *
 * <p>An event reserves memory only after its run, so the next run starts only once the loop has
 * handled the previous result. The runs therefore hold no more memory than they would on the loop.
 * Their steps are bounded, so they may use the urgent workers, where they do not wait behind long
 * runs. Event loop only.
 */
public final class LargeRunQueue {
  private record Entry(Supplier<RunResult> run, Consumer<RunResult> callback) {}

  private final Workers workers;

  /** The first entry is running. The windows of running events bound the others. */
  private final Queue<Entry> entries = new ArrayDeque<>();

  public LargeRunQueue(Workers workers) {
    this.workers = workers;
  }

  /** Executes {@code run} after all earlier ones, and then {@code callback} on the loop. */
  void submitRun(Supplier<RunResult> run, Consumer<RunResult> callback) {
    entries.add(new Entry(run, callback));
    if (entries.size() == 1) {
      startRun();
    }
  }

  private void startRun() {
    workers.submitUrgent(entries.element().run(), this::finishRun);
  }

  private void finishRun(RunResult result) {
    entries.element().callback().accept(result);
    entries.remove();
    if (!entries.isEmpty()) {
      startRun();
    }
  }
}
