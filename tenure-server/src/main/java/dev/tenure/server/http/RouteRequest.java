package dev.tenure.server.http;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.request.Caller;
import dev.tenure.core.unit.Digests;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An authorized HTTP request that has matched a route, and the capacity that it holds. One thread
 * uses it at a time.
 */
public final class RouteRequest {
  static final int MAX_BODY_BYTES = 4 << 20;

  /** Follows the longest poll's 8 s, and leaves the rest of the promised 10 s for the response. */
  private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(9_250);

  private final List<String> template;
  private final RequestTarget target;
  private final HttpHeaders headers;
  private final Caller caller;
  private final HttpCapacity capacity;
  private byte[] body = {};
  private int bodyLength;
  private int reservedRequestBytes;
  private int reservedResultBytes;
  private int reservedDocumentBytes;
  private int reservedJsonBytes;
  private boolean hasStreamPermit;
  private long receivedNs;

  RouteRequest(
      List<String> template,
      RequestTarget target,
      HttpHeaders headers,
      Caller caller,
      HttpCapacity capacity) {
    this.template = template;
    this.target = target;
    this.headers = headers;
    this.caller = caller;
    this.capacity = capacity;
  }

  /** Returns the decoded path segment that the route's template has as {@code {name}}. */
  public String getPathParameter(String name) {
    return target.segments().get(template.indexOf("{" + name + "}"));
  }

  public @Nullable String findQueryParameter(String name) {
    return target.findQueryParameter(name);
  }

  /**
   * Throws {@link IllegalArgumentException} if the query has anything but values for {@code names}.
   */
  void checkQueryParameters(List<String> names) {
    for (String pair : target.rawQuery().split("&", -1)) {
      if (!pair.isEmpty() && names.stream().noneMatch(name -> pair.startsWith(name + "="))) {
        throw new IllegalArgumentException(
            "unknown query parameter '%s'; this path takes %s"
                .formatted(pair, names.isEmpty() ? "none" : String.join(", ", names)));
      }
    }
  }

  /** Throws {@link IllegalArgumentException} unless the parameter is true, false or absent. */
  boolean isQueryFlagSet(String name) {
    String value = findQueryParameter(name);
    if (value != null && !value.equals("true") && !value.equals("false")) {
      throw new IllegalArgumentException(
          "expected %1$s=true or %1$s=false, got %2$s".formatted(name, value));
    }
    return "true".equals(value);
  }

  /** Throws {@link IllegalArgumentException} if the request has several values for the header. */
  @Nullable String findHeader(String name) {
    if (headers.getAll(name).stream().distinct().count() > 1) {
      throw new IllegalArgumentException("the request has more than one " + name + " header");
    }
    return headers.get(name);
  }

  public Caller getCaller() {
    return caller;
  }

  byte[] getBody() {
    return body;
  }

  /**
   * Returns the id of the target context. The query can hold it, because HTTP clients and proxies
   * remove the path segments "." and "..".
   */
  String getContextId() {
    String pathId = getPathParameter("id");
    String queryId = findQueryParameter("id");
    if (queryId != null && !pathId.equals("-")) {
      throw new IllegalArgumentException(
          "the id in the path must be '-' if the query has one, got '" + pathId + "'");
    }
    return queryId == null ? pathId : queryId;
  }

  /** Returns a hash of the target and the body, which no version of the application changes. */
  long computeSourceHash() {
    List<String> segments = new ArrayList<>(target.segments());
    if (template.contains("{id}")) {
      segments.set(template.indexOf("{id}"), getContextId());
    }
    MessageDigest digest = Digests.createDigest();
    digest.update(
        new ByteWriter()
            .writeList(segments, (segment, output) -> output.writeString(segment))
            .toByteArray());
    return new ByteReader(digest.digest(body)).readLong();
  }

  /** Returns when the last byte of the request arrived. */
  long getReceivedNs() {
    return receivedNs;
  }

  /** Returns when every wait for this request ends. */
  long getDeadlineNs() {
    return receivedNs + TIMEOUT_NS;
  }

  long getRemainingNs() {
    return getDeadlineNs() - System.nanoTime();
  }

