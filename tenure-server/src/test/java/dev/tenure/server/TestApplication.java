package dev.tenure.server;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** The application that the server's real-process tests run. */
public final class TestApplication {
  private TestApplication() {}

  /** Writes the application's jar into {@code directory}, and returns its path. */
  public static Path writeJar(Path directory) throws IOException {
    Path jar = directory.resolve("application.jar");
    String entryName = Account.class.getName().replace('.', '/') + ".class";
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar));
        InputStream input = Account.class.getResourceAsStream("/" + entryName)) {
      output.putNextEntry(new JarEntry(entryName));
      input.transferTo(output);
    }
    return jar;
  }
}
