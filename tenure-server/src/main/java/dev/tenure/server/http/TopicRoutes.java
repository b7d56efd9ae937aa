package dev.tenure.server.http;

import dev.tenure.client.Backlog;
import dev.tenure.client.Connection;
import dev.tenure.client.SubscriptionException;
import dev.tenure.client.Subscriptions;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.topic.Receipt;
import dev.tenure.core.topic.SubscriptionName;
import dev.tenure.core.topic.TopicRequest;
import dev.tenure.core.topic.Topics;
import dev.tenure.server.http.PartitionPoller.LeasedBatch;
import dev.tenure.server.http.PartitionPoller.PartitionReceipt;
import java.io.IOException;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The routes of subscribers. The node keeps no state for them, so any node serves any request.
 *
 * <p>An acknowledgment with a {@code count} frees the remaining messages for the next poll. A
 * missing subscription gives 404. After a 429 or a 502, the caller can repeat the request.
 */
final class TopicRoutes {
  private static final String PATH = "/v1/topics/{topic}/subscriptions/{name}";
  private static final int MAX_WAIT_SECONDS = 8;
  private static final int DEFAULT_WAIT_SECONDS = 5;
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 10 * TopicRequest.MAX_BATCH_COUNT;
  private static final int DEFAULT_LEASE_SECONDS = 30;

  private final CallerConnections connection;
  private final SchemaConfirmer confirmer;

  TopicRoutes(CallerConnections connection, SchemaConfirmer confirmer) {
    this.connection = connection;
    this.confirmer = confirmer;
  }

  void addRoutes(HttpEndpoint endpoint) {
    addRoute(endpoint, "GET", "/v1/subscriptions", TopicRoutes::listBacklogs);
    addRoute(endpoint, "PUT", PATH, TopicRoutes::createSubscription, "max_backlog_mib");
    addRoute(endpoint, "DELETE", PATH, TopicRoutes::deleteSubscription);
    addRoute(
        endpoint,
        "POST",
        PATH + "/poll",
        this::pollMessages,
        "limit",
        "wait_seconds",
        "lease_seconds",
        "longs");
    addRoute(
        endpoint,
        "POST",
        PATH + "/acknowledge",
        TopicRoutes::acknowledgeMessages,
        "receipt",
        "count");
  }

  /** Other parameters are an error, since a misspelled count would acknowledge a whole poll. */
  private void addRoute(
      HttpEndpoint endpoint,
      String method,
      String path,
      BiFunction<RouteRequest, Connection, RouteResponse> handler,
      String... parameterNames) {
    endpoint.addRoute(
        method,
        path,
        Access.CLIENT,
        request -> {
          if (request.getBody().length > 0) {
            throw new IllegalArgumentException("this path takes query parameters, and no body");
          }
          request.checkQueryParameters(List.of(parameterNames));
          try {
            return handler.apply(request, connection.awaitConnection(request));
          } catch (SubscriptionException e) {
            HttpStatus status = e.isForbidden() ? HttpStatus.FORBIDDEN : HttpStatus.BAD_GATEWAY;
            throw new HttpException(
                e.isSubscriptionMissing() ? HttpStatus.NOT_FOUND : status,
                String.valueOf(e.getMessage()));
          }
        });
  }

  private static RouteResponse listBacklogs(RouteRequest request, Connection open) {
    return RouteResponse.ofJson(
        HttpStatus.OK,
        new Subscriptions(open, request::getRemainingNs)
            .listBacklogs().stream().map(TopicRoutes::describeBacklog).toList());
  }

  private static RouteResponse createSubscription(RouteRequest request, Connection open) {
    SubscriptionName name = parseName(request);
    int maxBacklogMib = parseNumber(request, "max_backlog_mib", 1, 1 << 20, /* fallback= */ 0);
    if (maxBacklogMib == 0) {
      new Subscriptions(open, request::getRemainingNs)
          .createSubscription(name.topic(), name.name());
    } else {
      new Subscriptions(open, request::getRemainingNs)
          .createSubscription(name.topic(), name.name(), maxBacklogMib);
    }
    return RouteResponse.ofJson(HttpStatus.OK, Map.of());
  }

  private static RouteResponse deleteSubscription(RouteRequest request, Connection open) {
    SubscriptionName name = parseName(request);
    new Subscriptions(open, request::getRemainingNs).deleteSubscription(name.topic(), name.name());
    return RouteResponse.ofJson(HttpStatus.OK, Map.of());
  }

