package dev.tenure.benchmarks.tpcc;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A warehouse, which owns its districts and its stock. */
@Context
public class Warehouse {
  static final int DISTRICT_COUNT = 10;
  static final int TAX_PERCENT = 8;

  @Id private final String id;
  private final int taxPercent;
  private final List<District> districts = new ArrayList<>();
  private final Map<Integer, Stock> stockByItem = new HashMap<>();
  private long revenueCents;

  public Warehouse(String id, int taxPercent) {
    this.id = id;
    this.taxPercent = taxPercent;
    for (int number = 0; number < DISTRICT_COUNT; number++) {
      districts.add(new District(id + "-" + number, District.TAX_PERCENT));
    }
  }

  public void addStock(List<Integer> items) {
    for (int item : items) {
      stockByItem.put(item, new Stock(id + "-" + item, Stock.computePriceCents(item)));
    }
  }

  public long getRevenueCents() {
    return revenueCents;
  }

  String getId() {
    return id;
  }

  int getTaxPercent() {
    return taxPercent;
  }

  void addRevenue(long cents) {
    revenueCents += cents;
  }
}
