package dev.tenure.transport;

import java.util.ArrayList;
import java.util.List;

/**
 * Passes tasks from one loop to another, in order, and with one wake-up for each flush. If both are
 * the same loop, a task runs at once. Used on the sending loop only.
 */
final class Mailbox {
  private final EventLoop destination;
  private final boolean isSameLoop;
  private List<Runnable> tasks = new ArrayList<>();

  Mailbox(EventLoop source, EventLoop destination) {
    this.destination = destination;
    this.isSameLoop = source.equals(destination);
  }

  void postTask(Runnable task) {
    if (isSameLoop) {
      task.run();
    } else {
      tasks.add(task);
    }
  }

  void flushTasks() {
    if (!tasks.isEmpty()) {
      List<Runnable> batch = tasks;
      tasks = new ArrayList<>();
      destination.executeAsInput(() -> runTasks(batch));
    }
  }

  private void runTasks(List<Runnable> batch) {
    for (Runnable task : batch) {
      destination.beginInput();
      task.run();
    }
  }
}
