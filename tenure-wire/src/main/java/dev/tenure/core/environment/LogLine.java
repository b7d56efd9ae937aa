package dev.tenure.core.environment;

import org.slf4j.event.Level;

/**
 * A line of the {@link EventLog}.
 *
 * @param event the method, the target and the request id of the event
 * @param message may span several lines
 */
public record LogLine(Level level, String loggerName, String event, String message) {
  /**
   * Returns the event and the message. Each further line is indented and other control characters
   * are replaced, so that a client's text cannot imitate another line of the log.
   */
  public String formatText() {
    return "["
        + event.replaceAll("\\R|\\p{Cc}", "?")
        + "] "
        + message.replaceAll("\\R\t?", "\n\t").replaceAll("[\\p{Cc}&&[^\n\t]]", "?");
  }

  @Override
  public String toString() {
    return level + " " + loggerName + " - " + formatText();
  }
}
