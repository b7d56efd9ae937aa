package dev.tenure.server;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.deployment.Application;
import dev.tenure.core.deployment.ApplicationDownload;
import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.server.http.SchemaCache;
import dev.tenure.server.http.SchemaCache.PinnedSchema;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Supplies a node's HTTP routes with its own application, or else with the cluster's. */
record NodeSchemas(VersionedRunner runner, Supplier<AdminSession> sessionOpener) {
  /** How long a download waits for the leader alone. */
  private static final long HEDGE_DELAY_MS = 500;

  SchemaCache createCache() {
    return new SchemaCache(() -> pinSchema(runner.getApplication()), this::fetchSchema);
  }

  private PinnedSchema fetchSchema(int shard, VersionPin pin, Duration timeout) throws IOException {
    try (AdminSession session = sessionOpener.get()) {
      AdminResult result = downloadBundle(session, shard, pin, timeout);
      if (!result.isSuccess()) {
        throw new IOException(result.getText());
      }
      return pinSchema(ApplicationDownload.loadApplication(runner, result.body()));
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Asks the followers too if the leader is silent, since no relay carries commands. */
  static AdminResult downloadBundle(
      AdminSession session, int shard, VersionPin pin, Duration timeout) throws IOException {
    Message arguments = writer -> writer.writeInt(shard).writeLong(pin.digestPrefix());
    CompletableFuture<AdminResult> download =
        session.sendToLeader(shard, ApplicationDownload.COMMAND, arguments, timeout);
    if (!download
        .thenApply(_ -> true)
        .completeOnTimeout(false, HEDGE_DELAY_MS, TimeUnit.MILLISECONDS)
        .join()) {
      for (Address host : session.awaitMap().getAssignment(shard).getHosts()) {
        var _ =
            session
                .sendToNode(host, ApplicationDownload.COMMAND, arguments, timeout)
                .thenAccept(result -> {
                  if (result.isSuccess()) {
                    download.complete(result);
                  }
                });
      }
    }
    return download.join();
  }

  private static PinnedSchema pinSchema(Application application) {
    return new PinnedSchema(
        VersionPin.ofDigest(application.bundle().getDigest()), application.code().getSchema());
  }
}
