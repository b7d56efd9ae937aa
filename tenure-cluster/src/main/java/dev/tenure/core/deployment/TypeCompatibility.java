package dev.tenure.core.deployment;

import dev.tenure.core.schema.StoredType;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides whether the values of one declared type can be read as another.
 *
 * <p>Widening is not readable in a type argument of a context class or of a class with subtypes,
 * for a {@code float} that may be part of a key, or for a {@code Queue} of an application that has
 * used {@code PriorityQueue}.
 */
final class TypeCompatibility {
  private static final Set<String> FLOAT_NAMES =
      Set.of(float.class.getName(), Float.class.getName());

  private final SchemaDescriptor stored;
  private final SchemaDescriptor next;

  TypeCompatibility(SchemaDescriptor stored, SchemaDescriptor next) {
    this.stored = stored;
    this.next = next;
  }

  /**
   * Returns whether {@code reader} decodes every value that {@code writer} encoded as the same
   * value.
   *
   * @param isKey whether the values are part of map keys or set elements
   */
  boolean isReadableAs(StoredType writer, StoredType reader, boolean isKey) {
    if (!writer.name().equals(reader.name())) {
      StoredClass writerClass = next.findClass(writer.name());
      if (writerClass != null) {
        // A reference to a context is its key, whichever supertype is declared. The type arguments
        // of a supertype are not recorded.
        return writerClass.isContext()
            && writerClass.declaredTypes().contains(reader.name())
            && (reader.arguments().isEmpty() || reader.arguments().equals(writer.arguments()));
      }
      if (stored.usesPriorityQueue() && writer.name().equals(Queue.class.getName())) {
        return false;
      }
      // The key 0.1f is not found by the key 0.1.
      if (!writer.widensTo(reader) || (isKey && FLOAT_NAMES.contains(writer.name()))) {
        return false;
      }
    }
    if (writer.arguments().equals(reader.arguments())) {
      return true;
    }
    return writer.arguments().size() == reader.arguments().size()
        && !storesClassesOfArguments(writer, new HashSet<>())
        && IntStream.range(0, writer.arguments().size())
            .allMatch(index ->
                isReadableAs(
                    writer.arguments().get(index),
                    reader.arguments().get(index),
                    isKey || mayBeKey(writer, index)));
  }

  private boolean mayBeKey(StoredType type, int argumentIndex) {
    return stored.findClass(type.name()) != null
        || (argumentIndex == 0 && type.name().matches(".*(Map|Set|Collection|Iterable)"));
  }

  /**
   * Returns whether values of the type arguments of {@code type} may be stored with their class,
   * which an {@code Integer} then keeps although {@code Long} is declared. That is so in a context
   * and in a subtype, neither of which is encoded by the declared type of its holder.
   */
  private boolean storesClassesOfArguments(StoredType type, Set<String> visited) {
    if (type.arguments().isEmpty() || !visited.add(type.name())) {
      return false;
    } else if (type.name().equals(Comparable.class.getName()) || stored.hasSubtypes(type.name())) {
      return true;
    }
    StoredClass storedClass = stored.findClass(type.name());
    return storedClass != null
        && (storedClass.isContext()
            || storedClass.members().stream()
                .filter(member -> !member.typeVariables().isEmpty())
                .anyMatch(member -> containsStoredClasses(member.type(), visited)));
  }

  private boolean containsStoredClasses(StoredType type, Set<String> visited) {
    return storesClassesOfArguments(type, visited)
        || type.arguments().stream().anyMatch(argument -> containsStoredClasses(argument, visited));
  }
}
