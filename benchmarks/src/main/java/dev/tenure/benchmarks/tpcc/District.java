package dev.tenure.benchmarks.tpcc;

import dev.tenure.Context;
import dev.tenure.Id;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** A district, with its customers, its orders and its payment history. */
@Context
public class District {
  static final int TAX_PERCENT = 5;

  /** The aggregates that TPC-C's consistency conditions relate to each other. */
  public record Audit(
      long lastOrderId,
      long maxOrderId,
      long orderCount,
      long minNewOrderId,
      long maxNewOrderId,
      long newOrderCount,
      long orderLineCount,
      long revenueCents,
      long historyCents) {}

  record OrderLine(String stockId, int quantity, long amountCents) {}

  record Order(String customerId, Instant entryTime, List<OrderLine> lines) {}

  record HistoryEntry(String customerId, Instant time, long cents) {}

  @Id private final String id;
  private final int taxPercent;
  private final Map<String, Customer> customers = new HashMap<>();
  private final NavigableMap<Long, Order> orders = new TreeMap<>();
  private final NavigableSet<Long> newOrderIds = new TreeSet<>();
  private final Map<Integer, HistoryEntry> history = new HashMap<>();
  private long nextOrderId = 1;
  private long revenueCents;

  District(String id, int taxPercent) {
    this.id = id;
    this.taxPercent = taxPercent;
  }

  public void addCustomers(int customerCount) {
    for (int number = 0; number < customerCount; number++) {
      Customer customer = new Customer(id + "-" + number, Customer.DISCOUNT_PERCENT);
      customers.put(customer.getId(), customer);
    }
  }

  public Audit auditOrders() {
    long orderLineCount = 0;
    for (Order order : orders.values()) {
      orderLineCount += order.lines().size();
    }
    long historyCents = 0;
    for (HistoryEntry entry : history.values()) {
      historyCents += entry.cents();
    }
    return new Audit(
        nextOrderId - 1,
        orders.isEmpty() ? 0 : orders.lastKey(),
        orders.size(),
        newOrderIds.isEmpty() ? 0 : newOrderIds.first(),
        newOrderIds.isEmpty() ? 0 : newOrderIds.last(),
        newOrderIds.size(),
        orderLineCount,
        revenueCents,
        historyCents);
  }

  int getTaxPercent() {
    return taxPercent;
  }

  /** Returns the id of the order. */
  long addOrder(Order order) {
    long orderId = nextOrderId++;
    orders.put(orderId, order);
    newOrderIds.add(orderId);
    return orderId;
  }

  void recordPayment(int paymentId, HistoryEntry entry) {
    revenueCents += entry.cents();
    history.put(paymentId, entry);
  }
}
