package dev.tenure.benchmarks.tpcc;

import static dev.tenure.client.TenureClient.asContext;

import dev.tenure.Ref;
import dev.tenure.benchmarks.harness.LoadOptions;
import dev.tenure.benchmarks.postgres.SqlCall;
import dev.tenure.benchmarks.postgres.SqlSession;
import dev.tenure.benchmarks.scenario.BulkEvents;
import dev.tenure.benchmarks.scenario.History;
import dev.tenure.benchmarks.scenario.SqlScenario;
import dev.tenure.benchmarks.tpcc.TpccRequest.CustomerKey;
import dev.tenure.benchmarks.tpcc.TpccRequest.DistrictKey;
import dev.tenure.benchmarks.tpcc.TpccRequest.Line;
import dev.tenure.benchmarks.tpcc.TpccRequest.NewOrder;
import dev.tenure.benchmarks.tpcc.TpccRequest.Payment;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** TPC-C's New-Order and Payment. docs/benchmarks.md lists the departures from the standard. */
public final class TpccScenario implements SqlScenario {
  private static final Ref<Company> COMPANY = Ref.of(Company.class, "company");
  private static final int STOCK_BATCH_SIZE = 250;

  private final TpccGenerator generator;

  public TpccScenario(LoadOptions load, int warehouseCount) {
    if (warehouseCount < 1) {
      throw new IllegalArgumentException("--warehouses must be positive, got " + warehouseCount);
    }
    generator =
        new TpccGenerator(
            warehouseCount, load.scaleCount(300, 10), load.scaleCount(10_000, 100), load.seed);
  }

  @Override
  public void loadData(TenureClient client) {
    int windowSize = generator.warehouseCount();
    BulkEvents.runEvent(client, () -> client.submitCreate(Company::new, COMPANY.getId()));
    BulkEvents.runEvents(
        client,
        windowSize,
        streamWarehouses(),
        warehouse -> client.submitCreate(Warehouse::new, warehouse.getId(), Warehouse.TAX_PERCENT));
    BulkEvents.runEvents(
        client,
        windowSize,
        streamWarehouses(),
        warehouse -> client.submit(COMPANY, Company::adoptWarehouse, asContext(warehouse)));
    BulkEvents.runEvents(
        client,
        windowSize,
        generator.streamDistricts().sorted(Comparator.comparingInt(DistrictKey::number)),
        district ->
            client.submit(
                district.toRef(), District::addCustomers, generator.customersPerDistrict()));
    for (List<Integer> items :
        BulkEvents.streamIndexes(generator.itemCount())
            .gather(Gatherers.windowFixed(STOCK_BATCH_SIZE))
            .toList()) {
      BulkEvents.runEvents(
          client,
          windowSize,
          streamWarehouses(),
          warehouse -> client.submit(warehouse, Warehouse::addStock, items));
    }
  }

  @Override
  public void loadTables(SqlSession session) throws IOException, SQLException {
    session.executeScript(TpccScenario.class, "schema.sql");
    session.execute(
        "CALL create_warehouses(%s, %s, %s)"
            .formatted(
                generator.warehouseCount(),
                generator.customersPerDistrict(),
                generator.itemCount()));
  }

  @Override
  public String getOperationName(int index) {
    return generator.sampleRequest(index) instanceof NewOrder ? "new_order" : "payment";
  }

  @Override
  public CompletableFuture<? extends Outcome<?>> submitEvent(TenureClient client, int index) {
    TpccRequest request = generator.sampleRequest(index);
    District district = asContext(request.district().toRef());
    Warehouse warehouse = asContext(getWarehouseRef(request.district().warehouse()));
    return switch (request) {
      case NewOrder order ->
          client.submit(
              COMPANY,
              Company::placeOrder,
              district,
              warehouse,
              asContext(order.customer().toRef()),
              convertLines(order));
      case Payment payment ->
          client.submit(
              COMPANY,
              Company::acceptPayment,
              district,
              warehouse,
              asContext(payment.customer().toRef()),
              index,
              payment.cents());
    };
  }

