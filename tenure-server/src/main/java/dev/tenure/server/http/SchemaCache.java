package dev.tenure.server.http;

import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.VersionPin;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The application by which a node converts JSON. It is a guess, since a node may store no replica
 * or miss a deployment, so each request is pinned to it and a shard refuses a stale pin.
 * Thread-safe.
 */
public final class SchemaCache {
  /** The schema of the application that {@code pin} names. */
  public record PinnedSchema(VersionPin pin, Schema schema) {}

  /**
   * Loads the application {@code pin}, or a newer one, from {@code shard}, blocking for up to
   * {@code timeout}.
   */
  @FunctionalInterface
  public interface Fetcher {
    PinnedSchema fetchSchema(int shard, VersionPin pin, Duration timeout) throws IOException;
  }

  private final Supplier<PinnedSchema> localSchema;
  private final Fetcher fetcher;
  private final ReentrantLock refreshLock = new ReentrantLock();

  /** Null while the node's own application is believed to be current. */
  private volatile @Nullable PinnedSchema fetchedSchema;

  /** {@code localSchema} supplies the newest application that the node has loaded by itself. */
  public SchemaCache(Supplier<PinnedSchema> localSchema, Fetcher fetcher) {
    this.localSchema = localSchema;
    this.fetcher = fetcher;
  }

  PinnedSchema getSchema() {
    PinnedSchema fetched = fetchedSchema;
    return fetched != null ? fetched : localSchema.get();
  }

  /**
   * Returns the best guess after {@code shard} has reported that it runs {@code current}.
   *
   * @throws HttpException if {@code current} is not cached, and not fetched by {@code deadlineNs}
   */
  PinnedSchema refreshSchema(VersionPin current, int shard, long deadlineNs) {
    if (selectCachedSchema(current)) {
      return getSchema();
    }
    try {
      long remainingNs = deadlineNs - System.nanoTime();
      if (remainingNs <= 0 || !refreshLock.tryLock(remainingNs, TimeUnit.NANOSECONDS)) {
        throw new IOException("timed out");
      }
      try {
        if (!selectCachedSchema(current)) {
          fetchedSchema =
              fetcher.fetchSchema(shard, current, Duration.ofNanos(deadlineNs - System.nanoTime()));
        }
        return getSchema();
      } finally {
        refreshLock.unlock();
      }
    } catch (IOException | InterruptedException e) {
      throw new HttpException(
          HttpStatus.BAD_GATEWAY,
          "this node cannot load the cluster's application: " + e.getMessage());
    }
  }

  /** Returns whether the local or the fetched schema has {@code pin}, and makes that the guess. */
  private boolean selectCachedSchema(VersionPin pin) {
    if (localSchema.get().pin().equals(pin)) {
      fetchedSchema = null;
    }
    return getSchema().pin().equals(pin);
  }
}
