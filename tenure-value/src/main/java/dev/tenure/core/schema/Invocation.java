package dev.tenure.core.schema;

import dev.tenure.Ref;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.codec.Wtf8;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.Members;
import dev.tenure.core.value.StoredNames;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a request or follow-up event: what to run, and on which context.
 *
 * @param target for {@link Kind#CREATION} only a routing hint, since the constructor chooses the id
 * @param methodId the id of a {@link MethodModel}, or the number of a system event
 * @param fingerprint the version of the method that the caller has; see {@link Fingerprints}
 * @param arguments encoded by the {@link MethodModel}, or by the system event
 * @param typesHash {@link MethodModel#hashParameterTypes} for the class that the caller took the
 *     target to have, if converting the arguments depended on it; else 0
 * @param resultTypeHash of the result type that the caller expects, or 0. Only a call with an
 *     idempotency key or from HTTP needs it
 * @param targetClassId see {@link TargetClassMark}
 */
@SuppressWarnings("ArrayRecordComponent")
public record Invocation(
    Kind kind,
    ContextKey target,
    int methodId,
    long fingerprint,
    byte[] arguments,
    int typesHash,
    long resultTypeHash,
    int targetClassId) {
  /** Format 1 has no fingerprint. */
  private static final int FORMAT_VERSION = 2;

  /** Precedes a {@link #typesHash} other than 0, and is no format version. */
  private static final int TYPES_MARKER = 0x81;

  /** Precedes a {@link #resultTypeHash} other than 0, and is no format version. */
  private static final int RESULT_TYPE_MARKER = 0x82;

  /** Precedes an invocation that must not write, and whose outcome is a {@code WatchedResult}. */
  private static final int WATCH_MARKER = 0x84;

  /** A routing hint with more characters is no id. */
  private static final int MAX_ID_LENGTH = 1_024;

  /**
   * Such a hint is omitted if it and the arguments exceed this, which is near the limit of a
   * request. Otherwise it stays, since a node before version 9 compares it for an idempotency key.
   */
  private static final int MAX_HINTED_BYTES = 4_000_000;

  private static final Kind[] KINDS = Kind.values();

  /** What is invoked. Stored follow-up events depend on the order of the constants. */
  public enum Kind {
    CALL,
    CREATION,
    SYSTEM_EVENT
  }

  public Invocation(
      Kind kind,
      ContextKey target,
      int methodId,
      long fingerprint,
      byte[] arguments,
      int typesHash,
      long resultTypeHash) {
    this(
        kind,
        target,
        methodId,
        fingerprint,
        arguments,
        typesHash,
        resultTypeHash,
        TargetClassMark.NO_CLASS);
  }

  public static Invocation ofCall(
      Ref<?> target, MethodModel method, @Nullable Object[] arguments, ContextResolver resolver) {
    if (method.isConstructor()) {
      throw new IllegalArgumentException(
          "expected a method of " + target + ", got the constructor " + method);
    }
    return ofCall(
        StoredNames.getContextKey(target), method, method.encodeArguments(arguments, resolver));
  }

  /** Returns a call whose arguments the caller has already encoded. */
  public static Invocation ofCall(ContextKey target, MethodModel method, byte[] encodedArguments) {
    return new Invocation(
        Kind.CALL, target, method.getId(), method.getFingerprint(), encodedArguments, 0, 0);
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
    if (probableId.length() > MAX_ID_LENGTH
        && Wtf8.encode(probableId).length + encodedArguments.length > MAX_HINTED_BYTES) {
      probableId = "";
    }
    ContextKey target =
        StoredNames.getContextKey(Ref.of(constructor.getDeclaringClass(), probableId));
    return new Invocation(
        Kind.CREATION,
        target,
        constructor.getId(),
        constructor.getFingerprint(),
        encodedArguments,
        0,
        0);
  }

  public static Invocation ofSystemEvent(ContextKey target, int eventNumber, byte[] arguments) {
    return new Invocation(
        Kind.SYSTEM_EVENT, target, eventNumber, Fingerprints.NONE, arguments, 0, 0);
  }

  public static Invocation decode(byte[] payload) {
    ByteReader reader = VersionPin.skipPin(payload);
    CallerStamp.skipStamp(reader, payload);
    int targetClassId = TargetClassMark.readMark(reader, payload);
    var unused = skipMarker(reader, payload, WATCH_MARKER);
    int typesHash = skipMarker(reader, payload, TYPES_MARKER) ? reader.readInt() : 0;
    long resultTypeHash = skipMarker(reader, payload, RESULT_TYPE_MARKER) ? reader.readLong() : 0;
    int formatVersion = reader.readFormatVersion("invocation", FORMAT_VERSION);
    return new Invocation(
        reader.readEnum(KINDS),
        ContextKey.readFrom(reader),
        reader.readInt(),
        formatVersion == 1 ? Fingerprints.NONE : reader.readLong(),
        reader.readRaw(reader.getRemaining()),
        typesHash,
        resultTypeHash,
        targetClassId);
  }

  /**
   * Returns the method of a call or creation, and 0 for any other {@code payload}. It allocates
   * nothing for a valid one, and resets {@code reader}.
   */
  public static int readMethodId(byte[] payload, ByteReader reader) {
    int pinLength = VersionPin.getLength(payload);
    if (pinLength == payload.length) {
      return 0;
    }
    reader.reset(payload, pinLength, payload.length - pinLength);
    try {
      CallerStamp.skipStamp(reader, payload);
      TargetClassMark.readMark(reader, payload);
      var unused = skipMarker(reader, payload, WATCH_MARKER);
      reader.skipBytes(skipMarker(reader, payload, TYPES_MARKER) ? Integer.BYTES : 0);
      reader.skipBytes(skipMarker(reader, payload, RESULT_TYPE_MARKER) ? Long.BYTES : 0);
      reader.readFormatVersion("invocation", FORMAT_VERSION);
      Kind kind = reader.readEnum(KINDS);
      reader.skipBytes(Integer.BYTES); // The target's class and id.
      reader.skipBytes(reader.readVarInt());
      return kind == Kind.SYSTEM_EVENT ? 0 : reader.readInt();
    } catch (MalformedDataException unused) {
      return 0;
    }
  }

  /** Returns whether the client's {@code payload} is from {@link #encodeWatched}. */
  public static boolean isWatched(byte[] payload) {
    ByteReader reader = VersionPin.skipPin(payload);
    CallerStamp.skipStamp(reader, payload);
    TargetClassMark.readMark(reader, payload);
    return skipMarker(reader, payload, WATCH_MARKER);
  }

  public byte[] encodeWatched() {
    return encode(/* isWatched= */ true);
  }

  /** Skips the next byte of {@code reader} if it is {@code marker}, and returns whether it is. */
  private static boolean skipMarker(ByteReader reader, byte[] payload, int marker) {
    boolean isPresent =
        reader.hasRemaining() && Byte.toUnsignedInt(payload[reader.getPosition()]) == marker;
    if (isPresent) {
      reader.skipBytes(1);
    }
    return isPresent;
  }

  public Invocation withTypesHash(int hash) {
    return new Invocation(
        kind, target, methodId, fingerprint, arguments, hash, resultTypeHash, targetClassId);
  }

  /**
   * Returns this call of {@code method} for a client that has named the target's class {@code
   * type}. It gets a mark unless the target's key or the method implies that class.
   */
  public Invocation withTargetClass(Class<?> type, MethodModel method) {
    return type.isAssignableFrom(method.getDeclaringClass())
            || StoredNames.getClassId(type) == target.getClassId()
        ? this
        : withTargetClassId(StoredNames.getClassId(type));
  }

  public Invocation withTargetClassId(int classId) {
    return new Invocation(
        kind, target, methodId, fingerprint, arguments, typesHash, resultTypeHash, classId);
  }

  /** Returns this invocation of {@code method} with the hash of that method's result type. */
  public Invocation withResultTypeHash(MethodModel method) {
    return new Invocation(
        kind,
        target,
        methodId,
        fingerprint,
        arguments,
        typesHash,
        method.getResultTypeHash(),
        targetClassId);
  }

  public byte[] encode() {
    return encode(/* isWatched= */ false);
  }

  private byte[] encode(boolean isWatched) {
    ByteWriter writer =
        TargetClassMark.writeMark(new ByteWriter(arguments.length + 40), targetClassId);
    if (isWatched) {
      writer.writeByte(WATCH_MARKER);
    }
    if (typesHash != 0) {
      writer.writeByte(TYPES_MARKER).writeInt(typesHash);
    }
    if (resultTypeHash != 0) {
      writer.writeByte(RESULT_TYPE_MARKER).writeLong(resultTypeHash);
    }
    target.writeTo(writer.writeByte(FORMAT_VERSION).writeEnum(kind));
    return writer.writeInt(methodId).writeLong(fingerprint).writeRaw(arguments).toByteArray();
  }

  /**
   * Returns the id by which {@link Schema#findResultType} finds the type of the result later. It
   * needs {@link #withResultTypeHash}.
   */
  public int computeResultId() {
    return Fingerprints.computeResultId(methodId, resultTypeHash);
  }

  /** Returns the first context among the arguments of a call, else the target. */
  public ContextKey findRoutingContext() {
    ContextKey first = kind == Kind.CALL ? Members.findFirstMember(arguments) : null;
    return first == null ? target : first;
  }
}
