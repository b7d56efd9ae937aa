package dev.tenure.server.cli;

import dev.tenure.core.backup.BackupClient;
import dev.tenure.core.backup.BackupFile;
import dev.tenure.core.backup.BackupHeader;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.server.monitor.BackupAge;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tenure backup}. */
@Command(
    name = "backup",
    description = "Writes a consistent backup of a running cluster to a file.")
final class BackupCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();

  @Parameters(paramLabel = "BACKUP", description = "The file to create.")
  Path backupFile;

  @Mixin PauseOption pause = new PauseOption();

  @Override
  public Integer call() throws IOException {
    if (Files.exists(backupFile)) {
      throw new IOException(backupFile + " already exists");
    }
    Path directory = Objects.requireNonNull(backupFile.toAbsolutePath().getParent());
    if (!Files.isDirectory(directory)) {
      throw new IOException(directory + " is not a directory");
    }
    long startNs = System.nanoTime();
    try (AdminSession session = cluster.openAdminSession()) {
      BackupHeader header = createHeader(session);
      int attemptCount = writeFile(new SessionConnection(session), header, directory);
      System.out.printf(
          "Wrote %d bytes of cluster %s to %s in %.1f s (pauses: %d). It has every event acknowledged before %s.%n",
          Files.size(backupFile),
          ClusterMap.formatClusterId(header.clusterId()),
          backupFile,
          (System.nanoTime() - startNs) / 1e9,
          attemptCount,
          header.startTime());
      RestoreCommand.printRequirements(header);
      BackupAge.recordBackup(session, header.startTime());
    }
    return ExitCode.OK;
  }

  /** Returns the header of a backup that starts now. */
  static BackupHeader createHeader(AdminSession session) throws IOException {
    ClusterMap map = session.awaitMap();
    return new BackupHeader(map.clusterId(), map.shardLayout(), map.policy(), Instant.now());
  }

  /** Writes a backup while printing its progress, and returns the number of attempts at a cut. */
  static int writeBackup(
      ClusterConnection connection, BackupHeader header, OutputStream output, PauseOption pause)
      throws IOException {
    BackupClient client =
        new BackupClient(
            connection, header, output, new SecureRandom().nextLong(), pause.maxPauseMs);
    try (var _ = new ProgressPrinter(client::describeProgress)) {
      return client.writeBackup();
    }
  }

  /** The file gets its name only when it is durable and verified. Only its owner can read it. */
  int writeFile(ClusterConnection connection, BackupHeader header, Path directory)
      throws IOException {
    Path partialFile = Files.createTempFile(directory, ".backup-", ".partial");
    partialFile.toFile().deleteOnExit();
    try (FileChannel file = FileChannel.open(partialFile, StandardOpenOption.WRITE);
        FileChannel directoryEntries = FileChannel.open(directory)) {
      int attemptCount = writeBackup(connection, header, Channels.newOutputStream(file), pause);
      file.force(true);
      BackupFile _ = new BackupFile(new BackupFileSource(partialFile));
      Files.move(partialFile, backupFile);
      directoryEntries.force(true);
      return attemptCount;
    }
  }
}
