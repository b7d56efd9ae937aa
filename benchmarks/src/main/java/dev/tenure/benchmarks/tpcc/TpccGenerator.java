package dev.tenure.benchmarks.tpcc;

import dev.tenure.benchmarks.scenario.BulkEvents;
import dev.tenure.benchmarks.scenario.Scenario;
import dev.tenure.benchmarks.tpcc.TpccRequest.CustomerKey;
import dev.tenure.benchmarks.tpcc.TpccRequest.DistrictKey;
import dev.tenure.benchmarks.tpcc.TpccRequest.Line;
import dev.tenure.benchmarks.tpcc.TpccRequest.NewOrder;
import dev.tenure.benchmarks.tpcc.TpccRequest.Payment;
import dev.tenure.benchmarks.tpcc.TpccRequest.StockKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The keys of a TPC-C database, in primary key order, and requests with TPC-C's distributions. */
record TpccGenerator(int warehouseCount, int customersPerDistrict, int itemCount, long seed) {
  private static final int REMOTE_PAYMENT_PERCENT = 15;
  private static final int REMOTE_LINE_PERCENT = 1;
  private static final int UNKNOWN_ITEM_PERCENT = 1;
  private static final Comparator<Line> STOCK_ORDER =
      Comparator.<Line>comparingInt(line -> line.stock().warehouse())
          .thenComparingInt(line -> line.stock().item());

  Stream<DistrictKey> streamDistricts() {
    return BulkEvents.streamIndexes(warehouseCount * Warehouse.DISTRICT_COUNT)
        .map(index ->
            new DistrictKey(index / Warehouse.DISTRICT_COUNT, index % Warehouse.DISTRICT_COUNT));
  }

  Stream<CustomerKey> streamCustomers() {
    return streamDistricts()
        .flatMap(district ->
            BulkEvents.streamIndexes(customersPerDistrict)
                .map(number -> new CustomerKey(district, number)));
  }

  Stream<StockKey> streamStock() {
    return BulkEvents.streamIndexes(warehouseCount * itemCount)
        .map(index -> new StockKey(index / itemCount, index % itemCount));
  }

  /** Returns a New-Order or a Payment, with equal probability. */
  TpccRequest sampleRequest(int index) {
    RandomGenerator random = Scenario.createRandom(seed, index);
    DistrictKey district = sampleDistrict(random, random.nextInt(warehouseCount));
    if (random.nextBoolean()) {
      return sampleNewOrder(random, district);
    }
    DistrictKey customerDistrict =
        random.nextInt(100) < REMOTE_PAYMENT_PERCENT
            ? sampleDistrict(random, sampleOtherWarehouse(random, district))
            : district;
    return new Payment(
        district, sampleCustomer(random, customerDistrict), random.nextLong(100, 500_001));
  }

  private NewOrder sampleNewOrder(RandomGenerator random, DistrictKey district) {
    boolean hasUnknownItem = random.nextInt(100) < UNKNOWN_ITEM_PERCENT;
    List<Line> lines = new ArrayList<>();
    for (int remainingCount = random.nextInt(5, 16); remainingCount > 0; remainingCount--) {
      int warehouse =
          random.nextInt(100) < REMOTE_LINE_PERCENT
              ? sampleOtherWarehouse(random, district)
              : district.warehouse();
      int item =
          hasUnknownItem && remainingCount == 1
              ? itemCount
              : sampleNonUniform(random, itemCount / 12, itemCount);
      lines.add(
          new Line(
              new StockKey(warehouse, item),
              random.nextInt(1, 11),
              warehouse != district.warehouse()));
    }
    lines.sort(STOCK_ORDER);
    return new NewOrder(district, sampleCustomer(random, district), lines, hasUnknownItem);
  }

  private static DistrictKey sampleDistrict(RandomGenerator random, int warehouse) {
    return new DistrictKey(warehouse, random.nextInt(Warehouse.DISTRICT_COUNT));
  }

  private CustomerKey sampleCustomer(RandomGenerator random, DistrictKey district) {
    return new CustomerKey(
        district, sampleNonUniform(random, customersPerDistrict / 2, customersPerDistrict));
  }

  private int sampleOtherWarehouse(RandomGenerator random, DistrictKey district) {
    return warehouseCount == 1
        ? 0
        : (district.warehouse() + random.nextInt(1, warehouseCount)) % warehouseCount;
  }

  /**
   * TPC-C's NURand, whose mask has as many values as the largest power of two within {@code
   * maskLimit}. At the standard sizes, these are 1,024 for customers and 8,192 for items.
   */
  private static int sampleNonUniform(RandomGenerator random, int maskLimit, int count) {
    return (random.nextInt(Integer.highestOneBit(maskLimit)) | random.nextInt(count)) % count;
  }
}
