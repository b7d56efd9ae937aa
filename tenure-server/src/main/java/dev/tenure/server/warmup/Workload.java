package dev.tenure.server.warmup;

import static dev.tenure.client.TenureClient.asContext;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.server.warmup.application.Article;
import dev.tenure.server.warmup.application.Budget;
import dev.tenure.server.warmup.application.Company;
import dev.tenure.server.warmup.application.Customer;
import dev.tenure.server.warmup.application.Exchange;
import dev.tenure.server.warmup.application.Lot;
import dev.tenure.server.warmup.application.Merchant;
import dev.tenure.server.warmup.application.Offer;
import dev.tenure.server.warmup.application.OrderException;
import dev.tenure.server.warmup.application.Product;
import dev.tenure.server.warmup.application.Warehouse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The requests of the warm-up, in a closed loop. One thread calls all methods. */
final class Workload {
  /** The top-level classes of the application. */
  static final List<Class<?>> APPLICATION_CLASSES =
      List.of(
          Article.class,
          Budget.class,
          Company.class,
          Customer.class,
          Exchange.class,
          Lot.class,
          Merchant.class,
          Offer.class,
          OrderException.class,
          Product.class,
          Warehouse.class);

  static final Ref<Company> COMPANY = Ref.of(Company.class, "company");

  private static final int WAREHOUSE_COUNT = 12;
  private static final int PRODUCTS_PER_WAREHOUSE = 16;
  private static final int LOTS_PER_PRODUCT = 3;
  private static final int LOT_CAPACITY = 40;
  private static final int MAX_WAREHOUSE_ORDER_COUNT = 1_200;
  private static final long CREDIT_LIMIT = 500;
  private static final int MAX_CONCURRENCY = 32;

  /** New customers keep the caches missing, and each batch is a bulk import. */
  private static final int NEW_CUSTOMERS_PER_BATCH = 60;

  private enum BatchKind {
    MIXED,

    /** A race for the budget of one warehouse, whose shard coordinates it. */
    RACE,

    /** See {@link SalesWorkload}. */
    SALES,

    /**
     * All events at once, to one shard, which fills its windows and queues. Compiled code that has
     * never seen a backlog would be discarded at the first real one, when speed is needed most.
     */
    BURST,

    /** Orders at one warehouse, while its budget is split into shares and its products move. */
    SPREADING
  }

  private static final List<BatchKind> BATCH_KINDS =
      List.of(
          BatchKind.MIXED,
          BatchKind.MIXED,
          BatchKind.RACE,
          BatchKind.SALES,
          BatchKind.BURST,
          BatchKind.SPREADING,
          BatchKind.MIXED,
          BatchKind.RACE,
          BatchKind.SALES);

  private static final Ref<Warehouse> CONTENDED_WAREHOUSE =
      Ref.of(Warehouse.class, "w" + WAREHOUSE_COUNT);
  private static final int MAX_CONTENDED_ORDER_COUNT = 48;
  private static final int CUSTOMERS_PER_CONTENDER = 3;

  private static final int SPREAD_WAREHOUSE_INDEX = WAREHOUSE_COUNT + 1;
  private static final Ref<Warehouse> SPREAD_WAREHOUSE =
      Ref.of(Warehouse.class, "w" + SPREAD_WAREHOUSE_INDEX);
  private static final int MAX_SPREAD_ORDER_COUNT = 1_000_000;
  private static final int SPREADING_SAMPLE_SIZE = 64;

  /** An audit of the spread products reads snapshots of several shards. */
  private static final int SPREAD_EVENTS_PER_AUDIT = 32;

  /** So few shards order there that each reads the budget often enough for a standing copy. */
  private static final int SPREAD_CUSTOMER_SHARD_COUNT = 4;

  private record Order(int customerIndex, Ref<Lot> lot) {}

  private final PrivateCluster cluster;
  private final TenureClient client;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<Order> openOrders = new ConcurrentLinkedQueue<>();
  private final Queue<Order> contendedOrders = new ConcurrentLinkedQueue<>();
  private final Queue<Order> spreadOrders = new ConcurrentLinkedQueue<>();
  private final List<Integer> spreadCustomerIndexes = new ArrayList<>();
  private final AtomicInteger committedCount = new AtomicInteger();
  private final SalesWorkload sales;
  private int customerCount;
  private int batchCount;

