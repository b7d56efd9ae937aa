package dev.tenure.server.monitor;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.trace.v1.Span;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/** An OTLP/HTTP receiver on loopback. */
final class SpanCollector implements AutoCloseable {
  private final Collection<Span> spans = new ConcurrentLinkedQueue<>();
  private final HttpServer server;

  SpanCollector() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            0,
            "/v1/traces",
            this::receiveSpans);
    server.start();
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/v1/traces";
  }

  /** Returns the spans of each trace in the order in which they ended, so the root is last. */
  Collection<List<Span>> getTraces() {
    return spans.stream().collect(Collectors.groupingBy(Span::getTraceId)).values();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void receiveSpans(HttpExchange exchange) throws IOException {
    try (exchange) {
      ExportTraceServiceRequest.parseFrom(exchange.getRequestBody()).getResourceSpansList().stream()
          .flatMap(resource -> resource.getScopeSpansList().stream())
          .forEach(scope -> spans.addAll(scope.getSpansList()));
      exchange.sendResponseHeaders(200, -1);
    }
  }
}
