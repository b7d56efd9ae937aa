package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Digests;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Tells a node what a client's record constructor has done to an argument. The original arguments
 * are gone, so the client runs its constructor again, on copies, and hashes the components that
 * this would change.
 *
 * <p>A <em>probe result</em> has the {@link ConstructorHash} in its low bits, and that <em>change
 * hash</em> above them.
 */
final class ConstructorProbe {
  /**
   * The change hash of a constructor whose arguments could not be copied, or whose {@linkplain
   * ConversionAnalysis conversion} a second run does not show.
   */
  static final long UNKNOWN_CHANGES = 0;

  static final long NO_CHANGES = 1;

  /** The change hash of a converting constructor that threw. No computed hash has this value. */
  private static final long OUTPUT_REJECTED = (1 << 30) - 1;

  private static final int CONSTRUCTOR_HASH_BITS = 33;
  private static final int CHANGE_HASH_MASK = (1 << 29) - 1;

  /** Copies a context as itself. */
  private static final class CopyResolver implements ContextResolver {
    private final ContextResolver resolver;
    private final Map<ContextKey, Object> contextsByKey = new HashMap<>();

    CopyResolver(ContextResolver resolver) {
      this.resolver = resolver;
    }

    @Override
    public Object resolveContext(ContextKey key, Class<?> declaredType) {
      return Objects.requireNonNull(contextsByKey.get(key));
    }

    @Override
    public ContextKey getContextKey(Object context) {
      ContextKey key = resolver.getContextKey(context);
      contextsByKey.put(key, context);
      return key;
    }

    @Override
    public boolean hasContextState() {
      return resolver.hasContextState();
    }
  }

  private ConstructorProbe() {}

  /**
   * Returns the probe result of {@code record}, which is 0 if its constructor has no code of its
   * own.
   */
  static long probeRecord(
      Object record, RecordFactory factory, StructMembers members, ContextResolver resolver) {
    long constructorHash = factory.getConstructorHash();
    if (constructorHash == ConstructorHash.NONE) {
      return constructorHash;
    }
    if (!resolver.hasContextState() && factory.mayConvertArguments()) {
      requireNoContextRead(record.getClass());
    }
    long changeHash =
        probeConstructor(
            record,
            factory.mayConvertArguments(),
            copies -> members.getValues(factory.construct(copies)),
            members,
            resolver);
    return changeHash << CONSTRUCTOR_HASH_BITS | constructorHash;
  }

  /** The node would keep a component that the client has computed from an unset field. */
  private static void requireNoContextRead(Class<?> recordClass) {
    String fieldName = ContextReads.findReadField(recordClass).orElse(null);
    if (fieldName != null) {
      throw new InvalidValueException(
          "the constructor of %s computes a component and reads %s, but a context has no state in a client; compute it in the called method"
              .formatted(recordClass.getSimpleName(), fieldName));
    }
  }

  /**
   * Returns the probe result of the immutable plain {@code object}, which is 0 unless its
   * constructor rejects its own output.
   */
  static long probeObject(Object object, StructMembers members, ContextResolver resolver) {
    if (!InputConstructor.mayConvertArguments(object.getClass())) {
      return ConstructorHash.NONE;
    }
    long changeHash =
        probeConstructor(
            object,
            /* mayConvert= */ true,
            copies -> {
              InputConstructor.validateValues(object.getClass(), members, copies);
              return copies;
            },
            members,
            resolver);
    return changeHash == OUTPUT_REJECTED
        ? OUTPUT_REJECTED << CONSTRUCTOR_HASH_BITS
        : ConstructorHash.NONE;
  }

  /** Returns the change hash of {@code constructor}, which maps member values to member values. */
  private static long probeConstructor(
      Object object,
      boolean mayConvert,
      UnaryOperator<@Nullable Object[]> constructor,
      StructMembers members,
      ContextResolver resolver) {
    try {
      @Nullable Object[] copies =
          copyValues(members.getValues(object), members, new CopyResolver(resolver));
      byte[][] before = encodeValues(copies, members, resolver);
      try {
        copies = constructor.apply(copies);
      } catch (RuntimeException | AssertionError _) {
        return mayConvert ? OUTPUT_REJECTED : UNKNOWN_CHANGES;
      }
      long changeHash =
          hashChanges(before, encodeValues(copies, members, resolver), members, _ -> true);
      return changeHash == NO_CHANGES && mayConvert ? UNKNOWN_CHANGES : changeHash;
    } catch (RuntimeException | AssertionError _) {
      return UNKNOWN_CHANGES;
    }
  }

  /**
   * Returns the exception for an argument of {@code type} whose constructor threw {@code failure}
   * on the node.
   */
  static RuntimeException explainFailure(
      RuntimeException failure, Class<?> type, long probeResult) {
    return getChangeHash(probeResult) != OUTPUT_REJECTED || failure instanceof InvalidValueException
        ? failure
        : new InvalidValueException(
            "the constructor of %s rejects its own output (%s), but the node runs it again to validate a Java client's argument; convert the input in a static factory method"
                .formatted(type.getSimpleName(), failure.getMessage()));
  }

  static long getConstructorHash(long probeResult) {
    return probeResult & ((1L << CONSTRUCTOR_HASH_BITS) - 1);
  }

  static long getChangeHash(long probeResult) {
    return probeResult >> CONSTRUCTOR_HASH_BITS;
  }

  /** Returns an encoding of each component that is independent of the order of sets and maps. */
  static byte[][] encodeValues(
      @Nullable Object[] values, StructMembers members, ContextResolver resolver) {
    byte[][] encodings = new byte[values.length][];
    for (StructMembers.Member member : members.listMembers()) {
      encodings[member.index()] =
          CanonicalValues.canonicalizeValues(
              member.codec().encode(values[member.index()], new CopyResolver(resolver)));
    }
    return encodings;
  }

  /** Returns the change hash of the components whose index {@code isIncluded}. */
  static long hashChanges(
      byte[][] before, byte[][] after, StructMembers members, IntPredicate isIncluded) {
    ByteWriter changes = new ByteWriter();
    for (StructMembers.Member member : members.listMembers()) {
      int index = member.index();
      if (isIncluded.test(index) && !Arrays.equals(before[index], after[index])) {
        changes.writeInt(member.id()).writeRaw(after[index]);
      }
    }
    return changes.getSize() == 0
        ? NO_CHANGES
        : NO_CHANGES
            + 1
            + (new ByteReader(Digests.createDigest().digest(changes.toByteArray())).readInt()
                & CHANGE_HASH_MASK);
  }

  /**
   * The constructor may modify an argument in place, which other threads of the client may read.
   */
  private static @Nullable Object[] copyValues(
      @Nullable Object[] values, StructMembers members, CopyResolver resolver) {
    @Nullable Object[] copies = values.clone();
    for (StructMembers.Member member : members.listMembers()) {
      if (!(member.codec() instanceof ScalarCodec)) {
        copies[member.index()] =
            member
                .codec()
                .decode(member.codec().encodeResult(values[member.index()], resolver), resolver);
      }
    }
    return copies;
  }
}
