package dev.tenure.core.value;

import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decodes an event's result or exception to a {@linkplain Trees tree}. Bytes that do not fit the
 * type cause a {@link MalformedDataException}.
 */
public final class TreeDecoder {
  private final ValueCodecs codecs;
  private final ValueReader reader;

  private TreeDecoder(ValueCodecs codecs, byte[] bytes) {
    this.codecs = codecs;
    this.reader = new ValueReader(bytes, 0, Trees.NO_CONTEXTS);
  }

  public static @Nullable Object decodeResult(ValueCodecs codecs, ValueType type, byte[] bytes) {
    TreeDecoder decoder = new TreeDecoder(codecs, bytes);
    Object tree = decoder.readTree(codecs.getCodec(type));
    decoder.reader.requireEnd();
    return tree;
  }

  /** Returns the fields that the application declares in an encoded exception's class. */
  public static Map<String, @Nullable Object> decodeExceptionFields(
      ValueCodecs codecs, byte[] bytes) {
    TreeDecoder decoder = new TreeDecoder(codecs, bytes);
    String className =
        ExceptionCodec.Summary.readFrom(decoder.reader.input).classNames().getFirst();
    Class<?> exceptionClass = decoder.findClass(className);
    boolean hasFields =
        decoder.reader.input.hasRemaining() && decoder.reader.input.readByte() == Tag.STRUCT;
    return exceptionClass != null && hasFields
        ? decoder.readMembers(new ExceptionCodec(codecs).getMembers(exceptionClass))
        : Map.of();
  }

  private @Nullable Object readTree(ValueCodec codec) {
    int tag = reader.input.readByte();
    return tag == Tag.NULL ? null : readContent(codec, tag);
  }

  private @Nullable Object readContent(ValueCodec codec, int tag) {
    ValueType type = codec.getType();
    boolean hasElements = tag >= Tag.LIST && tag <= Tag.SORTED_SET;
    return switch (codec) {
      case OptionalCodec _ when hasElements -> {
        List<@Nullable Object> elements = readElements(type);
        yield elements.isEmpty() ? null : elements.getFirst();
      }
      case ArrayCodec _, CollectionCodec _ when hasElements -> readElements(type);
      case MapCodec _ when tag >= Tag.UNORDERED_MAP && tag <= Tag.SORTED_MAP -> readEntries(type);
      case StructCodec struct when tag == Tag.STRUCT -> readMembers(struct.getMembers());
      case ContextCodec _, PolymorphicCodec _ when tag == Tag.CONTEXT ->
          readContextKey(type.rawClass());
      case RefCodec _ -> readRef(codec, tag);
      case PolymorphicCodec _ -> readSubtype(type, tag);
      case EnumCodec _ -> ((Enum<?>) codec.readValue(tag, reader)).name();
      // A scalar, or a tag that the codec rejects.
      default -> codec.readValue(tag, reader);
    };
  }

  private List<@Nullable Object> readElements(ValueType type) {
    ValueCodec elementCodec = codecs.getCodec(type.getArgument(0));
    List<@Nullable Object> elements = new ArrayList<>();
    for (int remaining = reader.input.readCount(); remaining > 0; remaining--) {
      elements.add(readTree(elementCodec));
    }
    return elements;
  }

  private Object readEntries(ValueType type) {
    ValueCodec keyCodec = codecs.getCodec(type.getArgument(0));
    ValueCodec valueCodec = codecs.getCodec(type.getArgument(1));
    List<List<@Nullable Object>> pairs =
        reader.input.readList(_ -> Arrays.asList(readTree(keyCodec), readTree(valueCodec)));
    boolean hasTextKeys =
        keyCodec.getType().rawClass() == Object.class
            ? pairs.stream().allMatch(pair -> pair.get(0) instanceof String)
            : Trees.hasTextForm(keyCodec) && pairs.stream().allMatch(pair -> pair.get(0) != null);
    if (!hasTextKeys) {
      return pairs;
    }
    Map<String, @Nullable Object> entries = new LinkedHashMap<>();
    pairs.forEach(pair -> entries.put(String.valueOf(pair.get(0)), pair.get(1)));
    return entries;
  }

  private Map<String, @Nullable Object> readMembers(StructMembers struct) {
    @Nullable Object[] values = struct.readMembers(reader, this::readTree);
    Map<String, @Nullable Object> tree = LinkedHashMap.newLinkedHashMap(values.length);
    for (int index = 0; index < values.length; index++) {
      tree.put(struct.listNames().get(index), values[index]);
    }
    return tree;
  }

  private Object readRef(ValueCodec codec, int tag) {
    if (tag == Tag.CLASS_NAME) {
      // The key names the class too.
      reader.input.skipBytes(reader.input.readVarInt());
      return readRef(codec, reader.input.readByte());
    }
    codec.requireTag(tag, Tag.REF);
    return readContextKey(Trees.getReferencedClass(codec));
  }

  private Object readContextKey(Class<?> declaredClass) {
    ContextKey key = ContextKey.readFrom(reader.input);
    return StoredNames.isContextClass(declaredClass)
        ? key.getId()
        : addTypeName(requireClass(codecs.findClass(key.getClassId())), key.getId());
  }

  private @Nullable Object readSubtype(ValueType type, int tag) {
    if (tag != Tag.CLASS_ID && tag != Tag.CLASS_NAME) {
      if (codecs.findStructProblem(type.rawClass()) != null) {
        throw codecs.getCodec(type).createTagException(tag);
      }
      return readContent(codecs.getExactCodec(type), tag);
    }
    Class<?> subtype =
        requireClass(
            tag == Tag.CLASS_ID
                ? codecs.findClass(reader.input.readInt())
                : findClass(reader.readText()));
    Object tree = readTree(codecs.getExactCodec(ValueType.of(subtype)));
    return BuiltInClasses.containsClass(subtype) ? tree : addTypeName(subtype, tree);
  }

  private static Map<Object, @Nullable Object> addTypeName(Class<?> type, @Nullable Object tree) {
    Map<Object, @Nullable Object> typedTree = new LinkedHashMap<>();
    typedTree.put(Trees.TYPE_MEMBER, type.getSimpleName());
    if (tree instanceof Map<?, ?> members) {
      typedTree.putAll(members);
    } else {
      typedTree.put(Trees.VALUE_MEMBER, tree);
    }
    return typedTree;
  }

  private @Nullable Class<?> findClass(String name) {
    return codecs.getCatalog().listClasses().stream()
        .filter(type -> type.getName().equals(name))
        .findAny()
        .orElse(null);
  }

  private static Class<?> requireClass(@Nullable Class<?> type) {
    if (type == null) {
      throw new MalformedDataException("the value has a class that the application lacks");
    }
    return type;
  }
}
