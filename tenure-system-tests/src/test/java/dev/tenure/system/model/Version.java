package dev.tenure.system.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.schema.Schema;
import dev.tenure.system.deployment.ApplicationJars;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** A compiled version of the application, which concurrent seeds share. */
record Version(VersionTraits traits, CodeBundle bundle, Schema schema, ApplicationClient client) {
  private static final String CLASS_PATH =
      Stream.of(Ref.class, TenureClient.class, ApplicationClient.class)
          .map(type -> type.getProtectionDomain().getCodeSource().getLocation().getPath())
          .collect(Collectors.joining(":"));

  static Version compileVersion(VersionTraits traits, Path parentDirectory) {
    try {
      Path directory = Files.createTempDirectory(parentDirectory, "version");
      compileSource(ApplicationSource.generateSource(traits), directory);
      CodeBundle bundle = readBundle(directory);
      ClassLoader loader =
          new URLClassLoader(new URL[] {directory.toUri().toURL()}, Version.class.getClassLoader());
      return new Version(
          traits,
          bundle,
          ApplicationJars.createRunner(bundle).getApplication().code().getSchema(),
          (ApplicationClient) loader.loadClass("app.Client").getConstructor().newInstance());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot create the client of " + traits, e);
    }
  }

  private static void compileSource(String source, Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("Client.java"), source);
    String[] arguments = {
      "-proc:none", "-parameters", "-cp", CLASS_PATH, "-d", directory.toString(), file.toString()
    };
    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    int exitStatus = ToolProvider.getSystemJavaCompiler().run(null, messages, messages, arguments);
    assertThat(exitStatus).as("%s", messages).isZero();
  }

  private static CodeBundle readBundle(Path directory) throws IOException {
    Map<String, byte[]> classFiles = new TreeMap<>();
    try (Stream<Path> files = Files.list(directory.resolve("app"))) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString().replace(".class", "");
        if (!name.startsWith("Client")) {
          classFiles.put("app." + name, Files.readAllBytes(file));
        }
      }
    }
    return CodeBundle.of(classFiles);
  }
}
