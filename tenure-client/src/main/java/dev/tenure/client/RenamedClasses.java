package dev.tenure.client;

import dev.tenure.StoredAs;
import dev.tenure.core.value.ClassFiles;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    if (source == null
        || source.getLocation() == null
        || !source.getLocation().getProtocol().equals("file")) {
      return Map.of();
    }
    try {
      Path location = Path.of(source.getLocation().toURI());
      if (Files.isDirectory(location)) {
        return readClassFiles(location);
      }
      try (FileSystem jar = FileSystems.newFileSystem(location)) {
        return readClassFiles(jar.getPath("/"));
      }
    } catch (IOException | URISyntaxException unused) {
      // The outcome then decodes as that of a class which the client lacks.
      return Map.of();
    }
  }

  private static Map<String, String> readClassFiles(Path root) throws IOException {
    Map<String, String> classNames = new HashMap<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        ClassNode model = ClassFiles.parseClass(Files.readAllBytes(file), ClassReader.SKIP_CODE);
        Stream.ofNullable(model.visibleAnnotations)
            .flatMap(List::stream)
            .filter(annotation -> annotation.desc.equals(StoredAs.class.descriptorString()))
            .forEach(annotation ->
                classNames.put((String) annotation.values.get(1), model.name.replace('/', '.')));
      }
    }
    return classNames;
  }
}
