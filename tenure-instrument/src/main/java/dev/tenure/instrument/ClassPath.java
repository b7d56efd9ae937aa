package dev.tenure.instrument;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds an application's class files on the class path. Directories and the jars of the given
 * classes count as the application; other jars are libraries.
 */
final class ClassPath {
  private final List<Class<?>> knownClasses;

  ClassPath(List<Class<?>> knownClasses) {
    this.knownClasses = knownClasses;
  }

  /**
   * Returns the internal names of the classes in the package and the location of {@code member}.
   */
  static List<String> listPackage(Class<?> member) {
    String packagePath = member.getPackageName().replace('.', '/');
    Path location = Path.of(URI.create(getLocation(member)));
    try {
      if (Files.isDirectory(location)) {
        return listClasses(location, packagePath);
      }
      try (FileSystem jar = FileSystems.newFileSystem(location)) {
        return listClasses(jar.getPath("/"), packagePath);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list the package of " + member.getName(), e);
    }
  }

  byte @Nullable [] findClassFile(String internalName) {
    return findClassFile(internalName, false);
  }

  /** Also searches the other jars, which the user will bundle with the application. */
  byte @Nullable [] findClassFileOrLibrary(String internalName) {
    return findClassFile(internalName, true);
  }

  /** Returns the internal names of the classes in the library jar that has {@code internalName}. */
  List<String> listLibraryClasses(String internalName) {
    URL url = findResource(internalName, true);
    if (url == null || findResource(internalName, false) != null) {
      return List.of();
    }
    try {
      // The connection shares the open jar with the class loader's other resources.
      return ((JarURLConnection) url.openConnection())
          .getJarFile().stream()
              .map(JarEntry::getName)
              .filter(JarReader::isClassFile)
              .map(JarReader::removeSuffix)
              .toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list the jar of " + url, e);
    }
  }

  private byte @Nullable [] findClassFile(String internalName, boolean searchesAllJars) {
    URL url = findResource(internalName, searchesAllJars);
    if (url == null) {
      return null;
    }
    try (InputStream input = url.openStream()) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + url, e);
    }
  }

  private @Nullable URL findResource(String internalName, boolean searchesAllJars) {
    for (Class<?> known : knownClasses) {
      URL url = known.getResource("/" + internalName + JarReader.CLASS_SUFFIX);
      if (url != null
          && (url.getProtocol().equals("file")
              || url.toString()
                  .startsWith(searchesAllJars ? "jar:" : "jar:" + getLocation(known)))) {
        return url;
      }
    }
    return null;
  }

  private static String getLocation(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation().toString();
  }

  private static List<String> listClasses(Path root, String packagePath) throws IOException {
    String prefix = packagePath.isEmpty() ? "" : packagePath + "/";
    try (Stream<Path> files = Files.list(root.resolve(packagePath))) {
      return files
          .map(file -> prefix + file.getFileName())
          .filter(JarReader::isClassFile)
          .map(JarReader::removeSuffix)
          .toList();
    }
  }
}
