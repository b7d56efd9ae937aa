package dev.tenure.server.http;

/** Ends a request with a status and the body {@code {"error": message}}. */
public final class HttpException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final HttpStatus status;

  public HttpException(HttpStatus status, String message) {
    super(message);
    this.status = status;
  }

  RouteResponse toResponse() {
    return RouteResponse.ofError(status, String.valueOf(getMessage()));
  }
}
