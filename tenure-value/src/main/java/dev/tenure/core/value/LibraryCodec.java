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
    Class<?> rawClass = type.rawClass();
    boolean alwaysSupportsConstants = LibraryConstants.supportsClass(rawClass);
    this.hasIdentity =
        (alwaysSupportsConstants
                ? !rawClass.isArray()
                : rawClass == String.class || LibraryConstants.isUncachedBox(rawClass))
            && codecs.isComparedByIdentity(rawClass);
    this.supportsConstants = alwaysSupportsConstants || hasIdentity;
    this.internsStrings = hasIdentity && rawClass == String.class;
    this.plainScalar = supportsConstants ? null : PlainScalar.findByClass(getBoxedClass());
  }

  /** Returns whether the application could tell {@code value} from a copy that has no id. */
  final boolean needsObjectId(Object value) {
    return hasIdentity && !isCached(value);
  }

  /**
   * Writes the tag and id that precede {@code value}, if it is shared and no constant. A string
   * without an id is read as interned, so any other has an id even in one location.
   */
  final void writeObjectId(Object value, ValueWriter writer) {
    if (!hasIdentity
        || writer.purpose != ValueWriter.Purpose.VALUE
        || !(writer.resolver instanceof ObjectIdentities.Provider provider)) {
      return;
    }
    LibraryConstants found = Objects.requireNonNull(findLibraryConstants());
    if (found.isConstant(value) || isCached(value)) {
      return;
    }
    long objectId =
        internsStrings
            ? provider.getIdentities().assignScalarId(value, id -> found.toSharedId(id, value))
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
    Object resolved = found.resolveId(id, internsStrings ? new String((String) value) : value);
    return hasIdentity
            && resolver instanceof ObjectIdentities.Provider provider
            && !found.isConstant(resolved)
            && !isCached(resolved)
        ? provider.getIdentities().internScalar(id, resolved)
        : resolved;
  }

  @Override
  public final Object internString(Object value) {
    return internsStrings ? ((String) value).intern() : value;
  }

  /** Returns whether decoding yields {@code value} itself, as the JDK's caches make it do. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isCached(Object value) {
    if (!LibraryConstants.supportsClass(getType().rawClass())) {
      return isCachedStringOrBox(value);
    }
    return !(value instanceof Ref)
        && decode(encode(value, Trees.NO_CONTEXTS), Trees.NO_CONTEXTS) == value;
  }

  @SuppressWarnings({"ReferenceEquality", "BoxedPrimitiveEquality"})
  static boolean isCachedStringOrBox(Object value) {
    return switch (value) {
      // Interning the value itself could add it to the pool.
      case String text -> new String(text).intern() == value;
      case Character box -> Character.valueOf(box.charValue()) == value;
      case Short box -> Short.valueOf(box.shortValue()) == value;
      case Integer box -> Integer.valueOf(box.intValue()) == value;
      case Long box -> Long.valueOf(box.longValue()) == value;
      default -> false;
    };
  }

  @Override
  void describeContent(TypeSurvey survey) {
    if (hasIdentity && !internsStrings) {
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
      Class<?> type = getType().rawClass();
      found =
          new LibraryConstants(
              type,
              codecs.getConstantPaths(),
              value -> !LibraryConstants.supportsClass(type) && isCachedStringOrBox(value));
      constants = found;
    }
    return found;
  }
}
