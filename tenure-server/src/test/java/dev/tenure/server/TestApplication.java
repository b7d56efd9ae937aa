package dev.tenure.server;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** The application that the server's real-process tests run. */
public final class TestApplication {
  private TestApplication() {}

  /** Writes the application's jar into {@code directory}, and returns its path. */
  public static Path writeJar(Path directory) throws IOException {
    return writeJar(directory, List.of(Account.class));
  }

  /** Writes a jar of {@code classes} into {@code directory}, and returns its path. */
  public static Path writeJar(Path directory, List<Class<?>> classes) throws IOException {
    Path jar = directory.resolve("application.jar");
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
      for (Class<?> type : classes) {
        String entryName = type.getName().replace('.', '/') + ".class";
        try (InputStream input = type.getResourceAsStream("/" + entryName)) {
          output.putNextEntry(new JarEntry(entryName));
          input.transferTo(output);
        }
      }
    }
    return jar;
  }
}
