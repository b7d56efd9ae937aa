package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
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
 * @param encodingHash the hash of its stored encoding, which also has the ids of its parts, and
 *     tells a string literal from a computed string; 0 in a descriptor before format 4
 */
public record StoredConstant(String className, String path, long contentHash, long encodingHash) {
  /** Encodes a constant, which holds no context, as the field of a context stores it. */
  private record FieldResolver(ObjectIdentities identities)
      implements ContextResolver, ObjectIdentities.Provider {
    @Override
    public Object resolveContext(ContextKey key, Class<?> declaredType) {
      return Trees.NO_CONTEXTS.resolveContext(key, declaredType);
    }

    @Override
    public ContextKey getContextKey(Object context) {
      return Trees.NO_CONTEXTS.getContextKey(context);
    }

    @Override
    public ObjectIdentities getIdentities() {
      return identities;
    }

    @Override
    public void retainUnknownMembers(Object struct, List<UnknownMember> members) {}

    @Override
    public List<UnknownMember> getUnknownMembers(Object struct) {
      return List.of();
    }
  }

  /**
   * Returns the constants of {@code valueClasses} and of library classes whose identity the
   * application can observe.
   *
   * @param sharingByClass says whether strings and each box class are stored with ids
   */
  public static List<StoredConstant> listConstants(
      ValueCodecs codecs, Collection<Class<?>> valueClasses, Map<String, Sharing> sharingByClass) {
    IdentityHashMap<Object, String> paths = codecs.getConstantPaths();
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
            (LibraryConstants.supportsClass(type) || isAlwaysCachedBox(type))
                ? codecs.isComparedByIdentity(type)
                : ClassCatalog.isJdkClass(type)
                    && sharingByClass.get(type.getName()) == Sharing.OBJECT_ID)
        .forEach(types::add);
    return Stream.concat(
            describeConstants(codecs, types, paths).stream(), describeCachedValues(codecs, types))
        .distinct()
        .toList();
  }

  /** Unrelated fields can hold one literal or cached box, which has the path of only the first. */
  private static Stream<StoredConstant> describeCachedValues(
      ValueCodecs codecs, Set<Class<?>> types) {
    return StaticConstants.readStaticFields(codecs.getCatalog().listClasses()).entrySet().stream()
        .flatMap(field -> {
          Object value = field.getValue();
          Class<?> type = value.getClass();
          boolean isCached = isAlwaysCachedBox(type) || LibraryCodec.isCachedStringOrBox(value);
          return (isCached && types.contains(type))
              ? Stream.ofNullable(describeConstant(codecs, type, field.getKey(), value))
              : Stream.empty();
        });
  }

  private static boolean isAlwaysCachedBox(Class<?> type) {
    return type == Byte.class || type == Boolean.class;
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
      ValueCodec codec = codecs.getExactCodec(ValueType.of(type));
      return new StoredConstant(
          StoredNames.getStoredName(type),
          path,
          computeHash(CanonicalValues.canonicalizeValues(codec.encode(value, Trees.NO_CONTEXTS))),
          computeHash(
              codec.encodeForComparison(value, new FieldResolver(new ObjectIdentities(0)))));
    } catch (InvalidValueException unused) {
      return null;
    }
  }

  private static long computeHash(byte[] bytes) {
    return new ByteReader(Digests.digestValue(bytes)).readLong();
  }

  public static StoredConstant readFrom(ByteReader reader, boolean hasEncodingHash) {
    return new StoredConstant(
        reader.readString(),
        reader.readString(),
        reader.readLong(),
        hasEncodingHash ? reader.readLong() : 0);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(className).writeString(path).writeLong(contentHash).writeLong(encodingHash);
  }

  /** Returns {@code path} without its indexes. */
  private String getFieldPath() {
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
