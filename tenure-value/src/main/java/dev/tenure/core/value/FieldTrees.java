package dev.tenure.core.value;

import dev.tenure.core.codec.ByteWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Converts the values of a context's fields to {@linkplain Trees trees}, like an event's result. A
 * tree has every field of a value under its Java name, whatever annotations that has. Thread-safe.
 */
public final class FieldTrees {
  private final ValueCodecs codecs;
  private final Map<Class<?>, TreeMembers> membersByClass = new ConcurrentHashMap<>();

  public FieldTrees(ValueCodecs codecs) {
    this.codecs = codecs;
  }

  /**
   * Encodes the first {@code entryLimit} entries of {@code container}, a collection or map. They
   * are encoded one by one, since they may together exceed the size limit of a value.
   */
  public byte[] encodeEntries(
      ValueCodec codec, Object container, int entryLimit, ContextResolver resolver) {
    boolean isMap = codec instanceof MapCodec;
    ValueCodec firstCodec = codecs.getCodec(codec.getType().getArgument(0));
    ValueCodec lastCodec = isMap ? codecs.getCodec(codec.getType().getArgument(1)) : firstCodec;
    Iterator<?> entries =
        (isMap ? ((Map<?, ?>) container).entrySet() : (Collection<?>) container).iterator();
    ByteWriter content = new ByteWriter();
    int entryCount = 0;
    for (; entryCount < entryLimit && entries.hasNext(); entryCount++) {
      Object value = entries.next();
      if (isMap && value instanceof Map.Entry<?, ?> entry) {
        content.writeRaw(firstCodec.encodeResult(entry.getKey(), resolver));
        value = entry.getValue();
      }
      content.writeRaw(lastCodec.encodeResult(value, resolver));
    }
    return joinEntries(codec, entryCount, content);
  }

  /**
   * Returns the encoding of a container of {@code codec} whose elements, or alternating keys and
   * values, are encoded in {@code content}.
   */
  public static byte[] joinEntries(ValueCodec codec, int entryCount, ByteWriter content) {
    return new ByteWriter()
        .writeByte(codec instanceof MapCodec ? Tag.LINKED_MAP : Tag.LIST)
        .writeVarInt(entryCount)
        .writeRaw(content.getBuffer(), 0, content.getSize())
        .toByteArray();
  }

  /** Returns the key of the entry {@code unitKey} as text, such as {@code {row: 3, seat: "B"}}. */
  public String formatKey(KeyCodec codec, byte[] unitKey) {
    TreeText text = new TreeText();
    codec.writeTree(unitKey, this, text);
    return text.toString();
  }

  /** Writes {@code bytes}, which encode a result or a stored value, as a tree. */
  public void writeEncodedValue(ValueCodec codec, byte[] bytes, TreeWriter output) {
    TreeDecoder.decodeStoredValue(
        codecs,
        type -> membersByClass.computeIfAbsent(type, this::listAllMembers),
        codec.getType(),
        bytes,
        output);
  }

  private TreeMembers listAllMembers(Class<?> type) {
    Map<String, String> names = new HashMap<>();
    ((StructCodec) codecs.getExactCodec(ValueType.of(type)))
        .getMembers()
        .listNames()
        .forEach(name -> names.put(name, name));
    return new TreeMembers(names, names, Set.of(), /* ignoresUnknownMembers= */ false);
  }
}
