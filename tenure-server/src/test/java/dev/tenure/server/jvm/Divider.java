package dev.tenure.server.jvm;

import dev.tenure.Context;
import dev.tenure.Id;

/** A context whose method makes the JVM itself throw. */
@Context
public class Divider {
  @Id private final String id;

  public Divider(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public int divideNumbers(int dividend, int divisor) {
    return dividend / divisor;
  }
}
