package dev.tenure.examples.bank;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.HashSet;
import java.util.Set;

/** Owns every customer, and so every account. Events that involve two customers target it. */
@Context
public class Bank {
  @Id private final String id;
  private final Set<Customer> customers = new HashSet<>();

  public Bank(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  /** Adopts {@code customer}. A client creates it first, which spreads customers over shards. */
  public void addCustomer(Customer customer) {
    customers.add(customer);
  }

  /** Makes {@code holder}'s {@code account} a joint account, by giving it a second owner. */
  public void shareAccount(Customer holder, Account account, Customer newHolder) {
    holder.requireAccount(account);
    newHolder.addAccount(account);
  }

  /** Moves {@code cents} atomically from one of {@code payer}'s accounts to any other account. */
  public void makePayment(Customer payer, Account source, Account destination, long cents) {
    payer.requireAccount(source);
    source.transferTo(destination, cents);
  }

  /** Returns the sum of all balances at one instant, counting a joint account once. */
  public long sumBalances() {
    return customers.stream()
        .flatMap(customer -> customer.getAccounts().stream())
        .distinct()
        .mapToLong(Account::getBalanceCents)
        .sum();
  }
}
