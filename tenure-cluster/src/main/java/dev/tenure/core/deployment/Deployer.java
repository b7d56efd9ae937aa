package dev.tenure.core.deployment;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Message;
import dev.tenure.core.unit.ShardLayout;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Moves a cluster to a new application: stages the bundle on every shard, switches, and purges
 * dropped state. An interrupted deployment needs no cleanup, and the next one finishes its purge.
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
  private final int hashShardCount;

  public Deployer(CommandSender sender, ShardLayout layout) {
    this.sender = sender;
    this.shardCount = layout.shardCount();
    this.hashShardCount = layout.hashShardCount();
  }

  /**
   * Deploys {@code bundle} unless it and its regional rules are current, and returns the version
   * that the cluster then runs. The future fails with an {@link IOException} whose message says
   * whether the version can have changed.
   */
  public CompletableFuture<ApplicationVersion> deployBundle(
      CodeBundle bundle, Confirmations confirmations) {
    byte[] stage = DeploymentEvents.encodeStage(bundle, confirmations);
    return stageBundle(ApplicationKeys.PRIMARY_SHARD, stage)
        .thenCompose(current ->
            current.version().digest().equals(bundle.getDigest()) && confirmations.isEmpty()
                ? CompletableFuture.<Void>completedFuture(null)
                : stageOnOtherShards(stage))
        .thenCompose(_ -> switchVersion(DeploymentEvents.encodeSwitch(bundle, confirmations)))
        .thenCompose(this::purgeDroppedState);
  }

  /** Deploys {@code bundle} with only the names of {@code --drop}. */
  public CompletableFuture<ApplicationVersion> deployBundle(
      CodeBundle bundle, List<String> droppedNames) {
    return deployBundle(bundle, Confirmations.ofDrops(droppedNames));
  }

  /** Returns the version that the cluster runs. */
  public CompletableFuture<ApplicationVersion> fetchVersion() {
    // An installation changes nothing on a shard that has a version.
    return runEvent(
            ApplicationKeys.PRIMARY_SHARD,
            DeploymentEvents.encodeInstall(),
            "cannot read the version of the application")
        .thenApply(DeploymentStatus::version);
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

  private CompletableFuture<DeploymentStatus> stageBundle(int shard, byte[] payload) {
    return runEvent(
        shard, payload, "the application was not deployed, and the cluster keeps its version");
  }

  private CompletableFuture<DeploymentStatus> switchVersion(byte[] payload) {
    return runEvent(
        ApplicationKeys.PRIMARY_SHARD,
        payload,
        "the switch was not confirmed, so the cluster runs either version; deploying again is safe");
  }

  /** Erases the state that this deployment, or an interrupted one, has dropped. */
  private CompletableFuture<ApplicationVersion> purgeDroppedState(DeploymentStatus status) {
    ApplicationVersion version = status.version();
    if (status.purgePassCount() == 0) {
      return CompletableFuture.completedFuture(version);
    }
    String failureSummary =
        "the cluster runs "
            + version
            + ", but dropped state is still stored; deploying again erases it";
    CompletableFuture<Void> passes = CompletableFuture.completedFuture(null);
    for (int number : IntStream.range(0, status.purgePassCount()).toArray()) {
      passes =
          passes.thenCompose(_ ->
              CompletableFuture.allOf(
                  IntStream.range(0, hashShardCount)
                      .mapToObj(shard ->
                          new PurgeService.Pass(
                              shard,
                              hashShardCount,
                              version.number(),
                              status.generationSum(),
                              number,
                              status.purgedRootIds()))
                      .map(pass -> runPass(pass, failureSummary))
                      .toArray(CompletableFuture<?>[]::new)));
    }
    return passes
        .thenCompose(_ ->
            runEvent(
                ApplicationKeys.PRIMARY_SHARD,
                DeploymentEvents.encodeFinishPurge(version.number(), status.generationSum()),
                failureSummary))
        .thenApply(_ -> version);
  }

  private CompletableFuture<Void> runPass(PurgeService.Pass pass, String failureSummary) {
    return runCommand(pass.shard(), PurgeService.COMMAND, pass::writeTo, failureSummary)
        .thenCompose(isFinished ->
            new ByteReader(isFinished).readBoolean()
                ? CompletableFuture.completedFuture(null)
                : runPass(pass, failureSummary));
  }

  private CompletableFuture<DeploymentStatus> runEvent(
      int shard, byte[] payload, String failureSummary) {
    return runCommand(
            shard,
            DeploymentService.EVENT_COMMAND,
            writer -> writer.writeInt(shard).writeBytes(payload),
            failureSummary)
        .thenApply(DeploymentStatus::decode);
  }

  private CompletableFuture<byte[]> runCommand(
      int shard, String command, Message arguments, String failureSummary) {
    return sender
        .sendToLeader(shard, command, arguments)
        .thenCompose(result ->
            result.isSuccess()
                ? CompletableFuture.completedFuture(result.body())
                : CompletableFuture.failedFuture(
                    new IOException(failureSummary + ":\n" + result.getText())));
  }
}
