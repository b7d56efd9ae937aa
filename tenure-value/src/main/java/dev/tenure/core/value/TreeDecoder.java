package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.unit.ContextKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decodes an event's result or exception, or a stored value, to a {@linkplain Trees tree}. It holds
 * no part of the tree, which can be a thousand times larger than its encoding. Bytes that do not
 * fit the type cause a {@link MalformedDataException}.
 */
public final class TreeDecoder {
  private final ValueCodecs codecs;
  private final Function<Class<?>, TreeMembers> membersByClass;
  private final byte[] bytes;
  private final TreeWriter output;

  /** Whether the value can name what a deployment has removed. */
  private boolean isStoredValue;

  /** The results of {@link Trees#selectName} by its arguments, since it visits every class. */
  private final Map<List<Class<?>>, String> typeNames = new HashMap<>();

  private TreeDecoder(
      ValueCodecs codecs,
      Function<Class<?>, TreeMembers> membersByClass,
      byte[] bytes,
      TreeWriter output) {
    this.codecs = codecs;
    this.membersByClass = membersByClass;
    this.bytes = bytes;
    this.output = output;
  }

  public static void decodeResult(
      ValueCodecs codecs,
      Function<Class<?>, TreeMembers> membersByClass,
      ValueType type,
      byte[] bytes,
      TreeWriter output) {
    new TreeDecoder(codecs, membersByClass, bytes, output).copyValue(type);
  }

  static void decodeStoredValue(
      ValueCodecs codecs,
      Function<Class<?>, TreeMembers> membersByClass,
      ValueType type,
      byte[] bytes,
      TreeWriter output) {
    TreeDecoder decoder = new TreeDecoder(codecs, membersByClass, bytes, output);
    decoder.isStoredValue = true;
    decoder.copyValue(type);
  }

  /** Writes a map of the fields that the application declares in an encoded exception's class. */
  public static void decodeExceptionFields(
      ValueCodecs codecs,
      Function<Class<?>, TreeMembers> membersByClass,
      byte[] bytes,
      TreeWriter output) {
    TreeDecoder decoder = new TreeDecoder(codecs, membersByClass, bytes, output);
    ValueReader reader = decoder.openReader(0);
    String className = ExceptionCodec.Summary.readFrom(reader.input).classNames().getFirst();
    Class<?> exceptionClass = decoder.findClass(className);
    boolean hasFields = reader.input.hasRemaining() && reader.input.readByte() == Tag.STRUCT;
    output.beginMap();
    if (exceptionClass != null && hasFields) {
      decoder.copyMembers(
          exceptionClass, new ExceptionCodec(codecs).getMembers(exceptionClass), reader);
    }
    output.endMap();
  }

  private void copyValue(ValueType type) {
    ValueReader reader = openReader(0);
    copyTree(codecs.getCodec(type), reader);
    reader.requireEnd();
  }

  private ValueReader openReader(int offset) {
    return new ValueReader(bytes, offset, Trees.NO_CONTEXTS);
  }

  private void copyTree(ValueCodec codec, ValueReader reader) {
    int tag = readContentTag(reader);
    if (tag == Tag.NULL || tag == Tag.ENCODING_FAILURE) {
      output.writeScalar(null);
    } else {
      copyContent(codec, tag, reader);
    }
  }

  /** Skips the prefixes that a tree does not show. */
  private static int readContentTag(ValueReader reader) {
    int tag = reader.input.readByte();
    while (tag == Tag.SHAPE || tag == Tag.CONTEXT_CLASS || tag == Tag.CONSTANT) {
      reader.input.skipBytes(tag == Tag.CONSTANT ? Integer.BYTES : reader.input.readVarInt());
      tag = reader.input.readByte();
    }
    return tag == Tag.COMPUTED_RECORD ? Tag.STRUCT : tag;
  }

