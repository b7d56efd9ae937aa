package dev.tenure.instrument;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Recognizes Kotlin's {@code internal} members, which are public in a class file.
 *
 * <p>The compiler appends {@code $} and the module's name to the name of most such methods. The
 * visibility of the others and of constructors is only in the protocol buffer of {@code
 * kotlin.Metadata}. Kotlin's own reader of that would put its standard library on every node's
 * class path.
 */
final class KotlinVisibility {
  // From metadata.proto and jvm_metadata.proto of the Kotlin compiler.
  private static final int CLASS_CONSTRUCTOR = 8;
  private static final int CLASS_FUNCTION = 9;
  private static final int CONSTRUCTOR_FLAGS = 1;
  private static final int FUNCTION_NAME = 2;
  private static final int FUNCTION_FLAGS = 9;
  private static final int SIGNATURE = 100;
  private static final int SIGNATURE_NAME = 1;
  private static final int SIGNATURE_DESCRIPTOR = 2;
  private static final int DEFAULT_FLAGS = 6;
  private static final int VISIBILITY_MASK = 0xE;
  private static final int INTERNAL = 0;
  private static final int PUBLIC = 6;

  private static final int VARINT_TYPE = 0;
  private static final int BYTES_TYPE = 2;

  /** A function or constructor. Its {@code descriptor} is empty if the types imply it. */
  private record Member(String name, String descriptor, long visibility) {}

  private KotlinVisibility() {}

  static boolean isInternal(ClassNode owner, MethodNode method) {
    return Objects.requireNonNullElse(owner.visibleAnnotations, List.<AnnotationNode>of()).stream()
        .filter(annotation -> annotation.desc.equals("Lkotlin/Metadata;"))
        .anyMatch(metadata -> method.name.indexOf('$') > 0 || isListedAsInternal(metadata, method));
  }

  private static boolean isListedAsInternal(AnnotationNode metadata, MethodNode method) {
    List<Member> overloads;
    try {
      overloads =
          readMembers(metadata).stream().filter(each -> each.name.equals(method.name)).toList();
    } catch (MalformedDataException | IndexOutOfBoundsException _) {
      // An obfuscator may have damaged the metadata, and a stored jar must still load.
      return false;
    }
    // The overloads for default arguments are not listed.
    return overloads.stream()
        .filter(each -> each.descriptor.equals(method.desc))
        .findFirst()
        .map(each -> each.visibility == INTERNAL)
        .orElseGet(() ->
            overloads.stream().anyMatch(each -> each.visibility == INTERNAL)
                && overloads.stream().noneMatch(each -> each.visibility == PUBLIC));
  }

  private static List<Member> readMembers(AnnotationNode metadata) {
    List<String> strings = listValues(metadata, "d2");
    // A marker precedes the bytes, and a table of the strings' encodings precedes the class.
    ByteReader reader =
        new ByteReader(
            String.join("", listValues(metadata, "d1")).getBytes(StandardCharsets.ISO_8859_1));
    reader.skipBytes(1);
    reader.skipBytes(reader.readVarInt());
    byte[] message = reader.readRaw(reader.getRemaining());
    List<Member> members = new ArrayList<>();
    for (byte[] constructor : listFields(message, CLASS_CONSTRUCTOR)) {
      members.add(readMember(constructor, Bytecode.CONSTRUCTOR, CONSTRUCTOR_FLAGS, strings));
    }
    for (byte[] function : listFields(message, CLASS_FUNCTION)) {
      String name = readString(function, FUNCTION_NAME, "", strings);
      members.add(readMember(function, name, FUNCTION_FLAGS, strings));
    }
    return members;
  }

  private static Member readMember(
      byte[] message, String sourceName, int flagsField, List<String> strings) {
    byte[] signature = listFields(message, SIGNATURE).stream().findFirst().orElse(new byte[0]);
    return new Member(
        readString(signature, SIGNATURE_NAME, sourceName, strings),
        readString(signature, SIGNATURE_DESCRIPTOR, "", strings),
        readNumber(message, flagsField, DEFAULT_FLAGS) & VISIBILITY_MASK);
  }

  private static String readString(
      byte[] message, int fieldNumber, String defaultValue, List<String> strings) {
    int index = (int) readNumber(message, fieldNumber, -1);
    return index < 0 ? defaultValue : strings.get(index);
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
