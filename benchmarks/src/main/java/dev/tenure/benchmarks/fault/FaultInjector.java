package dev.tenure.benchmarks.fault;

import dev.tenure.benchmarks.harness.NodeProcess;
import java.io.Closeable;
import java.io.IOException;

/** Injects faults from outside a node, so that they apply to any version. */
public final class FaultInjector {
  private FaultInjector() {}

  /** Degrades {@code node} until the result is closed. A cut separates it from {@code other}. */
  public static Closeable startFault(FaultKind kind, NodeProcess node, NodeProcess other)
      throws IOException {
    return kind.dropsPackets()
        ? PacketFilter.dropPackets(kind, node, other)
        : new CpuThrottle(node.pid());
  }
}
