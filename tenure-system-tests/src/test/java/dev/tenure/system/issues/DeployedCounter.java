package dev.tenure.system.issues;

import dev.tenure.Context;
import dev.tenure.Id;

/** The application of {@link BlockedSwitchTest}. */
@Context
public class DeployedCounter {
  @Id final String id;
  private int count;

  public DeployedCounter(String id) {
    this.id = id;
  }

  public int incrementCount() {
    return ++count;
  }
}
