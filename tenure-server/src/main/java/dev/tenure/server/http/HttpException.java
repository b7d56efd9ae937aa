package dev.tenure.server.http;

import java.util.HashMap;

/** Ends a request with a status and the body {@code {"error": message}}. */
public final class HttpException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final HttpStatus status;
  private final HashMap<String, String> headers = new HashMap<>();

  public HttpException(HttpStatus status, String message) {
    super(message);
    this.status = status;
  }

  HttpStatus getStatus() {
    return status;
  }

  HttpException addHeader(String name, String value) {
    headers.put(name, value);
    return this;
  }

  RouteResponse toResponse() {
    return RouteResponse.ofError(status, String.valueOf(getMessage())).withHeaders(headers);
  }
}
