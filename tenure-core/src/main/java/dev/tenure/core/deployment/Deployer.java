package dev.tenure.core.deployment;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.environment.Message;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Moves a cluster to a new application: stages the bundle on every shard, and then switches. The
 * cluster keeps no record of a deployment in progress, so one that is interrupted needs no cleanup.
 */
public final class Deployer {
  /** Sends an idempotent admin command to a shard's leader, following changes of leadership. */
  @FunctionalInterface
  public interface CommandSender {
    CompletableFuture<AdminResult> sendToLeader(int shard, String command, Message arguments);
  }

  /** Bounds the copies of the bundle that are in flight. */
  private static final int MAX_STAGING_BYTES = 8 << 20;

  private final CommandSender sender;
  private final int shardCount;

  public Deployer(CommandSender sender, int shardCount) {
    this.sender = sender;
    this.shardCount = shardCount;
  }

  /**
   * Deploys {@code bundle} unless it is current, and returns the version that the cluster then
   * runs. The future fails with an {@link IOException} whose message says whether the version can
   * have changed.
   *
   * @param droppedNames the classes and members, such as {@code Course.title}, whose state is given
   *     up
   */
  public CompletableFuture<ApplicationVersion> deployBundle(
      CodeBundle bundle, List<String> droppedNames) {
    byte[] stage = DeploymentEvents.encodeStage(bundle, droppedNames);
    return stageBundle(ApplicationKeys.PRIMARY_SHARD, stage)
        .thenCompose(current ->
            current.digest().equals(bundle.getDigest())
                ? CompletableFuture.completedFuture(current)
                : stageOnOtherShards(stage)
                    .thenCompose(
                        _ -> switchVersion(DeploymentEvents.encodeSwitch(bundle, droppedNames))));
  }

  private CompletableFuture<Void> stageOnOtherShards(byte[] payload) {
    CompletableFuture<?>[] chains =
        new CompletableFuture<?>[Math.clamp(MAX_STAGING_BYTES / payload.length, 1, shardCount)];
    Arrays.fill(chains, CompletableFuture.completedFuture(null));
    IntStream.range(0, shardCount)
        .filter(shard -> shard != ApplicationKeys.PRIMARY_SHARD)
        .forEach(shard ->
            chains[shard % chains.length] =
                chains[shard % chains.length].thenCompose(_ -> stageBundle(shard, payload)));
    return CompletableFuture.allOf(chains);
  }

  private CompletableFuture<ApplicationVersion> stageBundle(int shard, byte[] payload) {
    return runEvent(
        shard, payload, "the application was not deployed, and the cluster keeps its version");
  }

  private CompletableFuture<ApplicationVersion> switchVersion(byte[] payload) {
    return runEvent(
        ApplicationKeys.PRIMARY_SHARD,
        payload,
        "the switch was not confirmed, so the cluster runs either version; deploying again is safe");
  }

  private CompletableFuture<ApplicationVersion> runEvent(
      int shard, byte[] payload, String failureSummary) {
    return sender
        .sendToLeader(
            shard,
            DeploymentService.EVENT_COMMAND,
            writer -> writer.writeInt(shard).writeBytes(payload))
        .thenCompose(result ->
            result.isSuccess()
                ? CompletableFuture.completedFuture(ApplicationVersion.decode(result.body()))
                : CompletableFuture.failedFuture(
                    new IOException(failureSummary + ":\n" + result.getText())));
  }
}
