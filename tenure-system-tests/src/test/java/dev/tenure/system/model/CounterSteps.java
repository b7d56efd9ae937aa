package dev.tenure.system.model;

import dev.tenure.client.Outcome;
import dev.tenure.system.model.ShopModel.Kind;
import dev.tenure.system.model.ShopModel.Order;
import dev.tenure.system.model.VersionTraits.Flag;
import dev.tenure.testkit.history.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs concurrent orders on a stock near a bound, and finds a serial order for their answers. */
final class CounterSteps {
  private static final int BUYER_COUNT = 8;
  private static final int ORDER_COUNT = 48;
  private static final int MAX_ORDER_GAP_NS = 400_000;
  private static final List<Long> INT_BOUNDS =
      List.of(0L, (long) Integer.MAX_VALUE, (long) Integer.MAX_VALUE, (long) Integer.MIN_VALUE);
  private static final List<Long> LONG_BOUNDS = List.of(Long.MAX_VALUE, Long.MIN_VALUE);

  private record AnsweredOrder(Order order, String answer) {}

  private final SeedRun run;

  CounterSteps(SeedRun run) {
    this.run = run;
  }

  void createShop() {
    run.callApplication("CREATE_SHOP", BUYER_COUNT);
  }

  void runOrders() {
    if (!run.drawChance(4)) {
      long stock = drawStock();
      run.callApplication("SET_STOCK", stock);
      run.model.shop = run.model.shop.withStock(stock);
    }
    runConcurrentOrders();
  }

  /** Runs orders beside whatever is in flight, which must not change the type of the stock. */
  void runConcurrentOrders() {
    List<Order> orders = drawOrders();
    List<CompletableFuture<? extends Outcome<?>>> requests = new ArrayList<>();
    for (Order order : orders) {
      requests.add(
          run.getRunningVersion()
              .client()
              .submitOrder(
                  run.getClient(),
                  "b" + run.random.nextInt(BUYER_COUNT),
                  order.kind().name(),
                  order.amount(),
                  order.hasTicket(),
                  order.readsStock()));
      run.cluster.runFor(Duration.ofNanos(run.random.nextInt(MAX_ORDER_GAP_NS)));
    }
    List<AnsweredOrder> answers = new ArrayList<>();
    for (int index = 0; index < orders.size(); index++) {
      Outcome<?> outcome = run.awaitOutcome(requests.get(index));
      answers.add(new AnsweredOrder(orders.get(index), SeedRun.formatAnswer(outcome)));
    }
    run.log(orders.size() + " concurrent orders from " + run.model.shop);
    applyInSerialOrder(answers);
    auditShop();
  }

  void auditShop() {
    SeedRun.requireEqual(
        "the shop", run.callApplication("DESCRIBE_SHOP", 0), run.model.shop.describeState());
  }

  private long drawStock() {
    long bound = run.drawElement(isStockLong() && run.drawChance(2) ? LONG_BOUNDS : INT_BOUNDS);
    int distance = run.random.nextInt(run.drawChance(2) ? ORDER_COUNT : 1_000);
    return bound > 0 ? bound - distance : bound + distance;
  }

  /** The changes either have tickets or are all equal, so the answers determine their order. */
  private List<Order> drawOrders() {
    boolean hasTickets = !run.drawChance(3);
    // An order that takes from a full stock has a guard that ends at the bound of the type.
    Order common =
        run.model.shop.stock() > 0 && run.drawChance(3)
            ? new Order(Kind.TAKE, 1, hasTickets, /* readsStock= */ false)
            : drawOrder(hasTickets);
    List<Order> orders = new ArrayList<>();
    while (orders.size() < ORDER_COUNT) {
      if (hasTickets) {
        orders.add(
            run.drawChance(8)
                ? drawOrder(/* hasTicket= */ true)
                : new Order(common.kind(), common.amount(), true, run.drawChance(2)));
      } else {
        orders.add(run.drawChance(8) ? new Order(Kind.READ, 0, false, false) : common);
      }
    }
    return orders;
  }

  private Order drawOrder(boolean hasTicket) {
    Kind kind = VersionTraits.drawConstant(Kind.values(), run.random);
    return new Order(kind, run.random.nextInt(1, 4), hasTicket, /* readsStock= */ false);
  }

  /** Applies each order that leaves the stock as it is before the next one that changes it. */
  private void applyInSerialOrder(List<AnsweredOrder> answers) {
    while (!answers.isEmpty()) {
      ShopModel state = run.model.shop;
      AnsweredOrder next = null;
      for (AnsweredOrder candidate : answers) {
        ShopModel.Result result = state.runOrder(candidate.order(), isStockLong());
        if (result.answer().equals(candidate.answer())
            && (next == null || result.state().stock() == state.stock())) {
          next = candidate;
        }
      }
      if (next == null) {
        throw new Violation("model", "no remaining order can follow " + state, answers);
      }
      answers.remove(next);
      run.model.shop = state.runOrder(next.order(), isStockLong()).state();
      if (Math.abs((double) run.model.shop.stock() - state.stock()) > Integer.MAX_VALUE) {
        run.recordMechanism("counter.overflow");
      }
    }
  }

  private boolean isStockLong() {
    return run.model.getTraits().hasFlag(Flag.LONG_STOCK);
  }
}
