package dev.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.StoredAs;
import java.io.InputStream;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RenamedClassesTest {
  @StoredAs("shop.Bill")
  record Invoice(long cents) {}

  @Test
  void classIsFoundInADirectoryWithinAJar(@TempDir Path directory) throws Exception {
    Path jarFile = directory.resolve("service.jar");
    String resourceName = Invoice.class.getName().replace('.', '/') + ".class";
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jarFile));
        InputStream classFile = Invoice.class.getResourceAsStream("/" + resourceName)) {
      output.putNextEntry(new JarEntry("BOOT-INF/classes/"));
      output.putNextEntry(new JarEntry("BOOT-INF/classes/" + resourceName));
      classFile.transferTo(output);
    }
    URL location = URI.create("jar:" + jarFile.toUri() + "!/BOOT-INF/classes/").toURL();

    try (URLClassLoader loader = new URLClassLoader(new URL[] {location}, null)) {
      Class<?> invoiceClass = loader.loadClass(Invoice.class.getName());
      // A failure cannot print the class, since the jar lacks its enclosing one.
      assertThat(invoiceClass.equals(RenamedClasses.findClass(invoiceClass, "shop.Bill")))
          .as("the class is found by its stored name")
          .isTrue();
    }
  }
}
