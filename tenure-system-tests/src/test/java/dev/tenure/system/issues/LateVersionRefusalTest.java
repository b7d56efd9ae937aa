package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Connection;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.deployment.Deployer;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A deployment starts 800 ms before the run of a keyed call with a {@link VersionPin} ends. */
class LateVersionRefusalTest {
  /** Pins each payload, as the HTTP endpoint does. */
  private record PinningConnection(Connection delegate, VersionPin pin) implements Connection {
    @Override
    public void submit(Submission submission, Consumer<Completion> callback) {
      delegate.submit(
          new Submission(
              submission.routingContext(),
              pin.pinPayload(submission.payload()),
              submission.isExclusive(),
              submission.idempotencyKey()),
          callback);
    }

    @Override
    public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
      delegate.lookUpOutcome(id, callback);
    }

    @Override
    public void close() {
      delegate.close();
    }
  }

  /** {@code EventRoutes.REFRESH_TIMEOUT_NS}: after it, a refused call is not converted again. */
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(5);

  private final CodeBundle bundle =
      CodeBundle.of(ApplicationJars.readClassFiles(DeployedJob.class));
  private final SimulatedCluster cluster =
      SimulatedCluster.builder(() -> ApplicationJars.createRunner(bundle))
          .configureNodes(config -> config.setShardCount(1))
          .start();

  @Test
  void stalePinOfShortRunIsRefusedWithinTheRefreshTimeout() {
    assertRefusalWithinRefreshTimeout(Duration.ofSeconds(3));
  }

  @Test
  void stalePinOfLongRunIsRefusedWithinTheRefreshTimeout() {
    assertRefusalWithinRefreshTimeout(Duration.ofMillis(4_600));
  }

  private void assertRefusalWithinRefreshTimeout(Duration runDuration) {
    Ref<DeployedJob> job = cluster.getClient().create(DeployedJob::new, "job");
    TenureClient client =
        new TenureClient(
            new PinningConnection(
                cluster.getClients().getFirst(), VersionPin.ofDigest(bundle.getDigest())));
    Map<String, byte[]> classFiles = ApplicationJars.readClassFiles(DeployedJob.class);
    classFiles.putAll(ApplicationJars.readClassFiles(AddedContext.class));
    cluster.awaitLeader(job).setWorkerDuration(runDuration);
    Instant startTime = cluster.getTime();

    var outcome = client.withIdempotencyKey("key").submit(job, DeployedJob::computeHash);
    cluster.runFor(runDuration.minusMillis(800));
    cluster.awaitLeader(job).setWorkerDuration(Duration.ZERO);
    cluster.await(
        new Deployer(ApplicationJars.createCommandSender(cluster), cluster.getShardLayout())
            .deployBundle(CodeBundle.of(classFiles), List.of()));

    assertThat(cluster.getTime()).as("end of the deployment").isBefore(startTime.plus(runDuration));
    assertThat(cluster.await(outcome).toString()).contains("stale application");
    assertThat(Duration.between(startTime, cluster.getTime()))
        .as("latency of the version refusal")
        .isLessThan(REFRESH_TIMEOUT);
  }
}
