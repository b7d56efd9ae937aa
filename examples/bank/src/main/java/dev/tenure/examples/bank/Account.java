package dev.tenure.examples.bank;

import dev.tenure.Context;
import dev.tenure.Id;

/** An account, owned by each customer who holds it. */
@Context
public abstract class Account {
  private static final long MAX_AMOUNT_CENTS = 1_000_000_000;

  @Id private final String id;
  private long balanceCents;

  Account(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public long getBalanceCents() {
    return balanceCents;
  }

  public void depositFunds(long cents) {
    requireValidAmount(cents);
    addToBalance(cents);
  }

  /** Only compares and subtracts, so escrow lets both holders withdraw at the same time. */
  public void withdrawFunds(long cents) {
    requireValidAmount(cents);
    long requiredCents = cents - getOverdraftCents();
    if (balanceCents < requiredCents) {
      throw new InsufficientFundsException(id, cents);
    }
    balanceCents -= cents;
  }

  void transferTo(Account destination, long cents) {
    destination.depositFunds(cents);
    withdrawFunds(cents); // An exception here also rolls back the deposit.
  }

  abstract long getOverdraftCents();

  void addToBalance(long cents) {
    balanceCents = Math.addExact(balanceCents, cents);
  }

  private static void requireValidAmount(long cents) {
    if (cents < 1 || cents > MAX_AMOUNT_CENTS) {
      throw new IllegalArgumentException(
          "cents must be from 1 to " + MAX_AMOUNT_CENTS + ", got " + cents);
    }
  }
}
