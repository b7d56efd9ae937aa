package dev.tenure.client;

import dev.tenure.core.request.RequestId;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Joins the node's frames of a rejection to the caller's. A separator frame between them names the
 * request, so that every printed stack trace leads to the node's log.
 */
final class RemoteFrames {
  private static final String SEPARATOR_CLASS = "tenure";
  private static final String SEPARATOR_METHOD = "request";

  private RemoteFrames() {}

  /** Appends the separator to the frames of {@code exception}, which are the node's. */
  static void appendSeparator(Throwable exception, RequestId id) {
    appendFrames(
        exception,
        exception.getStackTrace(),
        new StackTraceElement(SEPARATOR_CLASS, SEPARATOR_METHOD, id.formatPrefix(), -1));
  }

  /** Replaces the frames after any separator with those of the current thread. */
  static Throwable appendCallerFrames(Throwable exception) {
    StackTraceElement[] frames = exception.getStackTrace();
    int remoteCount = findSeparator(frames) + 1;
    if (remoteCount == 0) {
      return exception.fillInStackTrace();
    }
    StackTraceElement[] local = new Throwable().getStackTrace();
    appendFrames(
        exception, Arrays.copyOf(frames, remoteCount), Arrays.copyOfRange(local, 1, local.length));
    return exception;
  }

  static Optional<String> findRequestId(Throwable exception) {
    StackTraceElement[] frames = exception.getStackTrace();
    int index = findSeparator(frames);
    return index < 0 ? Optional.empty() : Optional.ofNullable(frames[index].getFileName());
  }

  private static void appendFrames(
      Throwable exception, StackTraceElement[] first, StackTraceElement... rest) {
    exception.setStackTrace(
        Stream.concat(Arrays.stream(first), Arrays.stream(rest)).toArray(StackTraceElement[]::new));
  }

  private static int findSeparator(StackTraceElement[] frames) {
    for (int index = 0; index < frames.length; index++) {
      if (frames[index].getClassName().equals(SEPARATOR_CLASS)
          && frames[index].getMethodName().equals(SEPARATOR_METHOD)) {
        return index;
      }
    }
    return -1;
  }
}