  /** Creates the contexts on the empty {@code cluster}, to which {@code client} is connected. */
  Workload(PrivateCluster cluster, TenureClient client) {
    this.cluster = cluster;
    this.client = client.withDirectCallbacks();
    client.create(Company::new, COMPANY.getId());
    for (int index = 0; index < WAREHOUSE_COUNT; index++) {
      createWarehouse(getWarehouse(index), index, MAX_WAREHOUSE_ORDER_COUNT);
    }
    createWarehouse(CONTENDED_WAREHOUSE, WAREHOUSE_COUNT, MAX_CONTENDED_ORDER_COUNT);
    createWarehouse(SPREAD_WAREHOUSE, SPREAD_WAREHOUSE_INDEX, MAX_SPREAD_ORDER_COUNT);
    sales = new SalesWorkload(this.client, random);
  }

  int getCommittedCount() {
    return committedCount.get();
  }

  /** Runs {@code eventCount} events at a random concurrency, and waits for their outcomes. */
  void runBatch(int eventCount) throws InterruptedException {
    addCustomers();
    BatchKind kind = BATCH_KINDS.get(batchCount++ % BATCH_KINDS.size());
    if (kind == BatchKind.SALES) {
      sales.startRound();
    } else if (kind == BatchKind.RACE) {
      // The first message of cache warming would otherwise discard the compiled code of all others.
      cluster.awaitWarmedCache();
    } else if (kind == BatchKind.SPREADING) {
      cluster.forceSpreading(client.getHashShard(SPREAD_WAREHOUSE), SPREADING_SAMPLE_SIZE);
    }
    int concurrency = kind == BatchKind.BURST ? eventCount : random.nextInt(2, MAX_CONCURRENCY + 1);
    Semaphore permits = new Semaphore(concurrency);
    for (int index = 0; index < eventCount; index++) {
      permits.acquire();
      var _ =
          submitEvent(kind)
              .whenComplete((outcome, _) -> {
                if (outcome instanceof Outcome.Committed) {
                  committedCount.incrementAndGet();
                }
                permits.release();
              });
    }
    permits.acquire(concurrency);
  }

  private void createWarehouse(Ref<Warehouse> warehouse, int warehouseIndex, int maxOrderCount) {
    client.create(Warehouse::new, warehouse.getId(), maxOrderCount);
    client.call(COMPANY, Company::addWarehouse, asContext(warehouse));
    List<CompletableFuture<Outcome<Void>>> outcomes = new ArrayList<>();
    // The audit of a larger warehouse reads a snapshot behind a gate, and any other takes access.
    boolean isLarge = warehouseIndex % 4 == 0 || warehouseIndex == SPREAD_WAREHOUSE_INDEX;
    int productCount = PRODUCTS_PER_WAREHOUSE * (isLarge ? 2 : 1);
    for (int index = 0; index < productCount; index++) {
      String productId = getProductId(warehouseIndex, index);
      Offer.Size size = new Offer.Size(index, 40 * index, index / 4.0, index % 2 == 0);
      List<Offer> offers =
          IntStream.range(0, LOTS_PER_PRODUCT)
              .mapToObj(lot ->
                  new Offer(productId + lot, productId, warehouse.getId(), 40L * (lot + 1), size))
              .toList();
      outcomes.add(client.submit(warehouse, Warehouse::addProduct, offers, LOT_CAPACITY));
    }
    outcomes.forEach(outcome -> outcome.join().getOrThrow());
  }

