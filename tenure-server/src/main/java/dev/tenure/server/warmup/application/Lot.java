package dev.tenure.server.warmup.application;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A leaf context with a set whose size is bounded, a list and a flag. */
@Context
public class Lot {
  /** The result of a small read. */
  public record Stock(int soldCount, int capacity) {}

  private static final int MAX_NOTE_COUNT = 4;

  @Id private final String id;
  private final Offer offer;
  private final Set<String> buyerIds = new HashSet<>();
  private final List<String> notes = new ArrayList<>();
  private int capacity;
  private boolean isOnSale = true;

  Lot(Offer offer, int capacity) {
    this.id = offer.lotId();
    this.offer = offer;
    this.capacity = capacity;
  }

  public Stock getStock() {
    return new Stock(buyerIds.size(), capacity + notes.size());
  }

  public List<String> listBuyerIds() {
    List<String> sortedIds = new ArrayList<>(buyerIds);
    sortedIds.sort(null);
    return sortedIds;
  }

  public void setCapacity(int newCapacity) {
    if (buyerIds.size() > newCapacity) {
      throw new IllegalArgumentException(id + " has more buyers than capacity " + newCapacity);
    }
    capacity = newCapacity;
    isOnSale = newCapacity > 0;
  }

  public void addNote(String note) {
    if (!notes.contains(note)) {
      notes.add(note);
    }
    if (notes.size() > MAX_NOTE_COUNT) {
      notes.removeFirst();
    }
  }

  Offer getOffer() {
    return offer;
  }

  int getSoldCount() {
    return buyerIds.size();
  }

  boolean hasNotes() {
    return !notes.isEmpty();
  }

  void addBuyer(String customerId) {
    if (!isOnSale || buyerIds.size() >= capacity) {
      throw new OrderException(OrderException.Reason.OUT_OF_STOCK);
    }
    buyerIds.add(customerId);
  }

  void removeBuyer(String customerId) {
    buyerIds.remove(customerId);
  }
}
