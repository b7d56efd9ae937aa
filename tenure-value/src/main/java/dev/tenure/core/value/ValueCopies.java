package dev.tenure.core.value;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.IdentityHashMap;

/** Decides whether two objects can have been decoded from one that was stored without an id. */
public final class ValueCopies {
  private ValueCopies() {}

  /** Returns the name under which {@link Sharing} classifies the class of {@code value}. */
  public static String getStoredClassName(Object value) {
    return StoredNames.getStoredName(BuiltInClasses.getStoredClass(value));
  }

  /**
   * Returns whether the distinct objects {@code first} and {@code second} are immutable values with
   * equal content, of which at least one is no static constant.
   *
   * @param resolver must not be an {@link ObjectIdentities.Provider}, which would assign ids
   */
  public static boolean mayBeCopies(
      Object first, Object second, ValueCodecs codecs, ContextResolver resolver) {
    Class<?> type = BuiltInClasses.getStoredClass(first);
    IdentityHashMap<Object, String> constants = codecs.getConstantPaths();
    if (type != BuiltInClasses.getStoredClass(second)
        || StoredNames.isContextClass(type)
        || (constants.containsKey(ConstantAliases.resolveAlias(first))
            && constants.containsKey(ConstantAliases.resolveAlias(second)))) {
      return false;
    } else if (type.isArray()) {
      return Array.getLength(first) == 0 && Array.getLength(second) == 0;
    }
    try {
      ValueCodec codec = codecs.getExactCodec(ValueType.of(type));
      return (codec instanceof StructCodec struct
              ? struct.hasIdentity()
              : codec instanceof LibraryCodec)
          && Arrays.equals(
              CanonicalValues.canonicalizeValues(codec.encode(first, resolver)),
              CanonicalValues.canonicalizeValues(codec.encode(second, resolver)));
    } catch (InvalidValueException unused) {
      // No event can have stored it.
      return false;
    }
  }
}
