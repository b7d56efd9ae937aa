package dev.tenure.server.http.first;

import dev.tenure.Context;
import dev.tenure.Id;

/** A context whose next version removes one method, and adds a parameter to the other. */
@Context
public class Meter {
  @Id final String id;
  private long total;

  public Meter(String id) {
    this.id = id;
  }

  public long addAmount(long amount) {
    total += amount;
    return total;
  }

  public void checkTotal() {
    if (total != 0) {
      throw new IllegalStateException("total is " + total);
    }
  }
}
