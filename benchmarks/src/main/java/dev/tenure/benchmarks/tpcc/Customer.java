package dev.tenure.benchmarks.tpcc;

import dev.tenure.Context;
import dev.tenure.Id;

/** A customer of one district. */
@Context
public class Customer {
  static final int DISCOUNT_PERCENT = 10;

  /** The mutable columns of a customer row. */
  public record State(long balanceCents, long paidCents, int paymentCount) {}

  @Id private final String id;
  private final int discountPercent;
  private long balanceCents;
  private long paidCents;
  private int paymentCount;

  Customer(String id, int discountPercent) {
    this.id = id;
    this.discountPercent = discountPercent;
  }

  public State getState() {
    return new State(balanceCents, paidCents, paymentCount);
  }

  String getId() {
    return id;
  }

  int getDiscountPercent() {
    return discountPercent;
  }

  /** Returns the new balance. */
  long recordPayment(long cents) {
    paidCents += cents;
    paymentCount++;
    balanceCents -= cents;
    return balanceCents;
  }
}
