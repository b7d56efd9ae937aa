package dev.tenure.instrument;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;

/** Extracts the class files of a jar. */
final class JarReader {
  static final String CLASS_SUFFIX = ".class";

  private static final int MAX_TOTAL_CLASS_MIB = 64;

  /** Fixed, so that every node and command selects the same classes of a multi-release jar. */
  private static final Runtime.Version JAVA_VERSION = Runtime.Version.parse("25");

  private JarReader() {}

  /**
   * Returns the class files by binary class name, as a JVM of {@link #JAVA_VERSION} would find
   * them. Only the central directory, at the end of the file, says which entries a jar has.
   */
  static Map<String, byte[]> readClassFiles(Path jarFile) {
    Map<String, byte[]> classFiles = new TreeMap<>();
    int remainingBytes = MAX_TOTAL_CLASS_MIB << 20;
    try (JarFile jar = new JarFile(jarFile.toFile(), false, JarFile.OPEN_READ, JAVA_VERSION)) {
      if (jar.stream().anyMatch(entry -> entry.getName().startsWith("BOOT-INF/"))) {
        throw new InvalidApplicationException(
            List.of(
                "the jar is an executable Spring Boot jar; deploy a plain jar of the contexts: that of their own module, or else target/NAME.jar.original with Maven and build/libs/NAME-plain.jar with Gradle"));
      }
      for (JarEntry entry : jar.versionedStream().toList()) {
        if (isClassFile(entry.getName())) {
          byte[] classFile = readEntry(jar, entry, remainingBytes);
          remainingBytes -= classFile.length;
          classFiles.put(removeSuffix(entry.getName()).replace('/', '.'), classFile);
        }
      }
    } catch (ZipException | EOFException e) {
      throw new InvalidApplicationException(
          "the jar is corrupt or truncated, or " + jarFile + " is not a jar: " + e.getMessage(), e);
    } catch (IOException e) {
      String reason = e instanceof NoSuchFileException ? "it does not exist" : e.getMessage();
      throw new UncheckedIOException(
          "cannot read the application jar " + jarFile + ": " + reason, e);
    }
    if (classFiles.isEmpty()) {
      throw new InvalidApplicationException(List.of("the jar has no class files"));
    }
    return classFiles;
  }

  private static byte[] readEntry(JarFile jar, JarEntry entry, int maxBytes) throws IOException {
    try (CheckedInputStream input =
        new CheckedInputStream(jar.getInputStream(entry), new CRC32())) {
      byte[] content = input.readNBytes(maxBytes + 1);
      if (content.length > maxBytes) {
        throw new InvalidApplicationException(
            List.of(
                "the jar's class files exceed "
                    + MAX_TOTAL_CLASS_MIB
                    + " MiB; leave out the libraries that contexts do not use"));
      } else if (input.getChecksum().getValue() != entry.getCrc()) {
        throw new ZipException(entry.getRealName() + " has a wrong checksum");
      }
      return content;
    }
  }

  /** Excludes {@code module-info}, {@code package-info} and everything under {@code META-INF}. */
  static boolean isClassFile(String path) {
    return path.endsWith(CLASS_SUFFIX) && !path.contains("-");
  }

  static String removeSuffix(String path) {
    return path.substring(0, path.length() - CLASS_SUFFIX.length());
  }
}
