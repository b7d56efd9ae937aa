package dev.tenure.transport;

import dev.tenure.core.request.Caller;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The text of a named token: its caller's descriptor, a dot, and the descriptor's HMAC under the
 * admin token. So every node can verify it, and none stores it.
 */
final class NamedToken {
  private NamedToken() {}

  static String createToken(Caller caller, byte[] adminToken) {
    byte[] descriptor = ("named token " + caller).getBytes(StandardCharsets.US_ASCII);
    return caller
        + "."
        + HexFormat.of().formatHex(Handshake.createMac(adminToken).doFinal(descriptor));
  }

  /** Returns the caller that {@code token} claims to be, or null if it is no named token. */
  static @Nullable Caller findCaller(String token) {
    String descriptor = token.substring(0, Math.max(0, token.lastIndexOf('.')));
    return Caller.isDescriptor(descriptor) ? Caller.parse(descriptor) : null;
  }
}
