package dev.tenure.server.http;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Indexed;
import dev.tenure.RolesAllowed;
import dev.tenure.Tenure;

@Context
public class Vault {
  @Id private final String id;
  @Indexed private String lastVisitor = "";
  private long balance;

  public Vault(String id) {
    this.id = id;
  }

  @RolesAllowed("teller")
  public void visit() {
    lastVisitor = Tenure.getCaller().orElseThrow();
  }

  public String getId() {
    return id;
  }

  public void deposit(long amount) {
    balance += amount;
  }

  public long getBalance() {
    return balance;
  }

  public String getLastVisitor() {
    return lastVisitor;
  }
}
