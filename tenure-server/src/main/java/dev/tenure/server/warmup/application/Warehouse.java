package dev.tenure.server.warmup.application;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The root of a subtree, with a large ordered collection of shared members. */
@Context
public class Warehouse {
  /** The result of a read of the subtree. */
  public record Audit(long revenue, int unlistedSaleCount) {}

  @Id private final String id;
  private final Budget budget;
  private final Map<String, Product> products = new HashMap<>();
  private final NavigableMap<String, Customer> customers = new TreeMap<>();
  private final NavigableMap<Integer, Offer> shipments = new TreeMap<>();
  private int nextShipmentNumber;

  public Warehouse(String id, int maxOrderCount) {
    this.id = id;
    this.budget = new Budget(id, maxOrderCount);
  }

  public void addProduct(List<Offer> offers, int lotCapacity) {
    String productId = offers.getFirst().productId();
    if (!products.containsKey(productId)) {
      products.put(productId, new Product(productId, offers, lotCapacity));
    }
  }

  public Audit auditSales() {
    int unlistedSaleCount = 0;
    for (Product product : products.values()) {
      unlistedSaleCount += product.countUnlistedSales();
    }
    return new Audit(budget.getRevenue(), unlistedSaleCount);
  }

  public List<String> listCustomerIds(String previousId, int limit) {
    List<String> page = new ArrayList<>();
    for (String customerId : customers.tailMap(previousId, false).keySet()) {
      if (page.size() >= limit) {
        break;
      }
      page.add(customerId);
    }
    return page;
  }

  /** Reads a counter exactly, so concurrent calls conflict. */
  public int replaceOldestShipment(Lot lot, int maxShipmentCount) {
    shipments.put(nextShipmentNumber, lot.getOffer());
    if (shipments.size() > maxShipmentCount) {
      shipments.remove(shipments.firstKey());
    }
    return nextShipmentNumber++;
  }

  String getId() {
    return id;
  }

  Budget getBudget() {
    return budget;
  }

  void addCustomer(Customer customer) {
    customers.put(customer.getId(), customer);
    customer.addWarehouse(id);
  }

  void removeCustomer(Customer customer) {
    customer.removeWarehouse(id);
    customers.remove(customer.getId());
  }
}