  private void copyContent(ValueCodec codec, int tag, ValueReader reader) {
    ValueType type = codec.getType();
    boolean hasElements = tag >= Tag.LIST && tag <= Tag.SORTED_SET;
    switch (codec) {
      case OptionalCodec unused when hasElements -> copyOptional(type, reader);
      case ArrayCodec unused2 when hasElements -> copyElements(type, reader);
      case CollectionCodec unused3 when hasElements -> copyElements(type, reader);
      case MapCodec unused4 when tag >= Tag.UNORDERED_MAP && tag <= Tag.SORTED_MAP ->
          copyEntries(type, reader);
      case StructCodec struct when tag == Tag.STRUCT -> {
        output.beginMap();
        copyMembers(struct.getType().rawClass(), struct.getMembers(), reader);
        output.endMap();
      }
      case ContextCodec unused5 when tag == Tag.CONTEXT -> copyContextKey(type.rawClass(), reader);
      case PolymorphicCodec unused6 when tag == Tag.CONTEXT ->
          copyContextKey(type.rawClass(), reader);
      case RefCodec unused7 -> copyRef(codec, tag, reader);
      case PolymorphicCodec unused8 -> copySubtype(type, tag, reader);
      // A scalar, an enum constant, or a tag that the codec rejects.
      default -> output.writeScalar(readScalar(codec, tag, reader));
    }
  }

  private Object readScalar(ValueCodec codec, int tag, ValueReader reader) {
    if (isStoredValue && codec instanceof EnumCodec enumCodec && tag == Tag.ENUM) {
      int id = reader.input.readInt();
      Enum<?> constant = enumCodec.findConstant(id);
      return constant == null ? formatRemovedName(id) : constant.name();
    }
    Object value = codec.readValue(tag, reader);
    return value instanceof Enum<?> constant ? constant.name() : value;
  }

  private void copyOptional(ValueType type, ValueReader reader) {
    int count = reader.input.readCount();
    switch (count) {
      case 0 -> output.writeScalar(null);
      case 1 -> copyTree(codecs.getCodec(type.getArgument(0)), reader);
      default ->
          throw new MalformedDataException("expected an " + type + ", got " + count + " elements");
    }
  }

  private void copyElements(ValueType type, ValueReader reader) {
    ValueCodec elementCodec = codecs.getCodec(type.getArgument(0));
    output.beginList();
    for (int remaining = reader.input.readCount(); remaining > 0; remaining--) {
      copyTree(elementCodec, reader);
    }
    output.endList();
  }

  private void copyEntries(ValueType type, ValueReader reader) {
    ValueCodec keyCodec = codecs.getCodec(type.getArgument(0));
    ValueCodec valueCodec = codecs.getCodec(type.getArgument(1));
    if (hasTextKeys(keyCodec, openReader(reader.input.getPosition()).input)) {
      output.beginMap();
      for (int remaining = reader.input.readCount(); remaining > 0; remaining--) {
        output.writeName(readTextKey(keyCodec, reader));
        copyTree(valueCodec, reader);
      }
      output.endMap();
      return;
    }
    output.beginList();
    for (int remaining = reader.input.readCount(); remaining > 0; remaining--) {
      output.beginList();
      copyTree(keyCodec, reader);
      copyTree(valueCodec, reader);
      output.endList();
    }
    output.endList();
  }

  /** Consumes {@code entries}, and returns whether each of their keys can be a name. */
  private boolean hasTextKeys(ValueCodec keyCodec, ByteReader entries) {
    boolean isUntyped = keyCodec.getType().rawClass() == Object.class;
    if (!isUntyped && !Trees.hasTextForm(keyCodec)) {
      return false;
    }
    for (int remaining = entries.readCount(); remaining > 0; remaining--) {
      ByteReader key = new ByteReader(bytes, entries.getPosition(), entries.getRemaining());
      int tag = key.readByte();
      if (isUntyped
          ? tag != Tag.CLASS_ID || codecs.findClass(key.readInt()) != String.class
          : tag == Tag.NULL) {
        return false;
      }
      Members.skipValue(entries);
      Members.skipValue(entries);
    }
    return true;
  }

  private String readTextKey(ValueCodec keyCodec, ValueReader reader) {
    int tag = readContentTag(reader);
    return tag == Tag.CONTEXT || tag == Tag.REF
        ? ContextKey.readFrom(reader.input).getId()
        : readScalar(keyCodec, tag, reader).toString();
  }

