package dev.tenure.examples.bank;

import dev.tenure.Context;

/** An account whose balance may be negative, down to its overdraft limit. */
@Context
public class CheckingAccount extends Account {
  private final long overdraftCents;

  CheckingAccount(String id, long overdraftCents) {
    super(id);
    if (overdraftCents < 0) {
      throw new IllegalArgumentException(
          "overdraftCents must not be negative, got " + overdraftCents);
    }
    this.overdraftCents = overdraftCents;
  }

  @Override
  long getOverdraftCents() {
    return overdraftCents;
  }
}
