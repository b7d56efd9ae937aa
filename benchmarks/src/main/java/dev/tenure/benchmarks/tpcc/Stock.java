package dev.tenure.benchmarks.tpcc;

import dev.tenure.Context;
import dev.tenure.Id;

/** One item in one warehouse. It has a copy of the item's price, which never changes. */
@Context
public class Stock {
  static final int INITIAL_QUANTITY = 50;
  static final int MIN_QUANTITY = 10;
  static final int RESTOCK_QUANTITY = 91;

  /** The mutable columns of a stock row. */
  public record State(int quantity, long soldQuantity, int orderCount, int remoteOrderCount) {}

  @Id private final String id;
  private final long priceCents;
  private int quantity = INITIAL_QUANTITY;
  private long soldQuantity;
  private int orderCount;
  private int remoteOrderCount;

  Stock(String id, long priceCents) {
    this.id = id;
    this.priceCents = priceCents;
  }

  public State getState() {
    return new State(quantity, soldQuantity, orderCount, remoteOrderCount);
  }

  static long computePriceCents(int item) {
    return 100 + item * 37L % 9_901;
  }

  String getId() {
    return id;
  }

  /** Returns the price of {@code orderedQuantity} items, in cents. */
  long takeItems(int orderedQuantity, boolean isRemote) {
    quantity -= orderedQuantity;
    if (quantity < MIN_QUANTITY) {
      quantity += RESTOCK_QUANTITY;
    }
    soldQuantity += orderedQuantity;
    orderCount++;
    if (isRemote) {
      remoteOrderCount++;
    }
    return orderedQuantity * priceCents;
  }
}
