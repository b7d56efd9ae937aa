package dev.tenure.core.value;

import dev.tenure.Ref;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The codec of a class that may have {@link LibraryConstants}. */
abstract class LibraryCodec extends ValueCodec {
  final ValueCodecs codecs;
  private final boolean supportsConstants;
  private final boolean internsStrings;

  /**
   * Whether an instance in several locations is stored with an id: see {@link ObjectIdentities}.
   */
  private final boolean hasIdentity;

  /** Found on first use, when the application's classes are initialized. */
  private volatile @Nullable LibraryConstants constants;

  LibraryCodec(ValueType type, ValueCodecs codecs) {
    super(type);
    this.codecs = codecs;
    this.supportsConstants = LibraryConstants.supportsClass(type.rawClass());
    this.internsStrings = type.rawClass() == String.class && codecs.comparesStrings();
    this.hasIdentity =
        supportsConstants
            && !type.rawClass().isArray()
            && codecs.isComparedByIdentity(type.rawClass());
  }

  /** Writes the tag and id that precede {@code value}, if it is shared and no constant. */
  final void writeObjectId(Object value, ValueWriter writer) {
    if (!hasIdentity
        || writer.purpose != ValueWriter.Purpose.VALUE
        || !(writer.resolver instanceof ObjectIdentities.Provider)) {
      return;
    }
    LibraryConstants found = Objects.requireNonNull(findLibraryConstants());
    long objectId =
        found.isConstant(value) || isCached(value)
            ? ObjectIdentities.NO_ID
            : writer.registerShareable(value);
    if (objectId != ObjectIdentities.NO_ID) {
      writer.output.writeByte(Tag.CONSTANT).writeInt(found.toSharedId(objectId, value));
    }
  }

  /**
   * Returns the constant or the run's shared object that was stored as {@code id} and {@code
   * value}.
   */
  final Object resolveId(int id, Object value, ContextResolver resolver) {
    LibraryConstants found = Objects.requireNonNull(findLibraryConstants());
    Object resolved = found.resolveId(id, value);
    return hasIdentity
            && resolver instanceof ObjectIdentities.Provider provider
            && !found.isConstant(resolved)
            && !isCached(resolved)
        ? provider.getIdentities().internScalar(id, resolved)
        : resolved;
  }

  /**
   * Returns the decoded {@code value}, interned if it is a string that {@code ==} may compare with
   * a literal.
   */
  final Object internString(Object value) {
    return internsStrings ? ((String) value).intern() : value;
  }

  /** Returns whether decoding yields {@code value} itself, as the JDK's caches make it do. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isCached(Object value) {
    return !(value instanceof Ref)
        && decode(encode(value, Trees.NO_CONTEXTS), Trees.NO_CONTEXTS) == value;
  }

  @Override
  void describeContent(TypeSurvey survey) {
    if (hasIdentity) {
      survey.markScalarIdentity();
    }
  }

  @Override
  final @Nullable LibraryConstants findLibraryConstants() {
    if (!supportsConstants) {
      return null;
    }
    LibraryConstants found = constants;
    if (found == null) {
      found = new LibraryConstants(getType().rawClass(), codecs.getConstantPaths());
      constants = found;
    }
    return found;
  }
}
