package dev.tenure.benchmarks.tpcc;

import dev.tenure.Ref;
import java.util.List;

/** The input of one transaction. Warehouses, districts, customers and items are numbered from 0. */
sealed interface TpccRequest {
  DistrictKey district();

  record DistrictKey(int warehouse, int number) {
    Ref<District> toRef() {
      return Ref.of(District.class, warehouse + "-" + number);
    }
  }

  record CustomerKey(DistrictKey district, int number) {
    Ref<Customer> toRef() {
      return Ref.of(Customer.class, district.warehouse() + "-" + district.number() + "-" + number);
    }
  }

  record StockKey(int warehouse, int item) {
    Ref<Stock> toRef() {
      return Ref.of(Stock.class, warehouse + "-" + item);
    }
  }

  record Line(StockKey stock, int quantity, boolean isRemote) {}

  /** An order, whose lines are sorted by stock. It must be rejected if it names an unknown item. */
  record NewOrder(
      DistrictKey district, CustomerKey customer, List<Line> lines, boolean hasUnknownItem)
      implements TpccRequest {}

  record Payment(DistrictKey district, CustomerKey customer, long cents) implements TpccRequest {}
}
