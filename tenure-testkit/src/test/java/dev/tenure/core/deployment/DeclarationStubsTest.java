package dev.tenure.core.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.core.execution.VersionHistory;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.instrument.ApplicationLoader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An application that does not load has the same descriptor as one that does. */
class DeclarationStubsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void stubsDescribeAnApplicationThatDoesNotLoad(int defectIndex) throws IOException {
    Object[] bodies = {"", "", "", "", ""};
    CodeBundle valid = compileBundle(bodies);
    bodies[defectIndex] = "java.util.Currency.getInstance(\"EUR\");".repeat(9_000);
    CodeBundle oversized = compileBundle(bodies);
    assertThatThrownBy(() -> loadCode(oversized)).hasMessageContaining("exceeds 64 KiB");

    assertThat(encodeDescriptor(oversized, loadCode(DeclarationStubs.createBundle(oversized))))
        .isEqualTo(encodeDescriptor(valid, loadCode(valid)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void stubsDescribeAnApplicationWithAnInvalidShortMethod(int defectIndex) throws IOException {
    Object[] bodies = {"", "", "", "", ""};
    CodeBundle valid = compileBundle(bodies);
    bodies[defectIndex] = "Thread.yield();";
    CodeBundle invalid = compileBundle(bodies);

    assertThatThrownBy(() -> loadCode(invalid)).hasMessageContaining("Thread");
    assertThat(encodeDescriptor(invalid, loadCode(DeclarationStubs.createBundle(invalid))))
        .isEqualTo(encodeDescriptor(valid, loadCode(valid)));
  }

  @Test
  void stubsKeepTheParameterNamesOfDebugInformation() throws IOException {
    CodeBundle bundle =
        compileBundle(new Object[] {"", "long sum = count; sum++;", "", "", ""}, "-g");

    assertThat(encodeDescriptor(bundle, loadCode(DeclarationStubs.createBundle(bundle))))
        .isEqualTo(encodeDescriptor(bundle, loadCode(bundle)));
  }

  private static String createSource(Object[] bodies) {
    return """
    @dev.tenure.Context public class Ledger {
      @dev.tenure.Id final String id;
      Object note;
      Kind kind;
      public Ledger(String id) { this.id = id; %1$s }
      public void fill(int count) { note = new Note(count); %2$s }
      public void label(String text) { note = java.util.Optional.of(text).map(Label::new).get(); }
      static { %3$s }
    }
    record Note(int count) {}
    record Label(String text) {}
    enum Kind {
      CASH(new Note(1)) { int getFee() { return 0; } },
      CARD(new Note(2)) { int getFee() { %4$s return 1; } };
      final Note note;
      Kind(Note note) { this.note = note; %5$s }
      abstract int getFee();
    }
    """
        .formatted(bodies);
  }

  private static ApplicationCode loadCode(CodeBundle bundle) {
    return ApplicationLoader.loadClassFiles(bundle.extractClassFiles());
  }

  private static byte[] encodeDescriptor(CodeBundle bundle, ApplicationCode code) {
    return SchemaDescriptor.of(Application.of(bundle, code, VersionHistory.EMPTY)).encode();
  }

  private CodeBundle compileBundle(Object[] bodies) throws IOException {
    return compileBundle(bodies, "-parameters");
  }

  private CodeBundle compileBundle(Object[] bodies, String namesOption) throws IOException {
    Path source = Files.writeString(directory.resolve("Ledger.java"), createSource(bodies));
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
