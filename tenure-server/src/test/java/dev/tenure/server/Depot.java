package dev.tenure.server;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A context with which a client can make a node hold any number of bytes. */
@Context
public class Depot {
  @Id final String id;
  private final Deque<byte[]> messages = new ArrayDeque<>();
  private final List<Depot> members = new ArrayList<>();
  private byte[] document = new byte[0];
  private long count;

  public Depot(String id) {
    this.id = id;
  }

  /** Has the kinds of argument that HTTP and a Java client encode in different ways. */
  public record Order(
      int quantity,
      Integer limit,
      boolean isUrgent,
      double weight,
      String note,
      Optional<String> coupon,
      List<Line> lines,
      Set<String> tags,
      Map<String, Long> prices) {}

  /** A part of an {@link Order}. */
  public record Line(String item, long cents) {}

  /** A Java client sends the stripped code, and HTTP the argument of the constructor. */
  public record Coupon(String code) {
    public Coupon {
      code = code.strip();
    }
  }

  /** A Java client sends both fields, and HTTP may omit the computed one. */
  public static final class Price {
    final long cents;
    final boolean isLarge;

    public Price(long cents) {
      this.cents = cents;
      this.isLarge = cents > 100;
    }
  }

  public long redeemCoupon(Coupon coupon, Price price) {
    return ++count;
  }

  public long placeOrder(Order order, List<Integer> numbers) {
    return ++count;
  }

  public long incrementCount() {
    return ++count;
  }

  public void setDocument(byte[] bytes) {
    document = bytes;
  }

  public byte[] getDocument() {
    return document;
  }

  /** Writes little, and has a large outcome. */
  public byte[] checkOutDocument() {
    count++;
    return document;
  }

  /** {@code routingContext} only selects the event's coordinator. */
  public int measureDocument(Depot routingContext) {
    return document.length;
  }

  public void addMessages(int messageCount, int messageBytes) {
    for (int index = 0; index < messageCount; index++) {
      messages.add(new byte[messageBytes]);
    }
  }

  public void discardMessages(int messageCount) {
    for (int index = 0; index < messageCount; index++) {
      messages.poll();
    }
  }

  public void addMembers(int memberCount) {
    for (int index = 0; index < memberCount; index++) {
      members.add(new Depot(id + "/" + members.size()));
    }
  }
}
