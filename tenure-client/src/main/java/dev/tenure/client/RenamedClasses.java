package dev.tenure.client;

import dev.tenure.StoredAs;
import dev.tenure.core.value.ClassFiles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/**
 * Finds a client's classes by their {@link StoredAs} names, which a node of any version sends. The
 * jar is read once, when an outcome first names a class that the client lacks. Thread-safe.
 */
final class RenamedClasses {
  /** The binary names by stored name, for the jar or directory of a class. */
  private static final ClassValue<Map<String, String>> CLASS_NAMES =
      new ClassValue<>() {
        @Override
        protected Map<String, String> computeValue(Class<?> member) {
          return readCodeSource(member.getProtectionDomain().getCodeSource());
        }
      };

  private RenamedClasses() {}

  /**
   * Returns the class with {@code storedName} in the jar or directory of {@code member}, if any.
   */
  static @Nullable Class<?> findClass(Class<?> member, String storedName) {
    String name = CLASS_NAMES.get(member).get(storedName);
    try {
      return name == null ? null : Class.forName(name, false, member.getClassLoader());
    } catch (ClassNotFoundException unused) {
      return null;
    }
  }

  private static Map<String, String> readCodeSource(@Nullable CodeSource source) {
    Map<String, String> classNames = new HashMap<>();
    if (source == null || source.getLocation() == null) {
      return classNames;
    }
    URL location = source.getLocation();
    try {
      if (!location.getProtocol().equals("file")) {
        // An executable jar nests its classes and libraries. The connection caches the open jar.
        if (location.openConnection() instanceof JarURLConnection connection) {
          readJar(connection.getJarFile(), classNames);
        }
      } else if (Files.isDirectory(Path.of(location.toURI()))) {
        readDirectory(Path.of(location.toURI()), classNames);
      } else {
        try (JarFile jar = new JarFile(new File(location.toURI()))) {
          readJar(jar, classNames);
        }
      }
    } catch (IOException | URISyntaxException unused) {
      // The outcome then decodes as that of a class which the client lacks.
      return Map.of();
    }
    return classNames;
  }

  private static void readJar(JarFile jar, Map<String, String> classNames) throws IOException {
    for (JarEntry entry : Collections.list(jar.entries())) {
      if (entry.getName().endsWith(".class")) {
        try (InputStream input = jar.getInputStream(entry)) {
          addStoredName(input.readAllBytes(), classNames);
        }
      }
    }
  }

  private static void readDirectory(Path root, Map<String, String> classNames) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        addStoredName(Files.readAllBytes(file), classNames);
      }
    }
  }

  private static void addStoredName(byte[] classFile, Map<String, String> classNames) {
    ClassNode model = ClassFiles.parseClass(classFile, ClassReader.SKIP_CODE);
    Stream.ofNullable(model.visibleAnnotations)
        .flatMap(List::stream)
        .filter(annotation -> annotation.desc.equals(StoredAs.class.descriptorString()))
        .forEach(annotation ->
            classNames.put((String) annotation.values.get(1), model.name.replace('/', '.')));
  }
}
