package dev.tenure.spring;

import dev.tenure.Context;
import dev.tenure.Id;

/** The application that the test deploys. */
@Context
public class Account {
  @Id final String id;
  private long balance;

  public Account(String id) {
    this.id = id;
  }

  public long deposit(long amount) {
    return balance += amount;
  }
}
