package dev.tenure.server.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.tenure.core.environment.Address;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.TcpNetwork;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's HTTP server and its route table. It uses TLS whenever the node's own port does.
 *
 * <p>Each request runs on a virtual thread, so a handler may block, and must go through the event
 * loop for any state of the node.
 */
public final class HttpEndpoint implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpEndpoint.class);
  private static final int MAX_CONNECTIONS = 1024;
  private static final int MAX_BODY_BYTES_IN_FLIGHT = 4 * RouteRequest.MAX_BODY_BYTES;

  static {
    // The JDK's server takes these settings only from system properties.
    Properties properties = System.getProperties();
    properties.putIfAbsent("sun.net.httpserver.nodelay", "true");
    properties.putIfAbsent("sun.net.httpserver.maxReqTime", "30");
    properties.putIfAbsent("sun.net.httpserver.maxRspTime", "60");
    properties.putIfAbsent("sun.net.httpserver.maxReqHeaderSize", "16384");
    properties.putIfAbsent("sun.net.httpserver.drainAmount", "" + MAX_BODY_BYTES_IN_FLIGHT);
    properties.putIfAbsent("sun.net.httpserver.maxIdleConnections", "" + MAX_CONNECTIONS);
    properties.putIfAbsent("jdk.httpserver.maxConnections", "" + MAX_CONNECTIONS);
  }

  /**
   * Answers one request, or throws {@link HttpException}. An {@link IllegalArgumentException} gives
   * status 400.
   */
  @FunctionalInterface
  public interface Handler {
    RouteResponse handleRequest(RouteRequest request) throws IOException;
  }

  private record Route(String method, List<String> template, Access access, Handler handler) {
    boolean matchesPath(List<String> segments) {
      return segments.size() == template.size()
          && IntStream.range(0, segments.size())
              .filter(index -> !template.get(index).startsWith("{"))
              .allMatch(index -> template.get(index).equals(segments.get(index)));
    }
  }

  private final Credentials credentials;
  private final HttpServer server;
  private final List<Route> routes = new CopyOnWriteArrayList<>();
  private final Semaphore bodyBytePermits = new Semaphore(MAX_BODY_BYTES_IN_FLIGHT);

  /** Binds {@code address}. Requests are served after {@link #start}. */
  public HttpEndpoint(Address address, Credentials credentials) throws IOException {
    InetSocketAddress listenAddress = TcpNetwork.resolveListenAddress(address, credentials);
    this.credentials = credentials;
    server = createServer(credentials);
    try {
      server.bind(listenAddress, MAX_CONNECTIONS);
    } catch (BindException e) {
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::handleExchange);
  }

  /** Adds a route. A segment of {@code pathTemplate} in braces matches any text. */
  public void addRoute(String method, String pathTemplate, Access access, Handler handler) {
    routes.add(new Route(method, RouteRequest.splitPath(pathTemplate), access, handler));
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  public void start() {
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static HttpServer createServer(Credentials credentials) throws IOException {
    SSLContext tls = credentials.getServerTlsContext();
    if (tls == null) {
      return HttpServer.create();
    }
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    return server;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      RouteResponse response = createResponse(exchange);
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", response.contentType());
      headers.set("Cache-Control", "no-store");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
      if (response.status() == HttpStatus.UNAUTHORIZED) {
        String scheme = exchange.getRequestMethod().equals("GET") ? "Basic" : "Bearer";
        headers.set("WWW-Authenticate", scheme + " realm=\"tenure\"");
      }
      boolean hasBody = response.body().length > 0 && !exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(
          response.status().getCode(), hasBody ? response.body().length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(response.body());
      }
    }
  }

  private RouteResponse createResponse(HttpExchange exchange) throws IOException {
    try {
      List<String> segments = RouteRequest.splitPath(exchange.getRequestURI().getRawPath());
      Route route = findRoute(exchange, segments);
      String authorization = exchange.getRequestHeaders().getFirst("Authorization");
      route.access().authorizeRequest(route.method(), authorization, credentials);
      try (RouteRequest request =
          new RouteRequest(exchange, route.template(), segments, bodyBytePermits)) {
        return route.handler().handleRequest(request);
      }
    } catch (HttpException e) {
      return e.toResponse();
    } catch (IllegalArgumentException e) {
      return RouteResponse.ofError(HttpStatus.BAD_REQUEST, String.valueOf(e.getMessage()));
    } catch (RuntimeException | StackOverflowError e) {
      LOG.error("The request for {} failed", exchange.getRequestURI().getRawPath(), e);
      return RouteResponse.ofError(HttpStatus.INTERNAL_SERVER_ERROR, "see the node's log");
    }
  }

  private Route findRoute(HttpExchange exchange, List<String> segments) {
    List<Route> candidates = routes.stream().filter(route -> route.matchesPath(segments)).toList();
    if (candidates.isEmpty()) {
      throw new HttpException(HttpStatus.NOT_FOUND, "unknown path " + String.join("/", segments));
    }
    for (Route route : candidates) {
      if (route.method().equals(exchange.getRequestMethod())) {
        return route;
      }
    }
    String methods = candidates.stream().map(Route::method).collect(Collectors.joining(", "));
    exchange.getResponseHeaders().set("Allow", methods);
    throw new HttpException(HttpStatus.METHOD_NOT_ALLOWED, "this path takes " + methods);
  }
}
