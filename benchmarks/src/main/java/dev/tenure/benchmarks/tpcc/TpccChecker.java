package dev.tenure.benchmarks.tpcc;

import static dev.tenure.benchmarks.scenario.ViolationException.requireEqual;

import dev.tenure.benchmarks.scenario.BulkEvents;
import dev.tenure.benchmarks.scenario.History;
import dev.tenure.benchmarks.scenario.ViolationException;
import dev.tenure.benchmarks.tpcc.TpccRequest.CustomerKey;
import dev.tenure.benchmarks.tpcc.TpccRequest.DistrictKey;
import dev.tenure.benchmarks.tpcc.TpccRequest.Line;
import dev.tenure.benchmarks.tpcc.TpccRequest.NewOrder;
import dev.tenure.benchmarks.tpcc.TpccRequest.Payment;
import dev.tenure.benchmarks.tpcc.TpccRequest.StockKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Compares every row with what the committed requests imply. That subsumes the consistency
 * conditions of TPC-C that New-Order and Payment can violate: a warehouse's revenue equals that of
 * its districts and of their history, order ids have no gaps, and no order line is missing.
 */
final class TpccChecker {
  private final TpccGenerator generator;
  private final Map<DistrictKey, List<History.Answer>> ordersByDistrict = new HashMap<>();
  private final Map<DistrictKey, Long> lineCounts = new HashMap<>();
  private final Map<DistrictKey, Long> districtRevenues = new HashMap<>();
  private final Map<Integer, Long> warehouseRevenues = new HashMap<>();
  private final Map<CustomerKey, LongSummaryStatistics> payments = new HashMap<>();
  private final Map<StockKey, LongSummaryStatistics> soldQuantities = new HashMap<>();
  private final Map<StockKey, Integer> remoteOrderCounts = new HashMap<>();

  /** Checks the answers in {@code history}, and derives the expected state. */
  TpccChecker(TpccGenerator generator, History history) {
    this.generator = generator;
    for (History.Answer rejection : history.rejections()) {
      if (!(generator.sampleRequest(rejection.index()) instanceof NewOrder order
          && order.hasUnknownItem())) {
        throw new ViolationException("a valid request was rejected: " + rejection);
      }
    }
    for (History.Answer commit : history.commits()) {
      switch (generator.sampleRequest(commit.index())) {
        case NewOrder order -> applyOrder(order, commit);
        case Payment payment -> applyPayment(payment);
      }
    }
    for (List<History.Answer> orders : ordersByDistrict.values()) {
      History.requireSequence(orders, order -> order.getValue(Company.Receipt.class).orderId());
    }
  }

  /** Checks the final state. Each list is in the key order of {@link TpccGenerator}. */
  void checkState(
      List<Long> revenues,
      List<District.Audit> districts,
      List<Customer.State> customers,
      List<Stock.State> stock) {
    checkRows(
        BulkEvents.streamIndexes(generator.warehouseCount()),
        warehouse -> warehouseRevenues.getOrDefault(warehouse, 0L),
        revenues);
    checkRows(generator.streamDistricts(), this::predictDistrict, districts);
    checkRows(generator.streamCustomers(), this::predictCustomer, customers);
    checkRows(generator.streamStock(), this::predictStock, stock);
  }

  private static <K, R> void checkRows(
      Stream<K> keyStream, Function<K, R> expectedRow, List<R> rows) {
    List<K> keys = keyStream.toList();
    requireEqual("the number of rows", keys.size(), rows.size());
    for (int index = 0; index < keys.size(); index++) {
      requireEqual(
          "the row of " + keys.get(index), expectedRow.apply(keys.get(index)), rows.get(index));
    }
  }

  private void applyOrder(NewOrder order, History.Answer commit) {
    if (order.hasUnknownItem()) {
      throw new ViolationException("an order with an unknown item committed: " + commit);
    }
    ordersByDistrict.computeIfAbsent(order.district(), _ -> new ArrayList<>()).add(commit);
    lineCounts.merge(order.district(), (long) order.lines().size(), Long::sum);
    long subtotalCents = 0;
    for (Line line : order.lines()) {
      soldQuantities
          .computeIfAbsent(line.stock(), _ -> new LongSummaryStatistics())
          .accept(line.quantity());
      remoteOrderCounts.merge(line.stock(), line.isRemote() ? 1 : 0, Integer::sum);
      subtotalCents += line.quantity() * Stock.computePriceCents(line.stock().item());
    }
    requireEqual(
        "the total of request " + commit.index(),
        Company.computeTotalCents(
            subtotalCents, Customer.DISCOUNT_PERCENT, Warehouse.TAX_PERCENT + District.TAX_PERCENT),
        commit.getValue(Company.Receipt.class).totalCents());
  }

  private void applyPayment(Payment payment) {
    warehouseRevenues.merge(payment.district().warehouse(), payment.cents(), Long::sum);
    districtRevenues.merge(payment.district(), payment.cents(), Long::sum);
    payments
        .computeIfAbsent(payment.customer(), _ -> new LongSummaryStatistics())
        .accept(payment.cents());
  }

  private District.Audit predictDistrict(DistrictKey district) {
    long orderCount = ordersByDistrict.getOrDefault(district, List.of()).size();
    long revenueCents = districtRevenues.getOrDefault(district, 0L);
    return new District.Audit(
        orderCount,
        orderCount,
        orderCount,
        Math.min(1, orderCount),
        orderCount,
        orderCount,
        lineCounts.getOrDefault(district, 0L),
        revenueCents,
        revenueCents);
  }

  private Customer.State predictCustomer(CustomerKey customer) {
    LongSummaryStatistics paid = payments.getOrDefault(customer, new LongSummaryStatistics());
    return new Customer.State(-paid.getSum(), paid.getSum(), (int) paid.getCount());
  }

  /**
   * Restocking keeps the quantity within 91 consecutive values, whatever the order of the sales.
   */
  private Stock.State predictStock(StockKey stock) {
    LongSummaryStatistics sold = soldQuantities.getOrDefault(stock, new LongSummaryStatistics());
    int quantity =
        Stock.MIN_QUANTITY
            + Math.floorMod(
                Stock.INITIAL_QUANTITY - Stock.MIN_QUANTITY - sold.getSum(),
                Stock.RESTOCK_QUANTITY);
    return new Stock.State(
        quantity, sold.getSum(), (int) sold.getCount(), remoteOrderCounts.getOrDefault(stock, 0));
  }
}
