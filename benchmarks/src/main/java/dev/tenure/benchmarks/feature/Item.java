package dev.tenure.benchmarks.feature;

import dev.tenure.Context;
import dev.tenure.Id;

/** A small context that a {@link Shop} creates, changes and deletes in bulk. */
@Context
public class Item {
  private static final int MAX_SALE_COUNT = 1_000_000_000;

  @Id private final String id;
  private int saleCount;

  public Item(String id) {
    this.id = id;
  }

  public int getSaleCount() {
    return saleCount;
  }

  public void recordSale() {
    if (saleCount >= MAX_SALE_COUNT) {
      throw new IllegalStateException("item " + id + " has reached " + MAX_SALE_COUNT + " sales");
    }
    saleCount++;
  }
}
