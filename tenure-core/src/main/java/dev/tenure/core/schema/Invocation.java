package dev.tenure.core.schema;

import dev.tenure.Ref;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.Members;
import dev.tenure.core.value.StoredNames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a request or follow-up event: what to run, and on which context.
 *
 * @param target for {@link Kind#CREATION} only a routing hint, since the constructor chooses the id
 * @param methodId the id of a {@link MethodModel}, or the number of a system event
 * @param arguments encoded by the {@link MethodModel}, or by the system event
 */
@SuppressWarnings("ArrayRecordComponent")
public record Invocation(Kind kind, ContextKey target, int methodId, byte[] arguments) {
  private static final int FORMAT_VERSION = 1;
  private static final Kind[] KINDS = Kind.values();

  /** What is invoked. Stored follow-up events depend on the order of the constants. */
  public enum Kind {
    CALL,
    CREATION,
    SYSTEM_EVENT
  }

  public static Invocation ofCall(
      Ref<?> target, MethodModel method, @Nullable Object[] arguments, ContextResolver resolver) {
    if (method.isConstructor()) {
      throw new IllegalArgumentException(
          "expected a method of " + target + ", got the constructor " + method);
    }
    return new Invocation(
        Kind.CALL,
        StoredNames.getContextKey(target),
        method.getId(),
        method.encodeArguments(arguments, resolver));
  }

  /** Returns a creation that is routed as if its first {@code String} argument were the new id. */
  public static Invocation ofCreation(
      MethodModel constructor, @Nullable Object[] arguments, ContextResolver resolver) {
    if (!constructor.isConstructor()) {
      throw new IllegalArgumentException(
          "expected a constructor such as Course::new, got " + constructor);
    }
    return ofCreation(constructor, arguments, constructor.encodeArguments(arguments, resolver));
  }

  /** Returns a creation whose {@code arguments} the caller has already encoded. */
  public static Invocation ofCreation(
      MethodModel constructor, @Nullable Object[] arguments, byte[] encodedArguments) {
    String probableId =
        (String) Arrays.stream(arguments).filter(String.class::isInstance).findFirst().orElse("");
    ContextKey target =
        StoredNames.getContextKey(Ref.of(constructor.getDeclaringClass(), probableId));
    return new Invocation(Kind.CREATION, target, constructor.getId(), encodedArguments);
  }

  public static Invocation ofSystemEvent(ContextKey target, int eventNumber, byte[] arguments) {
    return new Invocation(Kind.SYSTEM_EVENT, target, eventNumber, arguments);
  }

  public static Invocation decode(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    reader.requireFormatVersion("invocation", FORMAT_VERSION);
    return new Invocation(
        reader.readEnum(KINDS),
        ContextKey.readFrom(reader),
        reader.readInt(),
        reader.readRaw(reader.getRemaining()));
  }

  public byte[] encode() {
    ByteWriter writer =
        new ByteWriter(arguments.length + 32).writeByte(FORMAT_VERSION).writeEnum(kind);
    target.writeTo(writer);
    return writer.writeInt(methodId).writeRaw(arguments).toByteArray();
  }

  /** Returns the first context among the arguments of a call, else the target. */
  public ContextKey findRoutingContext() {
    if (kind != Kind.CALL) {
      return target;
    }
    List<ContextKey> contexts = new ArrayList<>(4);
    Members.findMembers(arguments, contexts::add);
    return contexts.isEmpty() ? target : contexts.getFirst();
  }
}
