package dev.tenure.server.http;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.RolesAllowed;
import dev.tenure.Tenure;

@Context
public class Vault {
  @Id private final String id;
  private String lastVisitor = "";

  public Vault(String id) {
    this.id = id;
  }

  @RolesAllowed("teller")
  public void visit() {
    lastVisitor = Tenure.getCaller().orElseThrow();
  }

  public String getLastVisitor() {
    return lastVisitor;
  }
}
