package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.instrument.ApplicationLoader;
import org.junit.jupiter.api.Test;

/** A context should be able to call a harmless method of a library that also has others. */
class BundledLibraryTest {
  static final class Texts {
    private Texts() {}

    static String quote(String text) {
      return "'" + text + "'";
    }

    static String appendLineSeparator(String text) {
      return text + System.getProperty("line.separator");
    }
  }

  @Context
  public static class Label {
    @Id private final String id;

    public Label(String id) {
      this.id = id;
    }

    public String getText() {
      return Texts.quote(id);
    }
  }

  @Test
  @ExpectedFailure(message = "uses java.lang.System.getProperty")
  void methodThatNoEventCanCallIsNotChecked() {
    assertThat(ApplicationLoader.loadClasses(Label.class).getSchema().getClasses()).hasSize(1);
  }
}
