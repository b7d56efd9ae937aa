package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.core.hook.ApplicationCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.zip.ZipEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    return createJar(classFiles, new Manifest());
  }

  private static byte[] createJar(Map<String, byte[]> classFiles, Manifest manifest)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JarOutputStream jar = new JarOutputStream(bytes, manifest)) {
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
  void rejectsFilesThatAreNotJarsOfClasses(@TempDir Path directory) throws IOException {
    byte[] jarWithBadClass = createJar(Map.of("app.Broken", new byte[] {1, 2, 3}));

    assertThatThrownBy(() -> loadJar(directory, new byte[] {1, 2, 3}))
        .hasMessageContaining("not a jar");
    assertThatThrownBy(() -> loadJar(directory, jarWithBadClass))
        .hasMessageContaining("app/Broken.class is not a class file");
  }

  @Test
  void namesWhatToDeployInPlaceOfASpringBootJar(@TempDir Path directory) throws IOException {
    byte[] bootJar = createJar(Map.of("BOOT-INF.classes.app.Subject", new byte[0]));

    assertThatThrownBy(() -> loadJar(directory, bootJar))
        .hasMessageContainingAll("Spring Boot jar", "NAME.jar.original");
  }

  @Test
  void rejectsAJarThatIsTruncatedAnywhere(@TempDir Path directory) throws IOException {
    byte[] jar = createJar(SourceCompiler.compileSource(SourceCompiler.wrapMembers("")));

    for (int length = 0; length < jar.length; length++) {
      byte[] truncatedJar = Arrays.copyOf(jar, length);
      assertThatThrownBy(() -> loadJar(directory, truncatedJar))
          .hasMessageContaining("the jar is corrupt");
    }
  }

  @Test
  void namesTheReasonOfAnUnreadableJar(@TempDir Path directory) {
    assertThatThrownBy(() -> ApplicationLoader.loadJar(directory.resolve("app.jar")))
        .hasMessageEndingWith("app.jar: it does not exist");
    assertThatThrownBy(() -> ApplicationLoader.loadJar(directory))
        .hasMessageContaining("directory");
  }

  @Test
  void rejectsAClassWithAWrongChecksum(@TempDir Path directory) throws IOException {
    byte[] jar = createJar(SourceCompiler.compileSource(SourceCompiler.wrapMembers("")));
    String text = new String(jar, StandardCharsets.ISO_8859_1);
    // The checksum is 4 bytes into the data descriptor, and 16 into the central directory's header.
    jar[text.lastIndexOf("PK\7\10") + 4]++;
    jar[text.lastIndexOf("PK\1\2") + 16]++;

    assertThatThrownBy(() -> loadJar(directory, jar)).hasMessageContaining("the jar is corrupt");
  }

  @ParameterizedTest
  @CsvSource({"true, Version21", "false, Base"})
  void multiReleaseJarSuppliesTheClassesForJava25(
      boolean isMultiRelease, String expectedName, @TempDir Path directory) throws IOException {
    Map<String, byte[]> entries = new TreeMap<>();
    Map.of(
            "",
            "Base",
            "META-INF/versions/17/",
            "Version17",
            "META-INF/versions/21/",
            "Version21",
            "META-INF/versions/26/",
            "Version26")
        .forEach((prefix, name) ->
            SourceCompiler.compileSource(
                    SourceCompiler.wrapMembers(name + " value;") + "record " + name + "() {}")
                .forEach((className, classFile) -> entries.put(prefix + className, classFile)));
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.MULTI_RELEASE, String.valueOf(isMultiRelease));

    assertThat(loadJar(directory, createJar(entries, manifest)).getClasses())
        .extracting(Class::getSimpleName)
        .containsExactlyInAnyOrder("Subject", expectedName);
  }

  private static ApplicationCode loadJar(Path directory, byte[] jar) throws IOException {
    return ApplicationLoader.loadJar(Files.write(directory.resolve("app.jar"), jar));
  }
}
