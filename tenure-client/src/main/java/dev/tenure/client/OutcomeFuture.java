package dev.tenure.client;

import java.util.concurrent.CompletableFuture;

/** The future of a request, or a stage that depends on one. A request cannot be taken back. */
sealed class OutcomeFuture<T> extends CompletableFuture<T> permits RequestFuture {
  /** Returns false and changes nothing, since the event may commit regardless. */
  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return false;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new OutcomeFuture<>();
  }
}
