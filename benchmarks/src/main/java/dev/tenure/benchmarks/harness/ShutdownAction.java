package dev.tenure.benchmarks.harness;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Runs an action once: on close, or when the JVM is terminated before that. */
public final class ShutdownAction implements Closeable {
  private final Closeable action;
  private boolean hasRun;

  public ShutdownAction(Closeable action) {
    this.action = action;
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeOnShutdown));
  }

  @Override
  public synchronized void close() throws IOException {
    if (!hasRun) {
      hasRun = true;
      action.close();
    }
  }

  private void closeOnShutdown() {
    try {
      close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
