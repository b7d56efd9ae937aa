package dev.tenure.server.topology;

import dev.tenure.core.admin.AdminClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.deployment.Application;
import dev.tenure.core.deployment.ApplicationDownload;
import dev.tenure.core.deployment.ApplicationVersion;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.deployment.Confirmations;
import dev.tenure.core.deployment.Deployer;
import dev.tenure.core.deployment.DeploymentService;
import dev.tenure.core.environment.Message;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.map.Member;
import dev.tenure.core.node.TokenRegistry;
import dev.tenure.core.schema.Schema;
import dev.tenure.instrument.ApplicationLoader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Deploys an application to a cluster of real processes. */
public final class Deployments {
  /** Longer than an event's deadline, so that a refusal arrives with its reason. */
  private static final Duration EVENT_TIMEOUT = Duration.ofSeconds(20);

  /** Longer than an event's deadline too. A revocation waits this long for a failed shard. */
  private static final Duration TOKEN_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(3);

  private Deployments() {}

  /**
   * Returns the application in {@code jarFile}, or throws {@link IllegalArgumentException} if it
   * breaks a class rule.
   */
  public static CodeBundle readBundle(Path jarFile) {
    return loadApplication(jarFile).bundle();
  }

  /** Like {@link #readBundle}, and also returns the loaded classes. */
  public static Application loadApplication(Path jarFile) {
    Map<String, byte[]> classFiles = ApplicationLoader.selectClassFiles(jarFile);
    ApplicationCode code = ApplicationLoader.loadClassFiles(classFiles);
    return Application.ofFirstVersion(CodeBundle.of(classFiles), code);
  }

  /** Deploys {@code bundle} with only the names of {@code --drop}. */
  public static ApplicationVersion deployBundle(
      AdminSession session, CodeBundle bundle, List<String> droppedNames) throws IOException {
    return deployBundle(session, bundle, Confirmations.ofDrops(droppedNames));
  }

  /** Runs {@link Deployer#deployBundle} to its end. */
  public static ApplicationVersion deployBundle(
      AdminSession session, CodeBundle bundle, Confirmations confirmations) throws IOException {
    try {
      ApplicationStorage.requireRoomForDeployment(
          new ClusterOperator(session).fetchStatus(), bundle.getByteCount());
    } catch (IOException e) {
      // The shards have their copies of the current application.
      if (!fetchVersion(session).digest().equals(bundle.getDigest())) {
        throw e;
      }
    }
    ApplicationVersion version =
        awaitResult(createDeployer(session).deployBundle(bundle, confirmations));
    loadStoredVersion(session);
    return version;
  }

  /** Returns the version that the cluster runs. */
  public static ApplicationVersion fetchVersion(AdminSession session) throws IOException {
    return awaitResult(createDeployer(session).fetchVersion());
  }

  /**
   * Makes every node load the version that its replicas store, which updates the HTTP endpoints at
   * once. A node that does not answer loads it by itself.
   */
  public static void loadStoredVersion(AdminSession session) throws IOException {
    session.runOnNodes(
        session.awaitMap().members().stream().map(Member::address).toList(),
        DeploymentService.LOAD_COMMAND,
        AdminClient.NO_ARGUMENTS,
        LOAD_TIMEOUT);
  }

  /** Loads the schema of the application that the cluster runs. */
  public static Schema downloadSchema(AdminSession session) throws IOException {
    return ApplicationDownload.loadSchema(
        downloadBundle(session), ApplicationLoader::loadClassFiles);
  }

  static byte[] downloadBundle(AdminSession session) throws IOException {
    // No application has this pin, so only the leader answers.
    Message arguments = writer -> writer.writeInt(0).writeLong(0);
    return session
        .sendToLeader(0, ApplicationDownload.COMMAND, arguments, EVENT_TIMEOUT)
        .join()
        .getBodyOrThrow();
  }

  private static Deployer createDeployer(AdminSession session) throws IOException {
    return new Deployer(
        (shard, command, arguments) ->
            sendToLeader(session, shard, command, arguments, EVENT_TIMEOUT),
        session.awaitMap().shardLayout());
  }

  public static TokenRegistry openTokenRegistry(AdminSession session) throws IOException {
    return new TokenRegistry(
        (shard, command, arguments) ->
            sendToLeader(session, shard, command, arguments, TOKEN_TIMEOUT),
        session.awaitMap());
  }

  /** Waits for {@code operation}, which fails with an {@link IOException}. */
  public static <T> T awaitResult(CompletableFuture<T> operation) throws IOException {
    try {
      return operation.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }

  private static CompletableFuture<AdminResult> sendToLeader(
      AdminSession session, int shard, String command, Message arguments, Duration timeout) {
    try {
      return session.sendToLeader(shard, command, arguments, timeout);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
