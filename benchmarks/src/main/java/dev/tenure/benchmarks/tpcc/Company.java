package dev.tenure.benchmarks.tpcc;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The owner of all warehouses, and the target of TPC-C's New-Order and Payment transactions. */
@Context
public class Company {
  /** A requested order line. It is remote if the stock is in another warehouse than the order. */
  public record Line(Stock stock, int quantity, boolean isRemote) {}

  /** The result of New-Order. */
  public record Receipt(long orderId, long totalCents) {}

  @Id private final String id;
  private final Map<String, Warehouse> warehouses = new HashMap<>();

  public Company(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public void adoptWarehouse(Warehouse warehouse) {
    warehouses.put(warehouse.getId(), warehouse);
  }

  public Receipt placeOrder(
      District district, Warehouse warehouse, Customer customer, List<Line> lines) {
    List<District.OrderLine> orderLines = new ArrayList<>();
    long subtotalCents = 0;
    for (Line line : lines) {
      long amountCents = line.stock().takeItems(line.quantity(), line.isRemote());
      orderLines.add(new District.OrderLine(line.stock().getId(), line.quantity(), amountCents));
      subtotalCents += amountCents;
    }
    long orderId =
        district.addOrder(new District.Order(customer.getId(), Tenure.getTime(), orderLines));
    int taxPercent = warehouse.getTaxPercent() + district.getTaxPercent();
    return new Receipt(
        orderId, computeTotalCents(subtotalCents, customer.getDiscountPercent(), taxPercent));
  }

  /** Returns the customer's new balance. */
  public long acceptPayment(
      District district, Warehouse warehouse, Customer customer, int paymentId, long cents) {
    warehouse.addRevenue(cents);
    district.recordPayment(
        paymentId, new District.HistoryEntry(customer.getId(), Tenure.getTime(), cents));
    return customer.recordPayment(cents);
  }

  static long computeTotalCents(long subtotalCents, int discountPercent, int taxPercent) {
    return subtotalCents * (100 - discountPercent) * (100 + taxPercent) / 10_000;
  }
}
