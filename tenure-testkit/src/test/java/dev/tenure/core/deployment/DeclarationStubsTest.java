package dev.tenure.core.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.execution.VersionHistory;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.instrument.ApplicationLoader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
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

  @ParameterizedTest
  @ValueSource(strings = {"BASIC(Reminder::scheduleReminder)", "BASIC(new Reminder())"})
  void stubsKeepAFollowUpThatOnlyAnEnumConstantRefersTo(String constant) throws IOException {
    CodeBundle bundle =
        SourceBundles.compileSource(
            directory,
            """
            import dev.tenure.*;
            import java.util.function.Consumer;
            @Context public class Ledger {
              @Id final String id;
              public Ledger(String id) { this.id = id; }
              public void startPlan() { Plan.BASIC.action.accept(this); }
              public void sendReminder() {}
            }
            enum Plan {
              %s;
              final Consumer<Ledger> action;
              Plan(Consumer<Ledger> action) { this.action = action; }
            }
            class Reminder implements Consumer<Ledger> {
              public void accept(Ledger ledger) { scheduleReminder(ledger); }
              static void scheduleReminder(Ledger ledger) {
                Tenure.scheduleEvent(java.time.Duration.ofDays(1), Tenure.getRef(ledger), Ledger::sendReminder);
              }
            }
            """
                .formatted(constant),
            "-parameters");

    assertThat(encodeDescriptor(bundle, loadCode(DeclarationStubs.createBundle(bundle))))
        .isEqualTo(encodeDescriptor(bundle, loadCode(bundle)));
  }

  @Test
  void constantThatStubsCannotDescribeNeedsConfirmation() throws IOException {
    CodeBundle previous = compileConstant(1);
    SchemaDescriptor stored =
        SchemaDescriptor.decode(
            encodeDescriptor(previous, loadCode(DeclarationStubs.createBundle(previous))));
    CodeBundle changed = compileConstant(2);
    SchemaDescriptor next = SchemaDescriptor.decode(encodeDescriptor(changed, loadCode(changed)));
    Function<List<String>, SchemaDescriptor> evolveDescriptor =
        droppedNames ->
            stored.evolveTo(
                next,
                Confirmations.ofDrops(droppedNames),
                new CodeChanges(
                    ParameterOrderCheck.EMPTY,
                    ClassChanges.NONE,
                    List.of(),
                    /* mayLackConstants= */ true));

    assertThatThrownBy(() -> evolveDescriptor.apply(List.of("identity")))
        .hasMessageContaining("--drop Level.TOP");
    assertThat(evolveDescriptor.apply(List.of("identity", "Level.TOP")).getIdentities().constants())
        .isEqualTo(next.getIdentities().constants());
  }

  private CodeBundle compileConstant(int rank) throws IOException {
    return SourceBundles.compileSource(
        directory,
        """
        @dev.tenure.Context public class Ledger {
          @dev.tenure.Id final String id;
          Level level;
          public Ledger(String id) { this.id = id; level = Level.TOP; }
          public boolean isTop() { return level == Level.TOP; }
        }
        record Level(int rank) { static final Level TOP = new Level(%d); }
        """
            .formatted(rank),
        "-parameters");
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
      public int getFee() { return kind.getFee(); }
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
    return SourceBundles.compileSource(directory, createSource(bodies), namesOption);
  }
}
