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
  /** The change hash of a constructor that threw, or whose arguments could not be copied. */
  static final long UNKNOWN_CHANGES = 0;

  static final long NO_CHANGES = 1;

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
    @Nullable Object[] values = members.getValues(record);
    long changeHash;
    try {
      @Nullable Object[] copies = copyValues(values, members, new CopyResolver(resolver));
      byte[][] before = encodeValues(copies, members, resolver);
      byte[][] after =
          encodeValues(members.getValues(factory.construct(copies)), members, resolver);
      changeHash = hashChanges(before, after, members, _ -> true);
    } catch (RuntimeException | AssertionError _) {
      changeHash = UNKNOWN_CHANGES;
    }
    return changeHash << CONSTRUCTOR_HASH_BITS | constructorHash;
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
