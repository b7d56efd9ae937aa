package dev.tenure.server.cli;

import dev.tenure.core.backup.BackupFile;
import dev.tenure.core.backup.BackupHeader;
import dev.tenure.core.backup.BackupTokens;
import dev.tenure.core.backup.RestoreClient;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.Deployments;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure restore}. */
@Command(name = "restore", description = "Restores a backup into a new, running cluster.")
final class RestoreCommand implements Callable<Integer> {
  private static final Duration GROWTH_TIMEOUT = Duration.ofMinutes(2);

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "The new cluster's descriptor, cluster.json.")
  @Nullable Path descriptorFile;

  @Option(
      names = "--verify-only",
      description = "Verify and describe the backup, without a cluster.")
  boolean isVerificationOnly;

  @Parameters(paramLabel = "BACKUP", description = "A file that 'tenure backup' wrote.")
  Path backupFile;

  @Override
  public Integer call() throws IOException {
    if (isVerificationOnly == (descriptorFile != null)) {
      throw new IllegalArgumentException("expected exactly one of --cluster and --verify-only");
    }
    BackupFile backup = new BackupFile(new BackupFileSource(backupFile));
    System.out.println("The backup of " + backup.getHeader().startTime() + " is intact.");
    long sourceId = backup.getHeader().clusterId();
    if (sourceId != ClusterMap.NO_CLUSTER) {
      System.out.println("It was taken of cluster " + ClusterMap.formatClusterId(sourceId) + ".");
    }
    if (descriptorFile == null) {
      printRequirements(backup.getHeader());
      return ExitCode.OK;
    }
    long startNs = System.nanoTime();
    try (AdminSession session = ClusterOption.openAdminSession(descriptorFile)) {
      RestoreClient client =
          new RestoreClient(new SessionConnection(session), backup, new SecureRandom().nextLong());
      ClusterMap map = addMissingShards(session, client, backup.getHeader());
      BackupTokens tokens = client.restoreBackup(map);
      printTokenAdvice(tokens);
      Deployments.loadStoredVersion(session);
      IndexUpdate.verifyIndexes(descriptorFile, session, map.activeVersion());
    }
    System.out.printf(
        "Restored %d shards in %.1f s.%n",
        backup.getHeader().shardCount(), (System.nanoTime() - startNs) / 1e9);
    return ExitCode.OK;
  }

  /**
   * Repeats the growth of the backup's cluster, unless the restore must fail for its founding.
   * Returns the resulting map, which the session's own can lag by seconds.
   */
  private static ClusterMap addMissingShards(
      AdminSession session, RestoreClient client, BackupHeader header) throws IOException {
    ClusterMap map = session.awaitMap();
    if (map.policy() == header.policy()
        && map.shardLayout().hashShardCount() == header.shardLayout().hashShardCount()
        && map.shardLayout().openShardCount() < header.shardCount()
        && map.getShardCount() <= header.shardCount()) {
      // Shards cannot be removed again.
      client.requireNoData(map);
      return new ClusterOperator(session).addShards(header.shardCount(), GROWTH_TIMEOUT);
    }
    return map;
  }

  private static void printTokenAdvice(BackupTokens tokens) {
    if (tokens.isSharedTokenRevoked()) {
      System.out.println(
          "client.token is revoked, as in the backup; 'tenure tokens reinstate-client' admits it.");
    }
    if (!tokens.listNamedCallers().isEmpty()) {
      System.out.println(
          "The backup's named tokens are not restored, since they may have been revoked. To replace them, run:");
    }
    tokens.listNamedCallers().stream()
        .map(caller ->
            "  tenure tokens create "
                + caller.name()
                + (caller.roles().isEmpty() ? "" : " --role " + String.join(",", caller.roles()))
                + (caller.isReadOnly() ? " --read-only" : ""))
        .distinct()
        .forEach(System.out::println);
  }

  static void printRequirements(BackupHeader header) {
    System.out.printf(
        "To restore it, start a new cluster with --shards %d --placement %s%n",
        header.shardLayout().hashShardCount(), header.policy().name().toLowerCase(Locale.ROOT));
  }
}