  @Override
  public SqlCall createCall(int index) {
    return switch (generator.sampleRequest(index)) {
      case NewOrder(DistrictKey district, CustomerKey customer, List<Line> lines, _) ->
          new SqlCall(
              "SELECT * FROM place_order(?, ?, ?, ?, ?, ?)",
              List.of(
                  district.warehouse(),
                  district.number(),
                  customer.number(),
                  lines.stream().mapToInt(line -> line.stock().warehouse()).toArray(),
                  lines.stream().mapToInt(line -> line.stock().item()).toArray(),
                  lines.stream().mapToInt(Line::quantity).toArray()),
              row -> new Company.Receipt(row.getLong(1), row.getLong(2)));
      case Payment(DistrictKey district, CustomerKey customer, long cents) ->
          new SqlCall(
              "SELECT accept_payment(?, ?, ?, ?, ?, ?)",
              List.of(
                  district.warehouse(),
                  district.number(),
                  customer.district().warehouse(),
                  customer.district().number(),
                  customer.number(),
                  cents),
              row -> row.getLong(1));
    };
  }

  @Override
  public void checkResults(TenureClient client, History history) {
    new TpccChecker(generator, history)
        .checkState(
            BulkEvents.runEvents(
                client,
                BulkEvents.SMALL_EVENT_WINDOW,
                streamWarehouses(),
                warehouse -> client.submit(warehouse, Warehouse::getRevenueCents)),
            BulkEvents.runEvents(
                client,
                BulkEvents.LARGE_EVENT_WINDOW,
                generator.streamDistricts(),
                district -> client.submit(district.toRef(), District::auditOrders)),
            BulkEvents.runEvents(
                client,
                BulkEvents.SMALL_EVENT_WINDOW,
                generator.streamCustomers(),
                customer -> client.submit(customer.toRef(), Customer::getState)),
            BulkEvents.runEvents(
                client,
                BulkEvents.SMALL_EVENT_WINDOW,
                generator.streamStock(),
                stock -> client.submit(stock.toRef(), Stock::getState)));
  }

  @Override
  public void checkTables(SqlSession session, History history) throws SQLException {
    new TpccChecker(generator, history)
        .checkState(
            session.queryRows(
                "SELECT sum(cents) FROM warehouse_revenues GROUP BY warehouse_id ORDER BY warehouse_id",
                row -> row.getLong(1)),
            session.queryRows("TABLE district_audits", TpccScenario::readAudit),
            session.queryRows(
                "SELECT balance_cents, paid_cents, payment_count FROM customers ORDER BY warehouse_id, district_id, id",
                row -> new Customer.State(row.getLong(1), row.getLong(2), row.getInt(3))),
            session.queryRows(
                "SELECT quantity, sold_quantity, order_count, remote_order_count FROM stock ORDER BY warehouse_id, item_id",
                row ->
                    new Stock.State(row.getInt(1), row.getLong(2), row.getInt(3), row.getInt(4))));
  }

  private static District.Audit readAudit(ResultSet row) throws SQLException {
    return new District.Audit(
        row.getLong("last_order_id"),
        row.getLong("max_order_id"),
        row.getLong("order_count"),
        row.getLong("min_new_order_id"),
        row.getLong("max_new_order_id"),
        row.getLong("new_order_count"),
        row.getLong("order_line_count"),
        row.getLong("revenue_cents"),
        row.getLong("history_cents"));
  }

  private static List<Company.Line> convertLines(NewOrder order) {
    return order.lines().stream()
        .map(line ->
            new Company.Line(asContext(line.stock().toRef()), line.quantity(), line.isRemote()))
        .toList();
  }

  private Stream<Ref<Warehouse>> streamWarehouses() {
    return BulkEvents.streamIndexes(generator.warehouseCount()).map(TpccScenario::getWarehouseRef);
  }

  private static Ref<Warehouse> getWarehouseRef(int warehouse) {
    return Ref.of(Warehouse.class, Integer.toString(warehouse));
  }
}
