package dev.tenure.check.application;

import dev.tenure.Context;
import dev.tenure.Id;

/** A context that exists from one write of its register to the next. */
@Context
public class TokenHolder {
  @Id private final String id;
  private final long token;

  TokenHolder(String id, long token) {
    this.id = id;
    this.token = token;
  }

  String getId() {
    return id;
  }

  long getToken() {
    return token;
  }
}
