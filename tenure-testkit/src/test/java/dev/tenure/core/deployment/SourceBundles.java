package dev.tenure.core.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Compiles test applications whose public class is {@code Ledger}. */
final class SourceBundles {
  private SourceBundles() {}

  static CodeBundle compileSource(Path directory, String sourceText, String namesOption)
      throws IOException {
    Path source = Files.writeString(directory.resolve("Ledger.java"), sourceText);
    String classPath = Context.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    namesOption,
                    "-cp",
                    classPath,
                    source.toString()))
        .isZero();
    Map<String, byte[]> classFiles = new TreeMap<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(file -> !file.equals(source)).toList()) {
        classFiles.put(
            file.getFileName().toString().replace(".class", ""), Files.readAllBytes(file));
      }
    }
    return CodeBundle.of(classFiles);
  }
}
