package dev.tenure.benchmarks.bank;

import dev.tenure.Context;
import dev.tenure.Id;

/** A balance that never becomes negative. */
@Context
public class Account {
  @Id private final String id;
  private long balanceCents;

  public Account(String id, long balanceCents) {
    this.id = id;
    this.balanceCents = balanceCents;
  }

  public long getBalanceCents() {
    return balanceCents;
  }

  String getId() {
    return id;
  }

  void depositCents(long cents) {
    balanceCents += cents;
  }

  void withdrawCents(long cents) {
    if (balanceCents < cents) {
      throw new InsufficientFundsException();
    }
    balanceCents -= cents;
  }
}
