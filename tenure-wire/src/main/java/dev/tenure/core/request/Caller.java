package dev.tenure.core.request;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.schema.CallerNames;
import dev.tenure.core.schema.CallerStamp;
import dev.tenure.core.unit.UnitKeys;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Who holds a token, and what that token may do. Its text, the <em>descriptor</em>, is the public
 * part of a named token, such as {@code portal.3fa9c2d1.student+advisor.rw}.
 *
 * @param id tells apart the tokens with one name, of which a rotation has two
 */
public record Caller(String name, String id, List<String> roles, boolean isReadOnly)
    implements Message {
  /**
   * The holder of {@code client.token}. It is the only caller that is valid unless it is stored.
   */
  public static final Caller SHARED = new Caller("client", "0", List.of(), false);

  public static final Caller ADMIN = new Caller("admin", "0", List.of(), false);

  /** The role that a named token needs for subscriptions. */
  public static final String SUBSCRIBER_ROLE = "subscriber";

  private static final int MAX_ROLE_COUNT = 16;
  private static final Pattern DESCRIPTOR =
      Pattern.compile(
          "%1$s\\.[0-9a-f]{1,8}\\.(%1$s(\\+%1$s){0,%2$d})?\\.r[ow]"
              .formatted(CallerNames.PATTERN, MAX_ROLE_COUNT - 1));

  /** The start of the keys of the stored callers. */
  @SuppressWarnings("MutablePublicArray")
  public static final byte[] KEY_PREFIX = UnitKeys.createEntryPrefix(1);

  /** Throws {@link IllegalArgumentException} if {@code name} or a role is invalid. */
  public static Caller createNamed(String name, int id, List<String> roles, boolean isReadOnly) {
    CallerNames.requireValidName(name);
    roles.forEach(CallerNames::requireValidName);
    if (name.equals(SHARED.name) || name.equals(ADMIN.name)) {
      throw new IllegalArgumentException("the name " + name + " belongs to " + name + ".token");
    } else if (roles.size() > MAX_ROLE_COUNT) {
      throw new IllegalArgumentException(
          "a token has at most " + MAX_ROLE_COUNT + " roles, got " + roles.size());
    }
    return new Caller(
        name, "%08x".formatted(id), roles.stream().distinct().sorted().toList(), isReadOnly);
  }

  /** Returns the caller in the {@link CallerStamp} of {@code payload}, or {@link #SHARED}. */
  public static Caller ofPayload(byte[] payload) {
    return CallerStamp.isStamped(payload) ? parse(CallerStamp.readDescriptor(payload)) : SHARED;
  }

  public static boolean isDescriptor(String text) {
    return DESCRIPTOR.matcher(text).matches();
  }

  /** Parses a text for which {@link #isDescriptor} holds. */
  public static Caller parse(String descriptor) {
    String[] parts = descriptor.split("\\.", -1);
    return new Caller(
        parts[0],
        parts[1],
        parts[2].isEmpty() ? List.of() : List.of(parts[2].split("\\+", -1)),
        parts[3].equals("ro"));
  }

  public static Caller readFrom(ByteReader reader) {
    String descriptor = reader.readString();
    if (!isDescriptor(descriptor)) {
      throw new MalformedDataException("expected the descriptor of a named token");
    }
    return parse(descriptor);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeString(toString());
  }

  /** Returns the descriptor in the address of a client, or null if that is {@link #SHARED}. */
  public static @Nullable String findDescriptor(Address client) {
    String host = client.host();
    int start = host.indexOf('@') + 1;
    // The address of a relayed client continues after a colon.
    int end = start == 0 ? 0 : host.indexOf(':', start);
    return start == 0 ? null : host.substring(start, end < 0 ? host.length() : end);
  }

  public static Caller ofClient(Address client) {
    String descriptor = findDescriptor(client);
    return descriptor == null ? SHARED : parse(descriptor);
  }

  public static byte[] createUnitKey(String descriptor) {
    return UnitKeys.concatenate(KEY_PREFIX, descriptor.getBytes(StandardCharsets.US_ASCII));
  }

  /** Returns the synthetic address of this caller's connection {@code connectionName}. */
  public Address createAddress(String connectionName) {
    return new Address(equals(SHARED) ? connectionName : connectionName + "@" + this, 0);
  }

  public boolean hasAnyRole(List<String> allowedRoles) {
    return equals(ADMIN) || roles.stream().anyMatch(allowedRoles::contains);
  }

  /** Returns the name for messages, which tells apart the tokens of a rotation. */
  public String getTokenName() {
    return equals(SHARED) || equals(ADMIN) ? name : name + "." + id;
  }

  /** Returns the descriptor. */
  @Override
  public String toString() {
    return String.join(".", name, id, String.join("+", roles), isReadOnly ? "ro" : "rw");
  }
}
