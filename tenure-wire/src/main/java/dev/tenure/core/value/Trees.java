package dev.tenure.core.value;

import dev.tenure.core.unit.ContextKey;

/**
 * The conventions that {@link TreeEncoder} and {@link TreeDecoder} share.
 *
 * <p>A <em>tree</em> is a value in the data model of JSON: null, a scalar, a list of trees, or a
 * map from strings to trees. Trees are converted to and from bytes directly, so no application code
 * runs. The event builds the objects in its arguments, by an {@link InputConstructor}.
 */
final class Trees {
  /** The member that selects an application class where the declared type has several. */
  static final String TYPE_MEMBER = "@type";

  /** The member beside {@link #TYPE_MEMBER} that holds a context's id or an enum constant. */
  static final String VALUE_MEMBER = "@value";

  /** Scalars and enums hold no contexts, so their codecs never call their resolver. */
  static final ContextResolver NO_CONTEXTS =
      new ContextResolver() {
        @Override
        public Object resolveContext(ContextKey key, Class<?> declaredType) {
          throw new IllegalStateException("a tree conversion tried to resolve " + key);
        }

        @Override
        public ContextKey getContextKey(Object context) {
          throw new IllegalStateException("a tree holds a " + context.getClass().getName());
        }
      };

  private Trees() {}

  /** Returns whether a map with such keys is a map in a tree. Otherwise it is a list of pairs. */
  static boolean hasTextForm(ValueCodec keyCodec) {
    return keyCodec instanceof ScalarCodec
        || keyCodec instanceof EnumCodec
        || keyCodec instanceof ContextCodec
        || (keyCodec instanceof RefCodec
            && StoredNames.isContextClass(getReferencedClass(keyCodec.getType())));
  }

  static Class<?> getReferencedClass(ValueType refType) {
    return refType.getArgument(0).rawClass();
  }
}
