package dev.tenure.instrument;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Recognizes Kotlin's {@code internal} members, which are public in a class file.
 *
 * <p>The compiler appends {@code $} and the module's name to the name of such a method. The
 * visibility of a constructor is only in the protocol buffer of {@code kotlin.Metadata}. Kotlin's
 * own reader of that would put its standard library on every node's class path.
 */
final class KotlinVisibility {
  // From metadata.proto and jvm_metadata.proto of the Kotlin compiler.
  private static final int CLASS_CONSTRUCTOR = 8;
  private static final int CONSTRUCTOR_FLAGS = 1;
  private static final int CONSTRUCTOR_SIGNATURE = 100;
  private static final int SIGNATURE_DESCRIPTOR = 2;
  private static final int DEFAULT_FLAGS = 6;
  private static final int VISIBILITY_MASK = 0xE;
  private static final int INTERNAL = 0;
  private static final int PUBLIC = 6;

  private static final int VARINT_TYPE = 0;
  private static final int BYTES_TYPE = 2;

  private KotlinVisibility() {}

  static boolean isInternal(ClassNode owner, MethodNode method) {
    return Objects.requireNonNullElse(owner.visibleAnnotations, List.<AnnotationNode>of()).stream()
        .filter(annotation -> annotation.desc.equals("Lkotlin/Metadata;"))
        .anyMatch(metadata ->
            method.name.equals(Bytecode.CONSTRUCTOR)
                ? isInternalConstructor(metadata, method.desc)
                : method.name.indexOf('$') > 0);
  }

  private static boolean isInternalConstructor(AnnotationNode metadata, String descriptor) {
    Map<String, Long> visibilities;
    try {
      visibilities = readVisibilities(metadata);
    } catch (MalformedDataException | IndexOutOfBoundsException _) {
      // An obfuscator may have damaged the metadata, and a stored jar must still load.
      return false;
    }
    Long visibility = visibilities.get(descriptor);
    // The overloads for default arguments are not listed.
    return visibility == null
        ? visibilities.containsValue((long) INTERNAL) && !visibilities.containsValue((long) PUBLIC)
        : visibility == INTERNAL;
  }

  /** Returns the visibility of each constructor, by its descriptor. */
  private static Map<String, Long> readVisibilities(AnnotationNode metadata) {
    List<String> strings = listValues(metadata, "d2");
    // A marker precedes the bytes, and a table of the strings' encodings precedes the class.
    ByteReader reader =
        new ByteReader(
            String.join("", listValues(metadata, "d1")).getBytes(StandardCharsets.ISO_8859_1));
    reader.skipBytes(1);
    reader.skipBytes(reader.readVarInt());
    Map<String, Long> visibilities = new HashMap<>();
    for (byte[] constructor :
        listFields(reader.readRaw(reader.getRemaining()), CLASS_CONSTRUCTOR)) {
      for (byte[] signature : listFields(constructor, CONSTRUCTOR_SIGNATURE)) {
        visibilities.put(
            strings.get((int) readNumber(signature, SIGNATURE_DESCRIPTOR, -1)),
            readNumber(constructor, CONSTRUCTOR_FLAGS, DEFAULT_FLAGS) & VISIBILITY_MASK);
      }
    }
    return visibilities;
  }

  private static long readNumber(byte[] message, int fieldNumber, long defaultValue) {
    List<byte[]> values = listFields(message, fieldNumber);
    return values.isEmpty() ? defaultValue : new ByteReader(values.getLast()).readVarLong();
  }

  /** Returns the content of each occurrence of a field, or the encoding of a number. */
  private static List<byte[]> listFields(byte[] message, int fieldNumber) {
    List<byte[]> values = new ArrayList<>();
    for (ByteReader reader = new ByteReader(message); reader.hasRemaining(); ) {
      int tag = reader.readVarInt();
      int length =
          switch (tag & 7) {
            case BYTES_TYPE -> reader.readVarInt();
            case VARINT_TYPE -> measureNumber(message, reader.getPosition());
            default -> throw new MalformedDataException("unexpected tag " + tag);
          };
      byte[] value = reader.readRaw(length);
      if (tag >>> 3 == fieldNumber) {
        values.add(value);
      }
    }
    return values;
  }

  private static int measureNumber(byte[] message, int offset) {
    int length = 1;
    while (message[offset + length - 1] < 0) {
      length++;
    }
    return length;
  }

  private static List<String> listValues(AnnotationNode annotation, String elementName) {
    int index = annotation.values == null ? -1 : annotation.values.indexOf(elementName);
    return index >= 0 && annotation.values.get(index + 1) instanceof List<?> values
        ? values.stream().map(String::valueOf).toList()
        : List.of();
  }
}