  /** Takes from {@code queue}. Returns null at {@code endNs} or this request's deadline. */
  <T> @Nullable T pollQueue(BlockingQueue<T> queue, long endNs) {
    try {
      return queue.poll(
          Math.min(endNs - System.nanoTime(), getRemainingNs()), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new HttpException(HttpStatus.BAD_GATEWAY, "interrupted while waiting for the cluster");
    }
  }

  /** Returns whether the route answers with server-sent events. */
  boolean isWatch() {
    return template.getLast().equals("watch");
  }

  boolean acceptsEvents() {
    return headers.getAll("Accept").stream()
        .anyMatch(type -> type.contains(WatchStream.CONTENT_TYPE));
  }

  static void checkBodyLength(long length) {
    if (length > MAX_BODY_BYTES) {
      throw new HttpException(
          HttpStatus.CONTENT_TOO_LARGE,
          "the body exceeds the limit of " + MAX_BODY_BYTES + " bytes");
    }
  }

  void appendBody(ByteBuf content) {
    int length = bodyLength + content.readableBytes();
    checkBodyLength(length);
    reserveRequestBytes(length);
    if (length > body.length) {
      body = Arrays.copyOf(body, Math.clamp(2L * body.length, length, MAX_BODY_BYTES));
    }
    content.readBytes(body, bodyLength, length - bodyLength);
    bodyLength = length;
  }

  void finishBody() {
    body = body.length == bodyLength ? body : Arrays.copyOf(body, bodyLength);
    receivedNs = System.nanoTime();
  }

  /** Raises this request's share of the bytes of all requests to {@code byteCount}, or throws. */
  void reserveRequestBytes(int byteCount) {
    if (byteCount > reservedRequestBytes) {
      if (!capacity.requestBytePermits.tryAcquire(byteCount - reservedRequestBytes)) {
        throw new HttpException(
            HttpStatus.TOO_MANY_REQUESTS,
            "overloaded: this node has too many large requests pending");
      }
      reservedRequestBytes = byteCount;
    }
  }

  /** Returns whether this request may hold an encoded result of {@code byteCount} bytes. */
  boolean tryReserveResultBytes(int byteCount) {
    if (byteCount > HttpCapacity.SMALL_RESPONSE_BYTES) {
      if (!capacity.resultBytePermits.tryAcquire(byteCount)) {
        return false;
      }
      reservedResultBytes += byteCount;
    }
    return true;
  }

  /** Returns whether this request may hold a complete response of {@code byteCount} bytes. */
  boolean tryReserveDocumentBytes(int byteCount) {
    if (byteCount > HttpCapacity.SMALL_RESPONSE_BYTES) {
      if (!capacity.documentBytePermits.tryAcquire(byteCount)) {
        return false;
      }
      reservedDocumentBytes += byteCount;
    }
    return true;
  }

  /**
   * Returns whether this request may hold {@code byteCount} bytes of its outcome's JSON in total.
   */
  boolean tryReserveJsonBytes(int byteCount) {
    if (byteCount > Math.max(reservedJsonBytes, HttpCapacity.SMALL_RESPONSE_BYTES)) {
      if (!capacity.jsonBytePermits.tryAcquire(byteCount - reservedJsonBytes)) {
        return false;
      }
      reservedJsonBytes = byteCount;
    }
    return true;
  }

  /** Lets this request run without an end, or throws. */
  void reserveStream() {
    hasStreamPermit = capacity.streamPermits.tryAcquire();
    if (!hasStreamPermit) {
      throw new HttpException(
          HttpStatus.TOO_MANY_REQUESTS,
          "overloaded: this node has " + HttpCapacity.MAX_CONNECTIONS / 2 + " event streams");
    }
  }

  boolean isEndpointStopping() {
    return capacity.isStopping();
  }

  void releaseJsonBytes() {
    capacity.jsonBytePermits.release(reservedJsonBytes);
    reservedJsonBytes = 0;
  }

  /** Returns all reserved capacity. Call it once, when the request has ended. */
  void releaseCapacity() {
    capacity.requestBytePermits.release(reservedRequestBytes);
    capacity.resultBytePermits.release(reservedResultBytes);
    capacity.documentBytePermits.release(reservedDocumentBytes);
    capacity.streamPermits.release(hasStreamPermit ? 1 : 0);
    releaseJsonBytes();
  }

  @Override
  public String toString() {
    return String.join("/", target.segments());
  }
}
