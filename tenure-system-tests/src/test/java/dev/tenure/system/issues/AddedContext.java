package dev.tenure.system.issues;

import dev.tenure.Context;
import dev.tenure.Id;

/** The class that the deployment of {@link BlockedSwitchTest} adds. */
@Context
public class AddedContext {
  @Id final String id;

  public AddedContext(String id) {
    this.id = id;
  }
}
