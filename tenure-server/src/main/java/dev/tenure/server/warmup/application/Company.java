package dev.tenure.server.warmup.application;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The root of the ownership graph, and the target of the events that span shards. */
@Context
public class Company {
  /** A value that holds contexts. */
  public record Registration(Customer customer, List<Warehouse> warehouses) {}

  @Id private final String id;
  private final Map<String, Warehouse> warehouses = new HashMap<>();
  private final List<Exchange> exchanges = new ArrayList<>();

  public Company(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public void addWarehouse(Warehouse warehouse) {
    warehouses.put(warehouse.getId(), warehouse);
  }

  public void addExchange(Exchange exchange) {
    exchanges.add(exchange);
  }

  public List<Merchant.Bill> sellArticles(Customer customer, List<Article> articles) {
    Exchange.Receipt receipt = exchanges.getFirst().sellArticles(customer.getId(), articles);
    customer.addReceipt(receipt);
    return receipt.getBills();
  }

  public void createCustomers(List<Customer.Definition> definitions) {
    for (Customer.Definition definition : definitions) {
      if (Tenure.findContext(Customer.class, definition.id()).isEmpty()) {
        var _ = new Customer(definition);
      }
    }
  }

  public void registerCustomers(List<Registration> registrations) {
    for (Registration registration : registrations) {
      for (Warehouse warehouse : registration.warehouses()) {
        warehouse.addCustomer(registration.customer());
      }
    }
  }

  /** Adds or removes an ownership edge. */
  public int toggleRegistration(Customer customer, Warehouse warehouse) {
    if (!customer.isRegisteredAt(warehouse.getId())) {
      warehouse.addCustomer(customer);
    } else if (hasOrder(customer, warehouse)) {
      throw new OrderException(OrderException.Reason.DUPLICATE_ORDER);
    } else {
      warehouse.removeCustomer(customer);
    }
    return customer.incrementVersion();
  }

  public int placeOrder(Customer customer, Lot lot) {
    addOrder(customer, lot);
    return customer.incrementVersion();
  }

  public int cancelOrder(Customer customer, Lot lot) {
    removeOrder(customer, lot);
    return customer.incrementVersion();
  }

  public int replaceOrder(Customer customer, Lot from, Lot to) {
    removeOrder(customer, from);
    addOrder(customer, to);
    return customer.incrementVersion();
  }

  public void transferBalance(Customer from, Customer to, long amount) {
    from.withdraw(amount);
    to.deposit(amount);
  }

  private static boolean hasOrder(Customer customer, Warehouse warehouse) {
    for (Offer order : customer.listOrders()) {
      if (order.warehouseId().equals(warehouse.getId())) {
        return true;
      }
    }
    return false;
  }

  private static void addOrder(Customer customer, Lot lot) {
    Offer offer = lot.getOffer();
    if (!customer.isRegisteredAt(offer.warehouseId())) {
      throw new OrderException(OrderException.Reason.NOT_REGISTERED);
    }
    customer.addOrder(offer);
    findProduct(offer).sellItem(lot, customer.getId());
    findBudget(offer).addOrder(offer.price());
  }

  private static void removeOrder(Customer customer, Lot lot) {
    Offer offer = lot.getOffer();
    customer.removeOrder(offer.lotId());
    findProduct(offer).returnItem(lot, customer.getId());
    Budget budget = findBudget(offer);
    budget.removeOrder(offer.price());
    if (lot.hasNotes() && budget.hasCapacity(2)) {
      Tenure.sendEvent(Tenure.getRef(customer), Customer::setStatus, "notified");
    }
  }

  private static Product findProduct(Offer offer) {
    return Tenure.findContext(Product.class, offer.productId()).orElseThrow();
  }

  private static Budget findBudget(Offer offer) {
    return Tenure.findContext(Warehouse.class, offer.warehouseId()).orElseThrow().getBudget();
  }
}
