package dev.tenure.system.issues;

import dev.tenure.Context;
import dev.tenure.Id;

/** The application of {@link LateVersionRefusalTest}. */
@Context
public class DeployedJob {
  @Id final String id;
  private int hash;

  public DeployedJob(String id) {
    this.id = id;
  }

  /** Exceeds the event loop's step budget, so it runs on a worker. */
  public void computeHash() {
    for (int index = 0; index < 10_000; index++) {
      hash = hash * 31 + index;
    }
  }
}
