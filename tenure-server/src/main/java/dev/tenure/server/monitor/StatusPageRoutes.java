package dev.tenure.server.monitor;

import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.server.http.Access;
import dev.tenure.server.http.HttpEndpoint;
import dev.tenure.server.http.HttpException;
import dev.tenure.server.http.HttpStatus;
import dev.tenure.server.http.RouteRequest;
import dev.tenure.server.http.RouteResponse;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** The read-only status page: its static files, and the cluster-wide JSON that it polls. */
public final class StatusPageRoutes {
  private static final ProfileRequest PROFILE_REQUEST = new ProfileRequest(1_000, 8);
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private final SharedSession session;
  private final VersionedRunner runner;

  private StatusPageRoutes(SharedSession session, VersionedRunner runner) {
    this.session = session;
    this.runner = runner;
  }

  /** Adds the routes. They need the admin token, since they run admin commands for the caller. */
  public static void addRoutes(
      HttpEndpoint endpoint, VersionedRunner runner, Supplier<AdminSession> sessionOpener) {
    StatusPageRoutes routes = new StatusPageRoutes(new SharedSession(sessionOpener), runner);
    endpoint.addRoute("GET", "/status", Access.ADMIN, _ -> readStaticFile("index.html"));
    endpoint.addRoute(
        "GET",
        "/status/{file}",
        Access.ADMIN,
        request -> readStaticFile(request.getPathParameter("file")));
    endpoint.addRoute("GET", "/status/api/{query}", Access.ADMIN, routes::answerQuery);
  }

  private RouteResponse answerQuery(RouteRequest request) {
    try {
      Object result = session.executeQuery(parseQuery(request));
      return new RouteResponse(
          HttpStatus.OK, "application/json", JsonCodec.MAPPER.writeValueAsBytes(result));
    } catch (IOException e) {
      throw new HttpException(HttpStatus.BAD_GATEWAY, String.valueOf(e.getMessage()));
    }
  }

  private SharedSession.Query<Object> parseQuery(RouteRequest request) {
    String name = request.getPathParameter("query");
    return switch (name) {
      case "summary" -> ClusterSummary::fetchSummary;
      case "hot" -> admin -> new ClusterInspector(admin).profileAccess(PROFILE_REQUEST);
      case "graph" -> {
        String contextName = Objects.toString(request.findQueryParameter("context"), "");
        ContextKey context = runner.getApplication().runner().parseContextKey(contextName);
        yield admin -> new ClusterInspector(admin).fetchNeighborhood(context);
      }
      default -> throw new HttpException(HttpStatus.NOT_FOUND, "unknown query " + name);
    };
  }

  private static RouteResponse readStaticFile(String name) throws IOException {
    String contentType =
        name.matches("[a-z-]+\\.[a-z]+")
            ? CONTENT_TYPES.get(name.substring(name.indexOf('.') + 1))
            : null;
    try (InputStream input =
        contentType == null ? null : StatusPageRoutes.class.getResourceAsStream("page/" + name)) {
      if (input == null) {
        throw new HttpException(HttpStatus.NOT_FOUND, "unknown file " + name);
      }
      return new RouteResponse(
          HttpStatus.OK, contentType + "; charset=utf-8", input.readAllBytes());
    }
  }
}
