package dev.tenure.faults;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.environment.Address;
import dev.tenure.server.fault.FaultInjection;
import dev.tenure.server.fault.NodeFault;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Faults that a running node injects into itself, and damage to the files of a killed one. */
public final class FaultInjector {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(60);

  private FaultInjector() {}

  /**
   * Replaces the faults of {@code node}, and delivers the messages that it has held. The node needs
   * {@code --fault-injection}.
   *
   * @param peers the nodes to which the faults of the network are limited, or empty for all
   */
  public static void setFaults(
      AdminSession session, LocalNode node, List<NodeFault> faults, List<Address> peers)
      throws IOException {
    AdminResult result =
        session
            .sendToNode(
                node.getAddress(),
                FaultInjection.COMMAND,
                FaultInjection.encodeFaults(faults, peers),
                COMMAND_TIMEOUT)
            .join();
    if (!result.isSuccess()) {
      throw new IOException(result.getText() + "; see " + node.getLogFile());
    }
  }

  /**
   * Kills {@code node}, and deletes, truncates or flips a bit of one log segment or snapshot.
   * Returns a description of the damage.
   */
  public static String damageFile(LocalNode node, RandomGenerator random) throws IOException {
    node.kill();
    List<Path> candidates;
    try (Stream<Path> files = Files.walk(node.getDataDirectory())) {
      candidates =
          files
              .filter(file -> file.getFileName().toString().matches("(log|snapshot)-.*"))
              .collect(Collectors.toCollection(ArrayList::new));
    }
    Collections.shuffle(candidates, random);
    for (Path file : candidates) {
      byte[] bytes = Files.readAllBytes(file);
      int usedLength = bytes.length;
      while (usedLength > 0 && bytes[usedLength - 1] == 0) {
        usedLength--;
      }
      if (usedLength > 0) {
        int offset = random.nextInt(usedLength);
        bytes[offset] ^= 1;
        String damage = List.of("deleted", "truncated", "flipped").get(random.nextInt(3));
        switch (damage) {
          case "deleted" -> Files.delete(file);
          case "truncated" -> Files.write(file, Arrays.copyOf(bytes, offset));
          default -> Files.write(file, bytes);
        }
        return "%s: %s, offset %d of %d".formatted(file, damage, offset, usedLength);
      }
    }
    throw new IOException(node + " has no log segment or snapshot to damage");
  }
}
