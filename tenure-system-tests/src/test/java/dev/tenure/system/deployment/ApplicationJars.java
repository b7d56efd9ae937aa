package dev.tenure.system.deployment;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packages a test class and its nested classes as an application. */
public final class ApplicationJars {
  private ApplicationJars() {}

  public static Map<String, byte[]> readClassFiles(Class<?> outerClass) {
    Map<String, byte[]> classFiles = new TreeMap<>();
    for (Class<?> type : outerClass.getNestMembers()) {
      try (InputStream input =
          type.getClassLoader().getResourceAsStream(getEntryName(type.getName()))) {
        classFiles.put(type.getName(), input.readAllBytes());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return classFiles;
  }

  static Path writeJar(Class<?> outerClass, Path directory) throws IOException {
    Path jarFile = directory.resolve(outerClass.getSimpleName() + ".jar");
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile))) {
      for (Map.Entry<String, byte[]> classFile : readClassFiles(outerClass).entrySet()) {
        jar.putNextEntry(new JarEntry(getEntryName(classFile.getKey())));
        jar.write(classFile.getValue());
      }
    }
    return jarFile;
  }

  private static String getEntryName(String className) {
    return className.replace('.', '/') + ".class";
  }
}
