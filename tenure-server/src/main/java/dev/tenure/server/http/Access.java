package dev.tenure.server.http;

import dev.tenure.transport.Credentials;
import dev.tenure.transport.Role;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** The credential that a route requires. */
public enum Access {
  /** The client token or the admin token. */
  CLIENT,
  /** The admin token. */
  ADMIN;

  /** Throws {@link HttpException} unless the Authorization {@code header} grants this access. */
  void authorizeRequest(String method, @Nullable String header, Credentials credentials) {
    String token = header == null ? "" : parseToken(method, header);
    if (credentials.isValidToken(Role.ADMIN, token)) {
      return;
    }
    if (!credentials.isValidToken(Role.CLIENT, token)) {
      Role role = this == ADMIN ? Role.ADMIN : Role.CLIENT;
      throw new HttpException(
              HttpStatus.UNAUTHORIZED,
              "expected 'Authorization: Bearer TOKEN' with the content of "
                  + role.getTokenFileName())
          .addHeader(
              "WWW-Authenticate",
              (method.equals("GET") ? "Basic" : "Bearer") + " realm=\"tenure\"");
    }
    if (this == ADMIN) {
      throw new HttpException(HttpStatus.FORBIDDEN, "this path requires the admin token");
    }
  }

  /**
   * Basic authentication, with the token as the password, lets a browser open a page. It is limited
   * to GET because a browser also attaches it to a form that another site submits.
   */
  private static String parseToken(String method, String header) {
    String[] parts = header.strip().split(" ", 2);
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Bearer")) {
      return parts[1].strip();
    }
    if (parts.length < 2 || !parts[0].equalsIgnoreCase("Basic") || !method.equals("GET")) {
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
