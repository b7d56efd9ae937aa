package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.SchemaException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Describes, without the classes themselves, everything that an application may have stored.
 *
 * <p>A deployment rewrites no state, so the values of a removed field stay in the store. The stored
 * descriptor therefore keeps removed classes and members as <em>retired</em>, and a later version
 * cannot reuse their names with other types.
 */
final class SchemaDescriptor {
  private static final int FORMAT_VERSION = 1;

  private final Map<String, StoredClass> classes = new TreeMap<>();

  SchemaDescriptor(Collection<StoredClass> classes) {
    classes.forEach(type -> this.classes.put(type.storedName(), type));
  }

  static SchemaDescriptor of(Schema schema) {
    return new DescriptorBuilder(schema).buildDescriptor();
  }

  static SchemaDescriptor decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.requireFormatVersion("schema descriptor", FORMAT_VERSION);
    return new SchemaDescriptor(reader.readList(StoredClass::readFrom));
  }

  byte[] encode() {
    return new ByteWriter()
        .writeByte(FORMAT_VERSION)
        .writeList(classes.values(), StoredClass::writeTo)
        .toByteArray();
  }

  /**
   * Returns the descriptor to store once {@code schema} replaces the described application.
   *
   * @param droppedNames the classes and members whose stored state the operator gives up
   * @throws SchemaException if {@code schema} cannot read the stored state
   */
  SchemaDescriptor evolveTo(Schema schema, Collection<String> droppedNames) {
    SchemaDescriptor next = of(schema);
    List<String> problems =
        new CompatibilityCheck(next, droppedNames).findProblems(classes.values());
    if (!problems.isEmpty()) {
      throw new SchemaException(problems);
    }
    classes.forEach((name, previous) ->
        next.classes.merge(name, previous.toRetired(), StoredClass::mergeHistory));
    return next;
  }

  @Nullable StoredClass findClass(String storedName) {
    return classes.get(storedName);
  }

  /** Returns whether the class with {@code storedName} occurs in the declared type of a field. */
  boolean isDeclaredType(String storedName) {
    return classes.values().stream()
        .flatMap(type -> type.members().stream())
        .anyMatch(member -> member.type().mentionsClass(storedName));
  }
}
