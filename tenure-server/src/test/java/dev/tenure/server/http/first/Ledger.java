package dev.tenure.server.http.first;

import dev.tenure.Context;
import dev.tenure.Id;

/** The first version of the application that the HTTP deployment test runs. */
@Context
public class Ledger {
  public record Statement(long balance) {}

  @Id final String id;
  private long balance;

  public Ledger(String id) {
    this.id = id;
  }

  public Statement postEntry(long credit, long debit) {
    balance += credit - debit;
    return new Statement(balance);
  }
}
