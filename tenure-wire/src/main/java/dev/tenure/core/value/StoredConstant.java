package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.Digests;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A static constant whose identity stored values or results keep, as a deployment compares it.
 *
 * @param className the stored name of its class
 * @param path the stored names of a class and its static field, and the indexes of any parts
 * @param contentHash the hash of its canonical encoding
 */
public record StoredConstant(String className, String path, long contentHash) {
  /**
   * Returns the constants of {@code valueClasses} and of library classes whose identity the
   * application can observe.
   *
   * @param sharingByClass says whether strings and each box class are stored with ids
   */
  public static List<StoredConstant> listConstants(
      ValueCodecs codecs, Collection<Class<?>> valueClasses, Map<String, Sharing> sharingByClass) {
    IdentityHashMap<Object, String> paths = new IdentityHashMap<>(codecs.getConstantPaths());
    // Literals and cached boxes are compared by value. Only a box with its own field is checked.
    paths
        .entrySet()
        .removeIf(entry ->
            LibraryCodec.isCachedStringOrBox(entry.getKey())
                && (entry.getKey() instanceof String || isIndexedPath(entry.getValue())));
    Set<Class<?>> types = new TreeSet<>(Comparator.comparing(Class::getName));
    valueClasses.stream()
        .filter(type ->
            codecs.getExactCodec(ValueType.of(type)) instanceof StructCodec struct
                && struct.hasIdentity())
        .forEach(types::add);
    paths.keySet().stream()
        .map(BuiltInClasses::getStoredClass)
        .distinct()
        .filter(type ->
            LibraryConstants.supportsClass(type)
                ? codecs.isComparedByIdentity(type)
                : ClassCatalog.isJdkClass(type)
                    && sharingByClass.get(type.getName()) == Sharing.OBJECT_ID)
        .forEach(types::add);
    return describeConstants(codecs, types, paths);
  }

  /**
   * Returns the constants that the immutable classes among {@code resultClasses} declare of
   * themselves. A Java client decodes them as its own, and may compare them by identity.
   */
  public static List<StoredConstant> listClientConstants(
      ValueCodecs codecs, Collection<Class<?>> resultClasses) {
    return describeConstants(
        codecs,
        resultClasses.stream()
            .filter(type ->
                codecs.getExactCodec(ValueType.of(type)) instanceof StructCodec struct
                    && !struct.hasMutableField())
            .toList(),
        new IdentityHashMap<>());
  }

  private static List<StoredConstant> describeConstants(
      ValueCodecs codecs, Collection<Class<?>> types, IdentityHashMap<Object, String> paths) {
    return types.stream()
        .flatMap(type ->
            StaticConstants.findInstances(type, paths).entrySet().stream()
                .flatMap(entry ->
                    Stream.ofNullable(
                        describeConstant(codecs, type, entry.getKey(), entry.getValue()))))
        .toList();
  }

  /** Returns null if no event can store {@code value}. */
  private static @Nullable StoredConstant describeConstant(
      ValueCodecs codecs, Class<?> type, String path, Object value) {
    try {
      byte[] encoded = codecs.getExactCodec(ValueType.of(type)).encode(value, Trees.NO_CONTEXTS);
      byte[] digest = Digests.digestValue(CanonicalValues.canonicalizeValues(encoded));
      return new StoredConstant(
          StoredNames.getStoredName(type), path, new ByteReader(digest).readLong());
    } catch (InvalidValueException _) {
      return null;
    }
  }

  public static StoredConstant readFrom(ByteReader reader) {
    return new StoredConstant(reader.readString(), reader.readString(), reader.readLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(className).writeString(path).writeLong(contentHash);
  }

  /** Returns whether {@code path} ends in an index, which an insertion can shift. */
  public boolean hasIndexedPath() {
    return isIndexedPath(path);
  }

  private static boolean isIndexedPath(String path) {
    return path.matches(".*[.][0-9]+");
  }

  /** Returns {@code path} without its indexes. */
  public String getFieldPath() {
    return path.replaceFirst("([.][0-9]+)+$", "");
  }

  /** Returns the stored name of the class that declares the static field. */
  public String getDeclaringClassName() {
    return getFieldPath().substring(0, getFieldPath().lastIndexOf('.'));
  }

  /** Returns the name of the static field in messages, such as {@code State.CLOSED}. */
  public String getDisplayName() {
    return getFieldPath().replaceFirst("^.*[.$](?=[^.$]+[.][^.]+$)", "");
  }
}
