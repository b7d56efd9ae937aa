package dev.tenure.server;

import dev.tenure.Context;
import dev.tenure.Id;

/** The context class of {@link TestApplication}. */
@Context
public class Account {
  @Id private final String id;
  private long balance;

  public Account(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public long deposit(long amount) {
    if (amount < 0) {
      throw new IllegalArgumentException("amount must not be negative, got " + amount);
    }
    balance += amount;
    return balance;
  }
}
