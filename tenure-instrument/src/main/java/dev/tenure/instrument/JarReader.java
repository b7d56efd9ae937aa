package dev.tenure.instrument;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Extracts the class files of a jar. */
final class JarReader {
  static final String CLASS_SUFFIX = ".class";

  private static final int MAX_TOTAL_CLASS_MIB = 64;

  private JarReader() {}

  /** Returns the class files by binary class name. */
  static Map<String, byte[]> readClassFiles(byte[] jarBytes) {
    Map<String, byte[]> classFiles = new TreeMap<>();
    int remainingBytes = MAX_TOTAL_CLASS_MIB << 20;
    try (ZipInputStream jar = new ZipInputStream(new ByteArrayInputStream(jarBytes))) {
      for (ZipEntry entry = jar.getNextEntry(); entry != null; entry = jar.getNextEntry()) {
        if (isClassFile(entry.getName())) {
          byte[] classFile = jar.readNBytes(remainingBytes + 1);
          remainingBytes -= classFile.length;
          if (remainingBytes < 0) {
            throw new InvalidApplicationException(
                List.of(
                    "the jar's class files exceed "
                        + MAX_TOTAL_CLASS_MIB
                        + " MiB; leave out the libraries that contexts do not use"));
          }
          classFiles.put(removeSuffix(entry.getName()).replace('/', '.'), classFile);
        }
      }
    } catch (IOException e) {
      throw new InvalidApplicationException("the jar is corrupt: " + e.getMessage(), e);
    }
    if (classFiles.isEmpty()) {
      throw new InvalidApplicationException(
          List.of("the file is not a jar, or has no class files"));
    }
    return classFiles;
  }

  /** Excludes {@code module-info}, {@code package-info} and everything under {@code META-INF}. */
  static boolean isClassFile(String path) {
    return path.endsWith(CLASS_SUFFIX) && !path.contains("-");
  }

  static String removeSuffix(String path) {
    return path.substring(0, path.length() - CLASS_SUFFIX.length());
  }
}
