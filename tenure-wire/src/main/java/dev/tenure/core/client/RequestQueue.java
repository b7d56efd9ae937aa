package dev.tenure.core.client;

import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Requests in the order of their start times, which is also timeout order. The links are fields of
 * the requests, so that nothing is allocated and a request is in at most one queue.
 *
 * <p>An insertion searches from the tail. It passes few requests, except for one that a gateway
 * submits again with its original start time.
 */
final class RequestQueue implements Iterable<PendingRequest> {
  private @Nullable PendingRequest head;
  private @Nullable PendingRequest tail;
  private int size;

  int getSize() {
    return size;
  }

  boolean isEmpty() {
    return head == null;
  }

  PendingRequest getOldest() {
    return Objects.requireNonNull(head);
  }

  PendingRequest removeOldest() {
    PendingRequest oldest = getOldest();
    removeRequest(oldest);
    return oldest;
  }

  void addRequest(PendingRequest request) {
    PendingRequest older = tail;
    while (older != null && older.getSubmittedNs() - request.getSubmittedNs() > 0) {
      older = older.older;
    }
    PendingRequest younger = older == null ? head : older.younger;
    linkRequests(older, request);
    linkRequests(request, younger);
    request.queue = this;
    size++;
  }

  void removeRequest(PendingRequest request) {
    linkRequests(request.older, request.younger);
    request.older = null;
    request.younger = null;
    request.queue = null;
    size--;
  }

  /** The queue must not change during the iteration. */
  @Override
  public Iterator<PendingRequest> iterator() {
    return new Iterator<>() {
      private @Nullable PendingRequest next = head;

      @Override
      public boolean hasNext() {
        return next != null;
      }

      @Override
      public PendingRequest next() {
        PendingRequest current = Objects.requireNonNull(next);
        next = current.younger;
        return current;
      }
    };
  }

  private void linkRequests(@Nullable PendingRequest older, @Nullable PendingRequest younger) {
    if (older == null) {
      head = younger;
    } else {
      older.younger = younger;
    }
    if (younger == null) {
      tail = older;
    } else {
      younger.older = older;
    }
  }
}
