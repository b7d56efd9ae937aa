package dev.tenure.server.local;

import dev.tenure.core.environment.Address;
import dev.tenure.server.storage.BootMarker;
import dev.tenure.server.storage.RuntimeDirectory;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Assigns loopback ports to local clusters.
 *
 * <p>A port that is free now may belong to a node that is starting or down. So a cluster reserves
 * each port with a symbolic link to its directory, which is created atomically and expires when the
 * directory is deleted. The range is below the ephemeral ports, which outgoing connections take.
 */
public final class PortReservations {
  static final String HOST = "127.0.0.1";

  private static final int MIN_PORT = 10_000;
  private static final int PORT_COUNT = 16_384 - MIN_PORT;

  private PortReservations() {}

  /** Returns a free address that stays reserved while {@code clusterDirectory} exists. */
  public static Address reserveAddress(Path clusterDirectory) throws IOException {
    int startOffset = ThreadLocalRandom.current().nextInt(PORT_COUNT);
    // The first pass over the range deletes expired links, and the second can use their ports.
    for (int attempt = 0; attempt < 2 * PORT_COUNT; attempt++) {
      Address address = new Address(HOST, MIN_PORT + (startOffset + attempt) % PORT_COUNT);
      Path link = RuntimeDirectory.resolveFile("port-" + address.port());
      if (tryCreateLink(link, clusterDirectory) && isPortFree(address.port())) {
        BootMarker.delete(address);
        return address;
      }
    }
    throw new IOException(
        "every port from %d to %d is in use or reserved; delete the directories of unused clusters"
            .formatted(MIN_PORT, MIN_PORT + PORT_COUNT - 1));
  }

  private static boolean tryCreateLink(Path link, Path clusterDirectory) throws IOException {
    try {
      Files.createSymbolicLink(link, clusterDirectory);
      return true;
    } catch (FileAlreadyExistsException _) {
      if (!Files.exists(link)) {
        Files.deleteIfExists(link);
      }
      return false;
    }
  }

  private static boolean isPortFree(int port) throws IOException {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.ofLiteral(HOST))) {
      return true;
    } catch (BindException _) {
      return false;
    }
  }
}
