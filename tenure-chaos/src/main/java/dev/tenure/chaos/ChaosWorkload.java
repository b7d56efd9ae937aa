package dev.tenure.chaos;

import java.io.IOException;
import java.util.function.Consumer;

/** The load that runs while faults are injected. Its contexts exist once it is constructed. */
interface ChaosWorkload extends AutoCloseable {
  /** Starts the load, and returns when its warm-up has ended. */
  void startLoad() throws IOException;

  /** Returns false once a load of fixed length has sent its last request. */
  boolean isRunning();

  /** Ends the load or waits for its end, and writes its history. The cluster must be healthy. */
  void finishLoad() throws IOException;

  /** Passes every request of the finished load to {@code consumer}. */
  void readSamples(Consumer<RequestSample> consumer) throws IOException;

  /** Returns a description of the checks that the finished load passed, or throws a violation. */
  String checkHistory() throws IOException;

  /** Abandons the load if it still runs. */
  @Override
  void close();
}