  private RouteResponse pollMessages(RouteRequest request, Connection open) {
    SubscriptionName name = parseName(request);
    int limit = parseNumber(request, "limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
    int waitSeconds =
        parseNumber(request, "wait_seconds", 0, MAX_WAIT_SECONDS, DEFAULT_WAIT_SECONDS);
    int leaseSeconds =
        parseNumber(
            request, "lease_seconds", 1, TopicRequest.MAX_LEASE_MS / 1_000, DEFAULT_LEASE_SECONDS);
    JsonMessages json = new JsonMessages(request);
    PartitionPoller poller = new PartitionPoller(request, open, name);
    List<LeasedBatch> batches =
        poller.pollBatches(
            limit,
            leaseSeconds * 1_000,
            request.getReceivedNs() + TimeUnit.SECONDS.toNanos(waitSeconds));
    List<PartitionReceipt> receipts = batches.stream().map(LeasedBatch::receipt).toList();
    try {
      return json.createResponse(
          batches.stream().flatMap(batch -> batch.messages().stream()).toList(),
          encodeReceipt(name, receipts),
          // Confirmed afterwards, so that the application is at least as new as the messages.
          () -> confirmer.confirmSchema(request).schema());
    } catch (HttpException e) {
      poller.releaseLeases(receipts);
      throw e;
    } catch (IOException e) {
      poller.releaseLeases(receipts);
      throw new IllegalArgumentException(e.getMessage() + "; poll with a lower limit", e);
    }
  }

  private static RouteResponse acknowledgeMessages(RouteRequest request, Connection open) {
    SubscriptionName name = parseName(request);
    List<PartitionReceipt> receipts = decodeReceipt(name, request.findQueryParameter("receipt"));
    int messageCount = receipts.stream().mapToInt(PartitionReceipt::messageCount).sum();
    new PartitionPoller(request, open, name)
        .acknowledgeMessages(
            receipts, parseNumber(request, "count", 0, messageCount, messageCount));
    return RouteResponse.ofJson(HttpStatus.OK, Map.of());
  }

  private static Map<String, @Nullable Object> describeBacklog(Backlog backlog) {
    Map<String, @Nullable Object> members = new LinkedHashMap<>();
    members.put("topic", backlog.topic());
    members.put("subscription", backlog.subscription());
    members.put("message_count", backlog.messageCount());
    members.put("byte_count", backlog.byteCount());
    members.put("max_bytes", backlog.maxBytes());
    members.put("used_percent", backlog.usedPercent());
    members.put("oldest_time", backlog.oldestTime());
    members.put("discarded_count", backlog.discardedCount());
    return members;
  }

  private static String encodeReceipt(SubscriptionName name, List<PartitionReceipt> receipts) {
    byte[] bytes =
        name.writeTo(new ByteWriter())
            .writeList(
                receipts,
                (part, writer) ->
                    part.receipt()
                        .writeTo(writer.writeVarInt(part.partition()))
                        .writeVarInt(part.messageCount()))
            .toByteArray();
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  private static List<PartitionReceipt> decodeReceipt(
      SubscriptionName name, @Nullable String text) {
    String message = "the query parameter receipt must be from a poll of " + name;
    try {
      ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(text == null ? "" : text));
      boolean isOwn = SubscriptionName.readFrom(reader).equals(name);
      List<PartitionReceipt> receipts =
          reader.readList(_ ->
              new PartitionReceipt(
                  reader.readVarInt(),
                  Receipt.readFrom(reader),
                  Math.min(reader.readVarInt(), TopicRequest.MAX_BATCH_COUNT)));
      if (isOwn && receipts.size() <= Topics.MAX_PARTITION_COUNT && !reader.hasRemaining()) {
        return receipts;
      }
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new IllegalArgumentException(message, e);
    }
    throw new IllegalArgumentException(message);
  }

  private static SubscriptionName parseName(RouteRequest request) {
    return new SubscriptionName(
        request.getPathParameter("topic"), request.getPathParameter("name"));
  }

  private static int parseNumber(
      RouteRequest request, String name, int min, int max, int fallback) {
    String text = request.findQueryParameter(name);
    if (text == null) {
      return fallback;
    }
    int value = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : -1;
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          name + " must be from " + min + " to " + max + ", got " + text);
    }
    return value;
  }
}
