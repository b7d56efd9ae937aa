package dev.tenure.benchmarks.fault;

import java.util.Locale;

/** A fault that degrades a node without stopping it. */
public enum FaultKind {
  /** The process runs for 10 ms of each 100. */
  SLOW_CPU,
  /** 10% of the packets from the node, and of those to it, are lost. */
  PACKET_LOSS,
  /** No packet passes between the node and one other node. */
  CUT,
  /** No packet of the node reaches one other node. */
  CUT_OUTBOUND,
  /** No packet of one other node reaches the node. */
  CUT_INBOUND;

  public boolean dropsPackets() {
    return this != SLOW_CPU;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
