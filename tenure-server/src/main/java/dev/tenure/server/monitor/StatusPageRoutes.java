package dev.tenure.server.monitor;

import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.execution.ApplicationRunner;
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
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The read-only status page: its static files, and the cluster-wide JSON that it polls. */
public final class StatusPageRoutes {
  private static final ProfileRequest PROFILE_REQUEST = new ProfileRequest(1_000, 8);
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private static final List<String> ASSET_NAMES =
      List.of(
          "api.js",
          "chart.js",
          "dom.js",
          "graph.js",
          "icon.svg",
          "main.js",
          "overview.js",
          "samples.js",
          "style.css",
          "tables.js");

  private final SharedSession session;
  private final VersionedRunner runner;

  private StatusPageRoutes(SharedSession session, VersionedRunner runner) {
    this.session = session;
    this.runner = runner;
  }

  /** Adds the routes. The queries need the admin token, since they run admin commands. */
  public static void addRoutes(
      HttpEndpoint endpoint, VersionedRunner runner, Supplier<AdminSession> sessionOpener) {
    StatusPageRoutes routes = new StatusPageRoutes(new SharedSession(sessionOpener), runner);
    List.of("/", "/status", "/status/")
        .forEach(path -> addStaticRoute(endpoint, path, "index.html"));
    ASSET_NAMES.forEach(name -> addStaticRoute(endpoint, "/status/" + name, name));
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
        ApplicationRunner application = runner.getApplication().runner();
        ContextKey context = application.parseContextKey(getQueryParameter(request, "context"));
        MemberCensus.Selection selection =
            new MemberCensus.Selection(
                getQueryParameter(request, "class"), getQueryParameter(request, "after"));
        yield admin -> OwnershipView.fetchView(admin, application, context, selection);
      }
      default -> throw new HttpException(HttpStatus.NOT_FOUND, "unknown query " + name);
    };
  }

  private static void addStaticRoute(HttpEndpoint endpoint, String path, String fileName) {
    String contentType = CONTENT_TYPES.get(fileName.substring(fileName.indexOf('.') + 1));
    try (InputStream input = StatusPageRoutes.class.getResourceAsStream("page/" + fileName)) {
      byte[] content = Objects.requireNonNull(input, fileName).readAllBytes();
      RouteResponse response =
          new RouteResponse(HttpStatus.OK, contentType + "; charset=utf-8", content);
      endpoint.addPublicRoute(path, () -> CompletableFuture.completedFuture(response));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String getQueryParameter(RouteRequest request, String name) {
    return Objects.toString(request.findQueryParameter(name), "");
  }
}
