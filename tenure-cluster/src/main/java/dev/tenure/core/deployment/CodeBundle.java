package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.Digests;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;

/** The class files of an application, in the form in which shards store them. Immutable. */
public final class CodeBundle {
  /** The size limit of the class files together. */
  public static final int MAX_BYTES = 4_000_000;

  private static final int FORMAT_VERSION = 1;

  private final byte[] bytes;
  private final String digest;

  CodeBundle(byte[] bytes) {
    if (bytes.length > MAX_BYTES) {
      throw new IllegalArgumentException(
          "the classes that the application's contexts use have "
              + bytes.length
              + " bytes, above the limit of "
              + MAX_BYTES);
    }
    this.bytes = bytes;
    this.digest = HexFormat.of().formatHex(Digests.digestValue(bytes));
  }

  /** Bundles {@code classFiles}, which are keyed by binary class name. */
  public static CodeBundle of(Map<String, byte[]> classFiles) {
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
    new TreeMap<>(classFiles)
        .forEach((name, classFile) -> writer.writeString(name).writeBytes(classFile));
    return new CodeBundle(writer.toByteArray());
  }

  /**
   * Returns the SHA-256 digest in hexadecimal. It depends on the class files alone, not on their
   * jar.
   */
  public String getDigest() {
    return digest;
  }

  public int getByteCount() {
    return bytes.length;
  }

  byte[] getBytes() {
    return bytes;
  }

  /** Returns the class files by binary class name. */
  public Map<String, byte[]> extractClassFiles() {
    ByteReader reader = new ByteReader(bytes);
    reader.requireFormatVersion("code bundle", FORMAT_VERSION);
    Map<String, byte[]> classFiles = new TreeMap<>();
    while (reader.hasRemaining()) {
      classFiles.put(reader.readString(), reader.readBytes());
    }
    return classFiles;
  }
}
