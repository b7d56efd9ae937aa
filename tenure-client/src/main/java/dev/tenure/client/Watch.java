package dev.tenure.client;

import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.client.WatchClient;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A read whose new results go to a listener, until it or its client is closed. Thread-safe. */
public final class Watch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Watch.class);

  private final Connection connection;
  private final Submission submission;
  private final Consumer<Completion> handler;
  private final Consumer<Completion> receiver = this::receiveOutcome;

  /** The newest outcome that the handler has not taken. */
  private @Nullable Completion nextOutcome;

  private boolean isHandling;
  private boolean isClosed;
  private @Nullable WatchClient client;

  private Watch(Connection connection, Submission submission, Consumer<Completion> handler) {
    this.connection = connection;
    this.submission = submission;
    this.handler = handler;
  }

  /** Starts a watch of a payload that is marked as watched. Not for applications. */
  public static Watch start(
      Connection connection, Submission submission, Consumer<Completion> handler) {
    Watch watch = new Watch(connection, submission, handler);
    connection.useWatchClient(watch::register);
    return watch;
  }

  /** Ends the watch. A call of the listener that has already started may still be running. */
  @Override
  public synchronized void close() {
    isClosed = true;
    WatchClient registered = client;
    if (registered != null) {
      client = null;
      registered.removeListenerLater(submission, receiver);
    }
  }

  private synchronized void register(WatchClient watchClient) {
    if (!isClosed) {
      client = watchClient;
      watchClient.addListener(submission, receiver);
    }
  }

  private void receiveOutcome(Completion outcome) {
    synchronized (this) {
      nextOutcome = outcome;
      if (WatchClient.isFinal(outcome)) {
        client = null;
      }
      if (isHandling) {
        return;
      }
      isHandling = true;
    }
    connection.runHandler(this::handleOutcomes);
  }

  private void handleOutcomes() {
    for (Completion outcome = takeOutcome(); outcome != null; outcome = takeOutcome()) {
      try {
        handler.accept(outcome);
      } catch (RuntimeException | Error e) {
        LOG.error("The listener of a watch has thrown", e);
      }
    }
  }

  private synchronized @Nullable Completion takeOutcome() {
    Completion outcome = isClosed ? null : nextOutcome;
    nextOutcome = null;
    isHandling = outcome != null;
    return outcome;
  }
}