  private void addCustomers() {
    Map<Integer, List<Integer>> indexesByShard =
        IntStream.range(customerCount, customerCount + NEW_CUSTOMERS_PER_BATCH)
            .boxed()
            .collect(Collectors.groupingBy(index -> client.getHashShard(getCustomer(index))));
    customerCount += NEW_CUSTOMERS_PER_BATCH;
    indexesByShard.entrySet().stream()
        .map(entry -> importCustomers(client.withShard(entry.getKey()), entry.getValue()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private CompletableFuture<Outcome<Void>> importCustomers(
      TenureClient shardClient, List<Integer> indexes) {
    List<Customer.Definition> definitions = new ArrayList<>();
    List<Company.Registration> registrations = new ArrayList<>();
    for (int index : indexes) {
      Ref<Customer> customer = getCustomer(index);
      definitions.add(new Customer.Definition(customer.getId(), CREDIT_LIMIT));
      List<Warehouse> warehouses = new ArrayList<>();
      warehouses.add(asContext(getWarehouse(index)));
      if (index % 5 < 2) {
        warehouses.add(asContext(getWarehouse(0)));
      }
      if (index % CUSTOMERS_PER_CONTENDER == 0) {
        warehouses.add(asContext(CONTENDED_WAREHOUSE));
      }
      if (client.getHashShard(customer) < SPREAD_CUSTOMER_SHARD_COUNT) {
        warehouses.add(asContext(SPREAD_WAREHOUSE));
        spreadCustomerIndexes.add(index);
      }
      registrations.add(new Company.Registration(asContext(customer), warehouses));
    }
    return shardClient
        .submit(COMPANY, Company::createCustomers, definitions)
        .thenCompose(_ -> shardClient.submit(COMPANY, Company::registerCustomers, registrations));
  }

  private CompletableFuture<? extends Outcome<?>> submitEvent(BatchKind kind) {
    return switch (kind) {
      case MIXED -> submitMixedEvent();
      case RACE -> submitContendedEvent();
      case SALES -> sales.submitEvent(getCustomer(random.nextInt(customerCount)));
      case BURST -> submitBurstEvent();
      case SPREADING -> submitSpreadEvent();
    };
  }

  private CompletableFuture<? extends Outcome<?>> submitSpreadEvent() {
    if (random.nextInt(SPREAD_EVENTS_PER_AUDIT) == 0) {
      return client.submit(SPREAD_WAREHOUSE, Warehouse::auditSales);
    }
    int customerIndex = spreadCustomerIndexes.get(random.nextInt(spreadCustomerIndexes.size()));
    Order order = new Order(customerIndex, chooseLot(SPREAD_WAREHOUSE_INDEX));
    return spreadOrders.isEmpty() || random.nextBoolean()
        ? placeOrder(spreadOrders, order)
        : changeOldestOrder(spreadOrders, order, _ -> chooseLot(SPREAD_WAREHOUSE_INDEX));
  }

  private CompletableFuture<Outcome<Integer>> submitBurstEvent() {
    Order order = new Order(5 * random.nextInt(customerCount / 5), chooseLot(0));
    Customer customer = asContext(getCustomer(order.customerIndex()));
    return recordOrder(
        openOrders,
        order,
        client
            .withShard(client.getHashShard(getCustomer(batchCount)))
            .submit(COMPANY, Company::placeOrder, customer, asContext(order.lot())));
  }

  private CompletableFuture<? extends Outcome<?>> submitMixedEvent() {
    int customerIndex = random.nextInt(customerCount);
    int warehouseIndex = chooseWarehouseIndex(customerIndex);
    Ref<Customer> customer = getCustomer(customerIndex);
    Ref<Warehouse> warehouse = getWarehouse(warehouseIndex);
    Ref<Lot> lot = chooseLot(warehouseIndex);
    return switch (random.nextInt(50)) {
      case 0 -> client.submit(warehouse, Warehouse::auditSales);
      case 1 -> client.submit(warehouse, Warehouse::listCustomerIds, customer.getId(), 5);
      case 2, 3 -> client.submit(warehouse, Warehouse::replaceOldestShipment, asContext(lot), 8);
      case 4, 5 ->
          client.submit(
              COMPANY,
              Company::toggleRegistration,
              asContext(customer),
              asContext(getWarehouse(customerIndex + 1)));
      case 6 -> client.submit(lot, Lot::setCapacity, random.nextInt(2 * LOT_CAPACITY));
      case 7 -> client.submit(lot, Lot::listBuyerIds);
      case 8 -> submitRareEvent(customer, lot);
      case 9, 10 -> client.submit(customer, Customer::addBalance, random.nextLong(100));
      case 11, 12, 13 ->
          client.submit(
              COMPANY,
              Company::transferBalance,
              asContext(customer),
              asContext(getCustomer(random.nextInt(customerCount))),
              random.nextLong(CREDIT_LIMIT));
      case 14, 15, 16, 17 -> client.submit(lot, Lot::getStock);
      case 18, 19, 20, 21 -> client.submit(customer, Customer::getStatement);
      case 22, 23, 24, 25, 26, 27, 28, 29, 30, 31 ->
          changeOldestOrder(openOrders, new Order(customerIndex, lot), this::chooseCustomerLot);
      default -> placeOrder(openOrders, new Order(customerIndex, lot));
    };
  }

  private CompletableFuture<? extends Outcome<?>> submitRareEvent(
      Ref<Customer> customer, Ref<Lot> lot) {
    return switch (random.nextInt(6)) {
      case 0 -> client.submit(customer, Customer::changeProfile, lot.getId());
      case 1 -> client.submit(customer, Customer::scheduleReminder, random.nextInt(2_000));
      case 2 -> client.withExclusiveAdmission().submit(lot, Lot::getStock);
      case 3 ->
          client
              .withIdempotencyKey(Long.toString(random.nextLong()))
              .submit(customer, Customer::setStatus, "active");
      case 4 -> client.submit(customer, Customer::projectBalance);
      default -> client.submit(lot, Lot::addNote, customer.getId());
    };
  }

  /** Slightly more orders are placed than cancelled, which keeps the budget at its limit. */
  private CompletableFuture<Outcome<Integer>> submitContendedEvent() {
    int customerIndex =
        CUSTOMERS_PER_CONTENDER * random.nextInt(customerCount / CUSTOMERS_PER_CONTENDER);
    Order order = new Order(customerIndex, chooseLot(WAREHOUSE_COUNT));
    return contendedOrders.isEmpty() || random.nextInt(5) < 2
        ? placeOrder(contendedOrders, order)
        : changeOldestOrder(contendedOrders, order, _ -> chooseLot(WAREHOUSE_COUNT));
  }

  private CompletableFuture<Outcome<Integer>> placeOrder(Queue<Order> orders, Order order) {
    Customer customer = asContext(getCustomer(order.customerIndex()));
    return recordOrder(
        orders,
        order,
        client.submit(COMPANY, Company::placeOrder, customer, asContext(order.lot())));
  }

  /** Cancels or replaces the oldest of {@code orders}, or {@code defaultOrder} if there is none. */
  private CompletableFuture<Outcome<Integer>> changeOldestOrder(
      Queue<Order> orders, Order defaultOrder, IntFunction<Ref<Lot>> lotByCustomer) {
    Order order = orders.isEmpty() ? defaultOrder : orders.remove();
    Customer customer = asContext(getCustomer(order.customerIndex()));
    if (random.nextBoolean()) {
      return client.submit(COMPANY, Company::cancelOrder, customer, asContext(order.lot()));
    }
    Ref<Lot> lot = lotByCustomer.apply(order.customerIndex());
    return recordOrder(
        orders,
        new Order(order.customerIndex(), lot),
        client.submit(
            COMPANY, Company::replaceOrder, customer, asContext(order.lot()), asContext(lot)));
  }

  private static CompletableFuture<Outcome<Integer>> recordOrder(
      Queue<Order> orders, Order order, CompletableFuture<Outcome<Integer>> outcome) {
    return outcome.whenComplete((result, _) -> {
      if (result instanceof Outcome.Committed) {
        orders.add(order);
      }
    });
  }

  private Ref<Lot> chooseCustomerLot(int customerIndex) {
    return chooseLot(chooseWarehouseIndex(customerIndex));
  }

  /** Warehouse 0 is hot, and rejects the customers that are not registered there. */
  private int chooseWarehouseIndex(int customerIndex) {
    return random.nextInt(4) == 0 ? 0 : customerIndex % WAREHOUSE_COUNT;
  }

  /** Prefers the products with a low index. */
  private Ref<Lot> chooseLot(int warehouseIndex) {
    int productIndex = random.nextInt(1 + random.nextInt(PRODUCTS_PER_WAREHOUSE));
    return Ref.of(
        Lot.class, getProductId(warehouseIndex, productIndex) + random.nextInt(LOTS_PER_PRODUCT));
  }

  private static String getProductId(int warehouseIndex, int productIndex) {
    return "p" + warehouseIndex + "-" + productIndex + "-";
  }

  private static Ref<Warehouse> getWarehouse(int index) {
    return Ref.of(Warehouse.class, "w" + index % WAREHOUSE_COUNT);
  }

  /** Every seventh id is as long as a UUID. */
  private static Ref<Customer> getCustomer(int index) {
    return Ref.of(
        Customer.class, (index % 7 == 0 ? "customer-of-the-warm-up-number-" : "c") + index);
  }
}
