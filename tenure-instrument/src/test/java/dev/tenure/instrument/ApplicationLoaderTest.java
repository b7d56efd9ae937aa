package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.jar.JarOutputStream;
import java.util.zip.ZipEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationLoaderTest {
  @Context
  static class Shelf {
    private static final Book FIRST_BOOK = new Book("a private constructor needs the nest host");

    @Id final String id;
    final String firstTitle = FIRST_BOOK.title();

    Shelf(String id) {
      assert !id.isEmpty();
      this.id = id;
    }
  }

  private record Book(String title) {}

  private static byte[] createJar(Map<String, byte[]> classFiles) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JarOutputStream jar = new JarOutputStream(bytes)) {
      for (Map.Entry<String, byte[]> classFile : classFiles.entrySet()) {
        jar.putNextEntry(new ZipEntry(classFile.getKey().replace('.', '/') + ".class"));
        jar.write(classFile.getValue());
      }
    }
    return bytes.toByteArray();
  }

  @Test
  void loadsNestedContextsWithoutTheCodeOfTheEnclosingClass() {
    List<Class<?>> classes =
        ApplicationLoader.loadClasses(ApplicationLoaderTest.class).getClasses();

    assertThat(classes).extracting(Class::getSimpleName).containsExactly("Book", "Shelf");
    assertThat(classes).doesNotContain(Shelf.class);
  }

  @Test
  void loadsAPackageFromADirectoryOrAJar(@TempDir Path directory) throws Exception {
    Path jarFile =
        Files.write(
            directory.resolve("my app.jar"),
            createJar(SourceCompiler.compileSource(SourceCompiler.wrapMembers(""))));

    assertThat(ApplicationLoader.loadPackage(Book.class).getClasses())
        .extracting(Class::getSimpleName)
        .contains("Shelf");
    try (URLClassLoader loader = new URLClassLoader(new URL[] {jarFile.toUri().toURL()})) {
      assertThat(ApplicationLoader.loadPackage(loader.loadClass("app.Subject")).getClasses())
          .extracting(Class::getName)
          .containsExactly("app.Subject");
    }
  }

  @Test
  void ignoresClientCodeInTheJar(@TempDir Path directory) throws IOException {
    String source =
        SourceCompiler.wrapMembers("")
            + "class Main { static void main() { System.out.println(Subject.class); } }";
    Path jarFile =
        Files.write(directory.resolve("app.jar"), createJar(SourceCompiler.compileSource(source)));

    assertThat(ApplicationLoader.loadJar(jarFile).getClasses())
        .extracting(Class::getName)
        .containsExactly("app.Subject");
  }

  @Test
  void rejectsFilesThatAreNotJarsOfClasses() throws IOException {
    byte[] jarWithBadClass = createJar(Map.of("app.Broken", new byte[] {1, 2, 3}));
    byte[] truncatedJar =
        Arrays.copyOf(createJar(SourceCompiler.compileSource(SourceCompiler.wrapMembers(""))), 100);

    assertThatThrownBy(() -> ApplicationLoader.loadJar(new byte[] {1, 2, 3}))
        .hasMessageContaining("not a jar");
    assertThatThrownBy(() -> ApplicationLoader.loadJar(jarWithBadClass))
        .hasMessageContaining("app/Broken.class is not a class file");
    assertThatThrownBy(() -> ApplicationLoader.loadJar(truncatedJar))
        .hasMessageContaining("the jar is corrupt");
  }
}
