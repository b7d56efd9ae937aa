package dev.tenure.testkit.workload;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.history.Operation;
import dev.tenure.testkit.history.SerialModel.Transition;
import dev.tenure.testkit.history.SerialModelChecker;
import dev.tenure.testkit.scenario.Workload;
import dev.tenure.testkit.workload.orders.Shop;
import dev.tenure.testkit.workload.orders.Shop.BuyerState;
import dev.tenure.testkit.workload.orders.Shop.ProductState;
import dev.tenure.testkit.workload.orders.Shop.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Races for the last items of a few products, checked against a serial model. An order that runs
 * again has other effects on its buyer and on a second product.
 */
public final class OrderWorkload implements Workload<OrderWorkload.Command> {
  public static final Ref<Shop> SHOP = Ref.of(Shop.class, "shop");

  private static final int MAX_BUYER_COUNT = 12;

  /** The method of {@link Shop} to call. */
  public enum Kind {
    PLACE_ORDER,
    SUPPLY_ITEM,
    READ_STATE
  }

  /** One event. */
  public record Command(Kind kind, int buyerIndex, int productIndex, int relatedIndex) {}

  private int productCount;
  private int buyerCount;

  @Override
  public Class<?> getApplicationClass() {
    return Shop.class;
  }

  @Override
  public void createContexts(TenureClient client, RandomGenerator random) {
    productCount = random.nextInt(1, Shop.MAX_PRODUCT_COUNT + 1);
    buyerCount = random.nextInt(2, MAX_BUYER_COUNT + 1);
    client.create(Shop::new, "shop", productCount, buyerCount);
  }

  @Override
  public Command generateCommand(RandomGenerator random) {
    int draw = random.nextInt(16);
    Kind kind = draw == 0 ? Kind.READ_STATE : draw < 7 ? Kind.SUPPLY_ITEM : Kind.PLACE_ORDER;
    // The random bound makes the first product the busiest.
    int productIndex = random.nextInt(1 + random.nextInt(productCount));
    return new Command(
        kind,
        random.nextInt(buyerCount),
        productIndex,
        random.nextBoolean() ? productIndex : random.nextInt(productCount));
  }

  @Override
  public CompletableFuture<? extends Outcome<?>> submitCommand(
      TenureClient client, Command command) {
    Shop.Buyer buyer =
        TenureClient.asContext(Ref.of(Shop.Buyer.class, "buyer" + command.buyerIndex()));
    return switch (command.kind()) {
      case PLACE_ORDER ->
          client.submit(
              SHOP, Shop::placeOrder, buyer, command.productIndex(), command.relatedIndex());
      case SUPPLY_ITEM -> client.submit(SHOP, Shop::supplyItem, buyer, command.productIndex());
      case READ_STATE -> client.submit(SHOP, Shop::readState);
    };
  }

  @Override
  public List<Command> createFinalReads() {
    return List.of(new Command(Kind.READ_STATE, 0, 0, 0));
  }

  @Override
  public void checkHistory(List<Operation<Command>> history, List<Operation<Command>> finalReads) {
    SerialModelChecker.checkHistory(
        history,
        OrderWorkload::applyCommand,
        new State(
            Collections.nCopies(productCount, new ProductState(Shop.INITIAL_STOCK, 0, 0)),
            Collections.nCopies(buyerCount, new BuyerState(Shop.INITIAL_CREDIT, 0, List.of()))));
  }

  private static Transition<State> applyCommand(State state, Command command) {
    return switch (command.kind()) {
      case PLACE_ORDER -> applyOrder(state, command);
      case SUPPLY_ITEM -> applySupply(state, command);
      case READ_STATE -> Transition.commit(state, state);
    };
  }

  private static Transition<State> applyOrder(State state, Command command) {
    ProductState product = state.products().get(command.productIndex());
    BuyerState buyer = state.buyers().get(command.buyerIndex());
    if (product.stock() == 0 || buyer.credit() == 0) {
      return Transition.reject(state, ArithmeticException.class.getSimpleName());
    }
    int receipt = Shop.computeReceipt(command.productIndex(), product.saleCount() + 1);
    List<ProductState> products =
        replaceElement(
            state.products(),
            command.productIndex(),
            new ProductState(
                product.stock() - 1, product.saleCount() + 1, product.relatedReceipt()));
    ProductState related = products.get(command.relatedIndex());
    NavigableSet<Integer> receipts = new TreeSet<>(buyer.receipts());
    receipts.add(receipt);
    return Transition.commit(
        new State(
            replaceElement(
                products,
                command.relatedIndex(),
                new ProductState(related.stock(), related.saleCount(), receipt)),
            replaceElement(
                state.buyers(),
                command.buyerIndex(),
                new BuyerState(buyer.credit() - 1, receipt, List.copyOf(receipts)))),
        List.of(
            receipt,
            related.relatedReceipt(),
            buyer.lastReceipt(),
            Objects.requireNonNullElse(receipts.lower(receipt), 0)));
  }

  private static Transition<State> applySupply(State state, Command command) {
    ProductState product = state.products().get(command.productIndex());
    BuyerState buyer = state.buyers().get(command.buyerIndex());
    return Transition.commit(
        new State(
            replaceElement(
                state.products(),
                command.productIndex(),
                new ProductState(
                    product.stock() + 1, product.saleCount(), product.relatedReceipt())),
            replaceElement(
                state.buyers(),
                command.buyerIndex(),
                new BuyerState(buyer.credit() + 1, buyer.lastReceipt(), buyer.receipts()))),
        null);
  }

  private static <T> List<T> replaceElement(List<T> list, int index, T element) {
    List<T> copy = new ArrayList<>(list);
    copy.set(index, element);
    return copy;
  }
}
