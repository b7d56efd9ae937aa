package dev.tenure.server.cli;

import dev.tenure.core.backup.BackupFile;
import dev.tenure.server.data.BackupExporter;
import dev.tenure.server.data.ExportDirectory;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.Deployments;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tenure export}. */
@Command(
    name = "export",
    description =
        "Writes contexts as JSON Lines, from one consistent cut of a cluster or from a backup.")
final class ExportCommand implements Callable<Integer> {
  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "The cluster's descriptor, cluster.json.")
  @Nullable Path descriptorFile;

  @Option(
      names = "--backup",
      paramLabel = "FILE",
      description = "A file that 'tenure backup' wrote.")
  @Nullable Path backupFile;

  @Option(
      names = "--class",
      paramLabel = "CLASS",
      split = " *, *",
      splitSynopsisLabel = ",",
      description =
          "A class to write to CLASS.jsonl, with its subclasses. Repeatable. Default: every class.")
  List<String> classNames = new ArrayList<>();

  @Mixin PauseOption pause = new PauseOption();

  @Parameters(
      paramLabel = "DIRECTORY",
      description = "The output directory. It is created if it is missing.")
  Path directory;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws IOException {
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new IOException(directory + " is not a directory");
    }
    if (descriptorFile != null && backupFile == null) {
      exportCluster(descriptorFile);
    } else if (descriptorFile == null && backupFile != null) {
      exportBackup(new BackupFile(new BackupFileSource(backupFile)));
    } else {
      throw new ParameterException(
          command.commandLine(), "expected exactly one of --cluster and --backup");
    }
    return ExitCode.OK;
  }

  private void exportCluster(Path descriptor) throws IOException {
    Path cutFile;
    try (AdminSession session = ClusterOption.openAdminSession(descriptor)) {
      // Reports a wrong class or an existing file before the whole cluster is copied.
      var _ = new ExportDirectory(directory, Deployments.downloadSchema(session), classNames);
      cutFile = Files.createTempFile(Files.createDirectories(directory), ".export-", ".partial");
      cutFile.toFile().deleteOnExit();
      try (OutputStream output = Files.newOutputStream(cutFile)) {
        BackupCommand.writeBackup(
            new SessionConnection(session), BackupCommand.createHeader(session), output, pause);
      }
    }
    exportBackup(new BackupFile(new BackupFileSource(cutFile)));
    Files.delete(cutFile);
  }

  private void exportBackup(BackupFile backup) throws IOException {
    // The rest of the heap holds the sorted keys, and the largest context's JSON.
    BackupExporter exporter = new BackupExporter(backup, Runtime.getRuntime().maxMemory() / 3);
    ExportDirectory output = new ExportDirectory(directory, exporter.getSchema(), classNames);
    Files.createDirectories(directory);
    output
        .writeFiles(exporter)
        .forEach(
            (file, lineCount) -> System.out.printf("Wrote %d contexts to %s.%n", lineCount, file));
    System.out.printf(
        "The export has every event acknowledged before %s.%n", backup.getHeader().startTime());
  }
}
