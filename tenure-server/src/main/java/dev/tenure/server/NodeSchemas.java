package dev.tenure.server;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.deployment.Application;
import dev.tenure.core.deployment.ApplicationDownload;
import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.server.http.SchemaCache;
import dev.tenure.server.http.SchemaCache.PinnedSchema;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;

/** Supplies a node's HTTP routes with its own application, or else with the cluster's. */
record NodeSchemas(VersionedRunner runner, Supplier<AdminSession> sessionOpener) {
  SchemaCache createCache() {
    return new SchemaCache(() -> pinSchema(runner.getApplication()), this::fetchSchema);
  }

  private PinnedSchema fetchSchema(int shard, Duration timeout) throws IOException {
    try (AdminSession session = sessionOpener.get()) {
      AdminResult result =
          session
              .sendToLeader(
                  shard, ApplicationDownload.COMMAND, writer -> writer.writeInt(shard), timeout)
              .join();
      if (!result.isSuccess()) {
        throw new IOException(result.getText());
      }
      return pinSchema(ApplicationDownload.loadApplication(runner, result.body()));
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static PinnedSchema pinSchema(Application application) {
    return new PinnedSchema(
        VersionPin.ofDigest(application.bundle().getDigest()), application.code().getSchema());
  }
}
