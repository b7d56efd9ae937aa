package dev.tenure.server.http;

import dev.tenure.transport.ConnectionLimit;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * The bounds that all connections of an endpoint share; docs/limits.md lists them. The methods that
 * take a {@link Channel} are for the endpoint's thread, and the others for any.
 */
final class HttpCapacity {
  static final int MAX_CONNECTIONS = ConnectionLimit.computeLimit();

  /** Connections without a token displace the others only until there are this many. */
  private static final int RESERVED_CONNECTIONS = Math.max(1, MAX_CONNECTIONS / 16);

  /** Below the connection limit, so that a health check always finds a connection to replace. */
  static final int MAX_RUNNING_REQUESTS = MAX_CONNECTIONS - MAX_CONNECTIONS / 16;

  /** A response of up to this size needs no permits, since the count of requests bounds those. */
  static final int SMALL_RESPONSE_BYTES = 8 << 10;

  private static final int MAX_REQUEST_BYTES = 4 * RouteRequest.MAX_BODY_BYTES;
  private static final int MAX_DOCUMENT_BYTES = 8 << 20;
  private static final int MAX_RESULT_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16, 8 << 20, 1 << 30);
  private static final int MAX_JSON_BUFFER_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 64, 4 << 20, 64 << 20);

  /** For the bodies of requests, or their encoded arguments where those are larger. */
  final Semaphore requestBytePermits = new Semaphore(MAX_REQUEST_BYTES);

  /** For the encoded results and exceptions of events, until their JSON is written. */
  final Semaphore resultBytePermits = new Semaphore(MAX_RESULT_BYTES);

  /** For that JSON. A response without these permits is streamed, so they cause no refusal. */
  final Semaphore jsonBytePermits = new Semaphore(MAX_JSON_BUFFER_BYTES);

  /** For all other responses. They are apart, so that large results cannot block the metrics. */
  final Semaphore documentBytePermits = new Semaphore(MAX_DOCUMENT_BYTES);

  /** Event streams leave half of the connections to other requests. */
  final Semaphore streamPermits = new Semaphore(MAX_CONNECTIONS / 2);

  private final Semaphore runningPermits = new Semaphore(MAX_RUNNING_REQUESTS);

  /** The connections without a running request, the least recently active first. */
  private final SequencedSet<Channel> replaceableChannels = new LinkedHashSet<>();

  /** Those of {@link #replaceableChannels} that have not sent a valid token, in the same order. */
  private final SequencedSet<Channel> anonymousChannels = new LinkedHashSet<>();

  private int channelCount;
  private volatile boolean isStopping;
  private volatile boolean isDraining;

  void addChannel(Channel channel) {
    if (++channelCount > MAX_CONNECTIONS && !replaceableChannels.isEmpty()) {
      Channel replaced =
          (anonymousChannels.size() >= RESERVED_CONNECTIONS
                  ? anonymousChannels
                  : replaceableChannels)
              .getFirst();
      replaceableChannels.remove(replaced);
      anonymousChannels.remove(replaced);
      var _ = replaced.close();
    }
    replaceableChannels.add(channel);
    anonymousChannels.add(channel);
  }

  void removeChannel(Channel channel) {
    channelCount--;
    anonymousChannels.remove(channel);
    replaceableChannels.remove(channel);
  }

  /** Records that {@code channel} is active, and has no running request. */
  void markReplaceable(Channel channel) {
    if (channel.isActive()) {
      replaceableChannels.addLast(channel);
      if (anonymousChannels.contains(channel)) {
        anonymousChannels.addLast(channel);
      }
    }
  }

  /** Records that {@code channel} has sent a valid token. */
  void markAuthenticated(Channel channel) {
    anonymousChannels.remove(channel);
  }

  /** Counts a request on {@code channel} until {@link #endRequest}, or throws if it cannot run. */
  void beginRequest(Channel channel) {
    if (isDraining) {
      throw new HttpException(HttpStatus.BAD_GATEWAY, "this node is stopping; use another");
    } else if (!runningPermits.tryAcquire()) {
      throw new HttpException(
          HttpStatus.TOO_MANY_REQUESTS,
          "overloaded: this node is running " + MAX_RUNNING_REQUESTS + " HTTP requests");
    }
    replaceableChannels.remove(channel);
  }

  void endRequest() {
    runningPermits.release();
  }

  boolean isStopping() {
    return isStopping;
  }

  void beginShutdown() {
    isStopping = true;
  }

  void drainRequests(Duration timeout) throws InterruptedException {
    isDraining = true;
    var _ =
        runningPermits.tryAcquire(MAX_RUNNING_REQUESTS, timeout.toNanos(), TimeUnit.NANOSECONDS);
  }
}
