package dev.tenure.core.routing;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The nodes with which a handshake has recently failed, and the reasons. */
final class HandshakeFailures {
  private static final long TTL_NS = TimeUnit.SECONDS.toNanos(15);

  private record Failure(String reason, long timeNs) {}

  private final Scheduler scheduler;
  private final Map<Address, Failure> failures = new HashMap<>();

  HandshakeFailures(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void recordFailure(Address node, String reason) {
    failures.put(node, new Failure(reason, scheduler.getNowNs()));
  }

  void recordSuccess(Address node) {
    failures.remove(node);
  }

  int countFailedNodes(List<Address> nodes, long sinceNs) {
    return (int) nodes.stream().filter(node -> hasFailedSince(node, sinceNs)).count();
  }

  @Nullable String describeFailure(List<Address> nodes) {
    for (Address node : nodes) {
      if (hasFailedSince(node, scheduler.getNowNs() - TTL_NS)) {
        return "the handshake with "
            + node
            + " failed: "
            + Objects.requireNonNull(failures.get(node)).reason();
      }
    }
    return null;
  }

  private boolean hasFailedSince(Address node, long sinceNs) {
    Failure failure = failures.get(node);
    return failure != null && failure.timeNs() - sinceNs >= 0;
  }
}
