package dev.tenure.benchmarks.fault;

import dev.tenure.benchmarks.harness.NodeProcess;
import dev.tenure.benchmarks.harness.Subprocess;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Drops packets on loopback with nftables. All nodes have one IP address, and a node reconnects
 * from a new port, so a node's packets are recognized by its group id, which equals its process id.
 * That is known only on output, which records each flow in both directions. Packets are dropped on
 * input, because a drop on output is reported to the sender.
 */
public final class PacketFilter implements Closeable {
  private static final String TABLE = "ip tenure_benchmark";

  private PacketFilter() {}

  /** Throws unless {@code scripts/benchmark} has given this JVM a network namespace of its own. */
  public static void requireIsolation() {
    if (!Boolean.getBoolean("tenure.benchmark.isolated")) {
      throw new IllegalArgumentException(
          "a network fault needs the network namespace that scripts/benchmark creates for --fault");
    }
  }

  static PacketFilter dropPackets(FaultKind kind, NodeProcess node, NodeProcess other)
      throws IOException {
    requireIsolation();
    List<String> matches =
        switch (kind) {
          case PACKET_LOSS ->
              List.of(
                  matchFlow("from", node) + " numgen random mod 10 == 0",
                  matchFlow("to", node) + " numgen random mod 10 == 0");
          case CUT ->
              List.of(
                  matchLink(node, other),
                  matchLink(other, node),
                  matchDialing(node, other),
                  matchDialing(other, node));
          case CUT_OUTBOUND -> List.of(matchLink(node, other), matchDialing(node, other));
          case CUT_INBOUND -> List.of(matchLink(other, node), matchDialing(other, node));
          case SLOW_CPU -> throw new IllegalArgumentException(kind + " drops no packets");
        };
    List<String> commands = new ArrayList<>();
    commands.add("add table " + TABLE);
    for (String hook : List.of("input", "output")) {
      commands.add(
          "add chain %s %s { type filter hook %s priority 0; }".formatted(TABLE, hook, hook));
    }
    commands.add("add counter " + TABLE + " dropped");
    for (NodeProcess process : List.of(node, other)) {
      for (String direction : List.of("from", "to")) {
        commands.add(
            "add set %s %s_%d { type inet_service . inet_service; flags dynamic; size 65535; }"
                .formatted(TABLE, direction, process.pid()));
      }
      commands.add(
          "add rule %s output meta skgid %d add @from_%<d { tcp sport . tcp dport } add @to_%<d { tcp dport . tcp sport }"
              .formatted(TABLE, process.pid()));
    }
    matches.forEach(match ->
        commands.add("add rule " + TABLE + " input " + match + " counter name dropped drop"));
    Subprocess.of("nft", String.join("; ", commands)).run();
    return new PacketFilter();
  }

  /**
   * Removes the rules. It throws if they had no effect, so that a run cannot pass without its
   * fault.
   */
  @Override
  public void close() throws IOException {
    String counter = Subprocess.of("nft", "list counter " + TABLE + " dropped").run();
    Subprocess.of("nft", "delete table " + TABLE).run();
    if (counter.contains("packets 0 ")) {
      throw new IOException("the fault dropped no packet");
    }
  }

  private static String matchFlow(String direction, NodeProcess node) {
    return "tcp sport . tcp dport @" + direction + "_" + node.pid();
  }

  private static String matchLink(NodeProcess source, NodeProcess destination) {
    return matchFlow("from", source) + " " + matchFlow("to", destination);
  }

  /** The destination of a new connection has not sent anything on it yet. */
  private static String matchDialing(NodeProcess source, NodeProcess destination) {
    return matchFlow("from", source) + " tcp dport " + destination.getPort();
  }
}
