package dev.tenure.server.warmup.application;

import dev.tenure.Context;
import dev.tenure.Id;

/** A hot context with escrow counters. */
@Context
public class Budget {
  @Id private final String id;
  private final int maxOrderCount;
  private int orderCount;
  private long revenue;

  Budget(String id, int maxOrderCount) {
    this.id = id;
    this.maxOrderCount = maxOrderCount;
  }

  public String getId() {
    return id;
  }

  public long getRevenue() {
    return revenue;
  }

  void addOrder(long price) {
    if (orderCount >= maxOrderCount) {
      throw new OrderException(OrderException.Reason.BUDGET_EXHAUSTED);
    }
    orderCount++;
    revenue += price;
  }

  void removeOrder(long price) {
    orderCount--;
    revenue -= price;
  }

  boolean hasCapacity(int count) {
    return orderCount <= maxOrderCount - count;
  }
}
