package dev.tenure.server.warmup.application;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An inner context of the ownership graph, with an escrow counter. */
@Context
public class Product {
  @Id private final String id;
  private final int capacity;
  private final Map<String, Lot> lots = new HashMap<>();
  private int soldCount;

  Product(String id, List<Offer> offers, int lotCapacity) {
    this.id = id;
    this.capacity = offers.size() * lotCapacity - 1;
    for (Offer offer : offers) {
      lots.put(offer.lotId(), new Lot(offer, lotCapacity));
    }
  }

  public String getId() {
    return id;
  }

  void sellItem(Lot lot, String customerId) {
    lot.addBuyer(customerId);
    if (soldCount >= capacity) {
      throw new OrderException(OrderException.Reason.OUT_OF_STOCK);
    }
    soldCount++;
  }

  void returnItem(Lot lot, String customerId) {
    lot.removeBuyer(customerId);
    soldCount--;
  }

  int countUnlistedSales() {
    int count = soldCount;
    for (Lot lot : lots.values()) {
      count -= lot.getSoldCount();
    }
    return count;
  }
}
