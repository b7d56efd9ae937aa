package dev.tenure.server.http.second;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.StoredAs;

/** The next version of {@link dev.tenure.server.http.first.Meter}. */
@Context
@StoredAs("dev.tenure.server.http.first.Meter")
public class Meter {
  @Id final String id;
  private long total;

  public Meter(String id) {
    this.id = id;
  }

  public long addAmount(long amount, int count) {
    total += amount * count;
    return total;
  }
}