  /** The encoding has the members in order of id, and the tree in order of declaration. */
  private void copyMembers(Class<?> type, StructMembers struct, ValueReader reader) {
    record EncodedMember(ValueCodec codec, int offset) {}
    @Nullable Object[] values =
        struct.readMembers(
            reader,
            codec -> {
              EncodedMember member = new EncodedMember(codec, reader.input.getPosition());
              Members.skipValue(reader.input);
              return member;
            });
    Map<String, String> namesByField = membersByClass.apply(type).outputNames();
    for (int index = 0; index < values.length; index++) {
      String name = namesByField.get(struct.listNames().get(index));
      if (name == null) {
        continue;
      }
      output.writeName(name);
      if (values[index] instanceof EncodedMember member) {
        copyTree(member.codec(), openReader(member.offset()));
      } else {
        output.writeScalar(values[index]);
      }
    }
  }

  private void copyRef(ValueCodec codec, int tag, ValueReader reader) {
    if (tag == Tag.CLASS_NAME) {
      // The key names the class too.
      reader.input.skipBytes(reader.input.readVarInt());
    }
    codec.requireTag(tag == Tag.CLASS_NAME ? reader.input.readByte() : tag, Tag.REF);
    copyContextKey(Trees.getReferencedClass(codec.getType()), reader);
  }

  private void copyContextKey(Class<?> declaredClass, ValueReader reader) {
    ContextKey key = ContextKey.readFrom(reader.input);
    if (StoredNames.isContextClass(declaredClass)) {
      output.writeScalar(key.getId());
      return;
    }
    Class<?> rootClass = codecs.findClass(key.getClassId());
    beginTypedMap(
        declaredClass,
        rootClass != null ? rootClass : DroppedClasses.getPlaceholder(key.getClassId()));
    output.writeName(Trees.VALUE_MEMBER);
    output.writeScalar(key.getId());
    output.endMap();
  }

  private void copySubtype(ValueType type, int tag, ValueReader reader) {
    if (tag != Tag.CLASS_ID && tag != Tag.CLASS_NAME) {
      if (codecs.findStructProblem(type.rawClass()) != null) {
        throw codecs.getCodec(type).createTagException(tag);
      }
      copyContent(codecs.getExactCodec(type), tag, reader);
      return;
    }
    int classId = tag == Tag.CLASS_ID ? reader.input.readInt() : 0;
    Class<?> found = tag == Tag.CLASS_ID ? codecs.findClass(classId) : findClass(reader.readText());
    if (found == null && isStoredValue) {
      Members.skipValue(reader.input);
      output.beginMap();
      output.writeName(Trees.TYPE_MEMBER);
      output.writeScalar(formatRemovedName(classId));
      output.endMap();
      return;
    }
    Class<?> subtype = requireClass(found);
    ValueCodec codec = codecs.getExactCodec(ValueType.of(subtype));
    if (BuiltInClasses.containsClass(subtype)) {
      copyTree(codec, reader);
      return;
    }
    beginTypedMap(type.rawClass(), subtype);
    if (codec instanceof StructCodec struct) {
      struct.requireTag(readContentTag(reader), Tag.STRUCT);
      copyMembers(struct.getType().rawClass(), struct.getMembers(), reader);
    } else {
      output.writeName(Trees.VALUE_MEMBER);
      copyTree(codec, reader);
    }
    output.endMap();
  }

  private void beginTypedMap(Class<?> declaredClass, Class<?> type) {
    output.beginMap();
    output.writeName(Trees.TYPE_MEMBER);
    output.writeScalar(
        typeNames.computeIfAbsent(
            List.of(declaredClass, type), unused -> Trees.selectName(codecs, declaredClass, type)));
  }

  private @Nullable Class<?> findClass(String name) {
    return codecs.getCatalog().listClasses().stream()
        .filter(type -> type.getName().equals(name) || StoredNames.getStoredName(type).equals(name))
        .min(Comparator.comparing(type -> !StoredNames.getStoredName(type).equals(name)))
        .orElse(null);
  }

  /** Only the id remains of a class or enum constant that a deployment has removed. */
  private static String formatRemovedName(int id) {
    return "#" + HexFormat.of().toHexDigits(id);
  }

  private static Class<?> requireClass(@Nullable Class<?> type) {
    if (type == null) {
      throw new MalformedDataException("the value has a class that the application lacks");
    }
    return type;
  }
}
