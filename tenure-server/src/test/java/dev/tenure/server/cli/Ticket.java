package dev.tenure.server.cli;

import dev.tenure.Context;
import dev.tenure.Id;

/** A context class that makes an application differ from the usual test application. */
@Context
public class Ticket {
  @Id private final String id;

  public Ticket(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }
}
