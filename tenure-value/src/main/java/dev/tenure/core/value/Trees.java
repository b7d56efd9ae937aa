package dev.tenure.core.value;

import dev.tenure.core.unit.ContextKey;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

  /**
   * Returns the classes that {@link #TYPE_MEMBER} can name for a {@code declaredClass}. A key names
   * the topmost class of its context, which need not be a subtype itself.
   */
  static List<Class<?>> listNamedClasses(ValueCodecs codecs, Class<?> declaredClass) {
    Set<Class<?>> classes = new LinkedHashSet<>();
    for (Class<?> type : codecs.getCatalog().listClasses()) {
      if (declaredClass.isAssignableFrom(type)) {
        classes.add(type);
        if (StoredNames.isContextClass(type)) {
          classes.add(Objects.requireNonNull(codecs.findClass(StoredNames.getRootClassId(type))));
        }
      }
    }
    return List.copyOf(classes);
  }

  /**
   * Returns those of {@code classes} that have the binary {@code name}, or else that simple name.
   */
  static List<Class<?>> selectByName(List<Class<?>> classes, @Nullable Object name) {
    List<Class<?>> matches = classes.stream().filter(type -> type.getName().equals(name)).toList();
    return matches.isEmpty()
        ? classes.stream().filter(type -> type.getSimpleName().equals(name)).toList()
        : matches;
  }

  /** Returns the shortest name that selects {@code type} in an argument of the same type. */
  static String selectName(ValueCodecs codecs, Class<?> declaredClass, Class<?> type) {
    List<Class<?>> classes = listNamedClasses(codecs, declaredClass);
    boolean isUnique = selectByName(classes, type.getSimpleName()).equals(List.of(type));
    return isUnique ? type.getSimpleName() : type.getName();
  }

  static Class<?> getReferencedClass(ValueType refType) {
    return refType.getArgument(0).rawClass();
  }
}
