package dev.tenure.server.http.second;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.StoredAs;

/** The second version: a method's parameters swap, its result grows, and a method is added. */
@Context
@StoredAs("dev.tenure.server.http.first.Ledger")
public class Ledger {
  @StoredAs("dev.tenure.server.http.first.Ledger$Statement")
  public record Statement(long balance, int version) {}

  @Id final String id;
  private long balance;

  public Ledger(String id) {
    this.id = id;
  }

  public Statement postEntry(long debit, long credit) {
    balance += credit - debit;
    return new Statement(balance, 2);
  }

  public long getBalance() {
    return balance;
  }
}
