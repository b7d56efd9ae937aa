package dev.tenure.server.http;

import dev.tenure.core.request.Caller;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.Role;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The credential that a route requires. */
public enum Access {
  /** The metrics token, the client token or the admin token. */
  METRICS,
  /** The client token, a named token or the admin token. */
  CLIENT,
  /** The admin token. */
  ADMIN;

  /** The holder of the metrics token, whom no shard knows. */
  private static final Caller SCRAPER = new Caller("metrics", "0", List.of(), true);

  /**
   * Returns the caller of the Authorization {@code header}, or throws {@link HttpException} unless
   * that has this access.
   */
  Caller authorizeRequest(String method, @Nullable String header, Credentials credentials) {
    // A browser also attaches Basic credentials to the requests of other sites. Those must not
    // change anything, and even a client's GET does: a look-up refuses its request for good.
    boolean allowsBasic = method.equals("GET") && this != CLIENT;
    String token = header == null ? "" : parseToken(header, allowsBasic);
    if (this == METRICS && credentials.isValidMetricsToken(token)) {
      return SCRAPER;
    }
    Caller caller = credentials.authenticateToken(token);
    if (caller == null) {
      throw new HttpException(
              HttpStatus.UNAUTHORIZED,
              "expected 'Authorization: Bearer TOKEN' with the content of " + getTokenFileName())
          // A Basic challenge would open the browser's dialog above the status page's own form.
          .addHeader(
              "WWW-Authenticate", (this == METRICS ? "Basic" : "Bearer") + " realm=\"tenure\"");
    }
    // Only shards know whether a named token is revoked, and these routes ask none.
    if (this != CLIENT
        && !caller.equals(Caller.ADMIN)
        && (this == ADMIN || !caller.equals(Caller.SHARED))) {
      throw new HttpException(
          HttpStatus.FORBIDDEN,
          "this path requires the " + name().toLowerCase(Locale.ROOT) + " token");
    }
    return caller;
  }

  private String getTokenFileName() {
    return switch (this) {
      case METRICS -> Credentials.METRICS_TOKEN_FILE;
      case CLIENT -> Role.CLIENT.getTokenFileName();
      case ADMIN -> Role.ADMIN.getTokenFileName();
    };
  }

  /** Basic authentication, with the token as the password, lets a browser open a page. */
  private static String parseToken(String header, boolean allowsBasic) {
    String[] parts = header.strip().split(" ", 2);
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Bearer")) {
      return parts[1].strip();
    }
    if (parts.length < 2 || !parts[0].equalsIgnoreCase("Basic") || !allowsBasic) {
      return "";
    }
    try {
      String login =
          new String(Base64.getDecoder().decode(parts[1].strip()), StandardCharsets.UTF_8);
      return login.substring(login.indexOf(':') + 1);
    } catch (IllegalArgumentException _) {
      return "";
    }
  }
}
