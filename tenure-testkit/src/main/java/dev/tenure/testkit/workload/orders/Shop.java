package dev.tenure.testkit.workload.orders;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * Sells a few contended products. What an order writes elsewhere depends on its product's state.
 */
@Context
public class Shop {
  public static final int MAX_PRODUCT_COUNT = 4;
  public static final int INITIAL_STOCK = 2;
  public static final int INITIAL_CREDIT = 3;

  @Id final String id;
  private final List<Product> products = new ArrayList<>();
  private final List<Buyer> buyers = new ArrayList<>();

  /** A copy of a product's fields. */
  public record ProductState(int stock, int saleCount, int relatedReceipt) {}

  /** A copy of a buyer's fields. {@code receipts} is sorted. */
  public record BuyerState(int credit, int lastReceipt, List<Integer> receipts) {}

  /** A copy of all products and buyers. */
  public record State(List<ProductState> products, List<BuyerState> buyers) {}

  /** Has a bounded counter, an exact one and an assigned field. */
  @Context
  public static class Product {
    @Id final String id;
    private int stock = INITIAL_STOCK;
    private int saleCount;
    private int relatedReceipt;

    Product(String id) {
      this.id = id;
    }
  }

  /** The routing context of its orders. */
  @Context
  public static class Buyer {
    @Id final String id;
    private final NavigableSet<Integer> receipts = new TreeSet<>();
    private int credit = INITIAL_CREDIT;
    private int lastReceipt;

    Buyer(String id) {
      this.id = id;
    }
  }

  public Shop(String id, int productCount, int buyerCount) {
    this.id = id;
    for (int index = 0; index < productCount; index++) {
      products.add(new Product("product" + index));
    }
    for (int index = 0; index < buyerCount; index++) {
      buyers.add(new Buyer("buyer" + index));
    }
  }

  /** Returns the receipt of the sale numbered {@code saleNumber} of one product. */
  public static int computeReceipt(int productIndex, int saleNumber) {
    return saleNumber * MAX_PRODUCT_COUNT + productIndex;
  }

  /**
   * Sells one item. Returns its receipt, the two receipts that this replaces, and the next lower
   * one of {@code buyer}. Together they fix the order of the events, which keeps a checker's search
   * short.
   */
  public List<Integer> placeOrder(Buyer buyer, int productIndex, int relatedIndex) {
    Product product = products.get(productIndex);
    if (product.stock < 1 || buyer.credit < 1) {
      throw new ArithmeticException("the stock or the credit would be negative");
    }
    product.stock--;
    buyer.credit--;
    product.saleCount++;
    int receipt = computeReceipt(productIndex, product.saleCount);
    Product related = products.get(relatedIndex);
    int lowerReceipt = Objects.requireNonNullElse(buyer.receipts.lower(receipt), 0);
    List<Integer> result =
        List.of(receipt, related.relatedReceipt, buyer.lastReceipt, lowerReceipt);
    related.relatedReceipt = receipt;
    buyer.lastReceipt = receipt;
    buyer.receipts.add(receipt);
    return result;
  }

  public void supplyItem(Buyer buyer, int productIndex) {
    products.get(productIndex).stock++;
    buyer.credit++;
  }

  public State readState() {
    List<ProductState> productStates = new ArrayList<>();
    for (Product product : products) {
      productStates.add(new ProductState(product.stock, product.saleCount, product.relatedReceipt));
    }
    List<BuyerState> buyerStates = new ArrayList<>();
    for (Buyer buyer : buyers) {
      buyerStates.add(new BuyerState(buyer.credit, buyer.lastReceipt, List.copyOf(buyer.receipts)));
    }
    return new State(productStates, buyerStates);
  }
}
