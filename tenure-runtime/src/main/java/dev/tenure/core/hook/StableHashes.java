package dev.tenure.core.hook;

import dev.tenure.core.escrow.Counted;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replacements for the hash functions through which application code could observe an identity hash
 * code. The results equal those of the originals wherever no identity hash code is involved.
 */
public final class StableHashes {
  private static final int IDENTITY_HASH = 1;

  private static final ClassValue<Boolean> HAS_IDENTITY_HASH =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            return type.getMethod("hashCode").getDeclaringClass() == Object.class;
          } catch (NoSuchMethodException e) {
            throw new LinkageError(type + " has no hashCode method", e);
          }
        }
      };

  private StableHashes() {}

  /** Replaces {@code object.hashCode()}. */
  public static int hashObject(Object object) {
    if (object instanceof Enum<?> constant) {
      return constant.name().hashCode();
    }
    boolean isLibraryObject =
        object.getClass().getClassLoader() == null || object instanceof Counted;
    return isLibraryObject ? hashLibraryObject(object) : hashUnlessIdentity(object);
  }

  /** Replaces {@link Objects#hashCode(Object)}. */
  public static int hashNullable(@Nullable Object object) {
    return object == null ? 0 : hashObject(object);
  }

  /** Replaces {@link Objects#hash} and {@link Arrays#hashCode(Object[])}. */
  public static int hashArray(Object @Nullable [] elements) {
    return elements == null ? 0 : hashSequence(Arrays.asList(elements));
  }

  /** Replaces {@code super.hashCode()} where that is the method of {@code Object}. */
  public static int hashIdentity(Object unusedObject) {
    return IDENTITY_HASH;
  }

  private static int hashLibraryObject(Object object) {
    return switch (object) {
      case String text -> text.hashCode();
      case Number number -> number.hashCode();
      case List<?> list -> hashSequence(list);
      case Set<?> set -> hashSet(set);
      case Map<?, ?> map -> hashSet(map.entrySet());
      case Map.Entry<?, ?> entry -> hashNullable(entry.getKey()) ^ hashNullable(entry.getValue());
      case Optional<?> optional -> hashNullable(optional.orElse(null));
      default -> hashUnlessIdentity(object);
    };
  }

  private static int hashUnlessIdentity(Object object) {
    return HAS_IDENTITY_HASH.get(object.getClass()) ? IDENTITY_HASH : object.hashCode();
  }

  private static int hashSequence(List<?> elements) {
    int hash = 1;
    for (Object element : elements) {
      hash = 31 * hash + hashNullable(element);
    }
    return hash;
  }

  private static int hashSet(Set<?> elements) {
    int hash = 0;
    for (Object element : elements) {
      hash += hashNullable(element);
    }
    return hash;
  }
}
