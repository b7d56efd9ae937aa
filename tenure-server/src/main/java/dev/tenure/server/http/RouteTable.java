package dev.tenure.server.http;

import dev.tenure.core.request.Caller;
import dev.tenure.server.http.HttpEndpoint.Handler;
import dev.tenure.transport.Credentials;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the route of a request, and checks the request's credential. Thread-safe. */
final class RouteTable {
  /** What answers the requests with one method and path. */
  sealed interface Route {
    String method();

    List<String> template();
  }

  record HandlerRoute(String method, List<String> template, Access access, Handler handler)
      implements Route {}

  record PublicRoute(
      String method, List<String> template, Supplier<CompletableFuture<RouteResponse>> responder)
      implements Route {}

  /** The route of a request, and its caller. That of a public route has no meaning. */
  record Selection(Route route, Caller caller) {}

  private final Credentials credentials;
  private final List<Route> routes = new CopyOnWriteArrayList<>();

  RouteTable(Credentials credentials) {
    this.credentials = credentials;
  }

  void addRoute(String method, String pathTemplate, Access access, Handler handler) {
    routes.add(
        new HandlerRoute(method, RequestTarget.parse(pathTemplate).segments(), access, handler));
  }

  void addPublicRoute(String path, Supplier<CompletableFuture<RouteResponse>> responder) {
    routes.add(new PublicRoute("GET", RequestTarget.parse(path).segments(), responder));
  }

  /** Throws {@link HttpException} if there is no such route, or the request may not use it. */
  Selection selectRoute(String method, List<String> segments, @Nullable String authorization) {
    List<Route> candidates = routes.stream().filter(route -> matchesPath(route, segments)).toList();
    if (candidates.isEmpty()) {
      throw new HttpException(HttpStatus.NOT_FOUND, "unknown path " + String.join("/", segments));
    }
    for (Route route : candidates) {
      if (route.method().equals(method)) {
        return new Selection(
            route,
            route instanceof HandlerRoute protectedRoute
                ? protectedRoute.access().authorizeRequest(method, authorization, credentials)
                : Caller.SHARED);
      }
    }
    String methods = candidates.stream().map(Route::method).collect(Collectors.joining(", "));
    throw new HttpException(HttpStatus.METHOD_NOT_ALLOWED, "this path takes " + methods)
        .addHeader("Allow", methods);
  }

  private static boolean matchesPath(Route route, List<String> segments) {
    List<String> template = route.template();
    return segments.size() == template.size()
        && IntStream.range(0, segments.size())
            .filter(index -> !template.get(index).startsWith("{"))
            .allMatch(index -> template.get(index).equals(segments.get(index)));
  }
}
