package dev.tenure.testkit.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the subscribers of one subscription have received, where each message has a unique value.
 * Thread-safe.
 */
public final class DeliveryLog {
  private record Delivery(String id, String key, int value) {}

  private final List<Delivery> deliveries = new ArrayList<>();

  public synchronized void recordDelivery(String id, String key, int value) {
    deliveries.add(new Delivery(id, key, value));
  }

  /**
   * Returns the values of {@code key} in order, without the deliveries that repeat an id. A message
   * whose id changes is therefore listed twice.
   *
   * @throws Violation if two messages have one id
   */
  public synchronized List<Integer> listFirstDeliveries(String key) {
    Map<String, Delivery> firstById = new HashMap<>();
    List<Integer> values = new ArrayList<>();
    for (Delivery delivery : deliveries) {
      Delivery first = firstById.putIfAbsent(delivery.id(), delivery);
      if (first != null && !first.equals(delivery)) {
        throw new Violation("unique message ids", delivery + " has the id of " + first);
      } else if (first == null && delivery.key().equals(key)) {
        values.add(delivery.value());
      }
    }
    return values;
  }
}
