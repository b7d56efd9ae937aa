package dev.tenure.system.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.server.local.PortReservations;
import dev.tenure.server.storage.FileDisk;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.SimulatedProcess;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Converts between a simulated cluster's disks and a zip file of real data directories. */
final class DiskArchives {
  private DiskArchives() {}

  /** Crashes every node, and writes its data directory to {@code zipFile}. */
  static void exportDisks(SimulatedCluster cluster, Path zipFile, Path workDirectory)
      throws IOException {
    cluster.getNodes().forEach(SimulatedNode::crash);
    try (FileSystem zip = FileSystems.newFileSystem(zipFile, Map.of("create", "true"))) {
      for (SimulatedNode node : cluster.getNodes()) {
        Path directory = workDirectory.resolve(node.getAddress().host());
        SimulatedProcess process = new SimulatedProcess(cluster.getSimulation());
        openDirectory(directory, process).close();
        Disk source = node.getDisk().attachProcess(process);
        for (String file : source.listFiles()) {
          Files.write(directory.resolve(file), source.readBlocking(file, 0, Integer.MAX_VALUE));
        }
        copyDirectory(directory, zip.getPath(node.getAddress().host()));
      }
    }
  }

  /** Restarts every node from its data directory in {@code zipFile}. */
  static void importDisks(SimulatedCluster cluster, Path zipFile, Path workDirectory)
      throws IOException {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    try (FileSystem zip = FileSystems.newFileSystem(zipFile)) {
      for (SimulatedNode node : cluster.getNodes()) {
        Path directory = workDirectory.resolve(node.getAddress().host());
        copyDirectory(zip.getPath(node.getAddress().host()), directory);
        importDisk(cluster, node, directory);
      }
    }
    cluster.getNodes().forEach(SimulatedNode::restart);
  }

  private static void importDisk(SimulatedCluster cluster, SimulatedNode node, Path directory)
      throws IOException {
    SimulatedProcess process = new SimulatedProcess(cluster.getSimulation());
    node.getDisk().eraseFiles();
    Disk destination = node.getDisk().attachProcess(process);
    try (FileDisk source = openDirectory(directory, process)) {
      for (String file : source.listFiles()) {
        CompletableFuture<IOException> syncFailure = new CompletableFuture<>();
        destination.writeFile(file, 0, source.readBlocking(file, 0, Integer.MAX_VALUE), _ -> {});
        destination.syncFile(file, syncFailure::complete);
        assertThat(cluster.await(syncFailure)).isNull();
      }
    }
    process.crash();
  }

  /** Opens {@code directory} as a real node does, which writes or checks its format version. */
  private static FileDisk openDirectory(Path directory, Scheduler scheduler) throws IOException {
    return new FileDisk(
        directory,
        PortReservations.reserveAddress(directory.getParent()),
        scheduler,
        new Counters());
  }

  private static void copyDirectory(Path source, Path destination) throws IOException {
    Files.createDirectories(destination);
    try (Stream<Path> files = Files.list(source)) {
      for (Path file : files.sorted().toList()) {
        Files.copy(file, destination.resolve(file.getFileName().toString()));
      }
    }
  }
}
