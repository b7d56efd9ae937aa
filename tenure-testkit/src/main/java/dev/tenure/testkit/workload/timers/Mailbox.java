package dev.tenure.testkit.workload.timers;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends numbered messages to other mailboxes as follow-up events, and records those it receives.
 */
@Context
public class Mailbox {
  @Id private final String id;
  private final Map<Integer, Timer> timers = new HashMap<>();
  private final List<Integer> received = new ArrayList<>();

  public Mailbox(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  /**
   * Has {@code message} delivered to each mailbox of {@code route} in turn, starting after {@code
   * delay}.
   */
  public void sendMessage(
      int message, List<Ref<Mailbox>> route, Duration delay, boolean isRolledBack) {
    timers.put(
        message,
        Tenure.scheduleEvent(delay, route.getFirst(), Mailbox::receiveMessage, message, route));
    if (isRolledBack) {
      throw new IllegalStateException("rolled back on request");
    }
  }

  /** Returns whether this call prevented the delivery of {@code message}. */
  public boolean cancelMessage(int message) {
    Timer timer = timers.get(message);
    return timer != null && Tenure.cancelTimer(timer);
  }

  /** Records {@code message} and forwards it. {@code route} starts with this mailbox. */
  public void receiveMessage(int message, List<Ref<Mailbox>> route) {
    received.add(message);
    if (route.size() > 1) {
      Tenure.sendEvent(
          route.get(1), Mailbox::receiveMessage, message, route.subList(1, route.size()));
    }
  }

  public List<Integer> readMessages() {
    return List.copyOf(received);
  }
}
