package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deployments that add a field to the class of a part of a static constant. */
class ConstantPartsTest {
  private static final String ACCOUNT =
      """
      interface Part {}
      record Label(String text) implements Part {}
      record Box<T>(T content) {}
      static final class State { final %s part = %s; }
      static final State CLOSED = new State();
      State state = CLOSED;
      public boolean isClosed() { return state == CLOSED; }
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Label       | new Label("a")
          Part        | new Label("a")
          Object      | new Label("a")
          List<Label> | List.of(new Label("a"))
          Box<Label>  | new Box<>(new Label("a"))
          """)
  void addedFieldNeedsConfirmationUnlessItIsNull(String type, String part) {
    String members = ACCOUNT.formatted(type, part);
    String extended = members.replace("String text", "String text, String language");
    CompiledVersion first = compileVersion(members);
    SimulatedCluster cluster = first.startCluster(1);

    assertThat(compileVersion(extended.replace("\"a\"", "\"a\", \"en\"")).tryDeploy(cluster))
        .contains("--drop Account.CLOSED");

    CompiledVersion second = compileVersion(extended.replace("\"a\"", "\"a\", null"));
    if (type.equals("Object")) {
      // A location that is declared Object may hold a set, whose elements would change.
      assertThat(second.tryDeploy(cluster))
          .contains("--drop Label.language")
          .doesNotContain("Account.CLOSED");
      second.deploy(cluster, "Label.language");
    } else {
      second.deploy(cluster);
    }
    assertThat(first.call(cluster, "isClosed")).isEqualTo(true);
  }

  @Test
  void referencedContextIsNoPartOfAConstant() {
    String members = ACCOUNT.formatted("Ref<Account>", "Ref.of(Account.class, \"a\")");

    assertThat(
            compileVersion(members.replace("\"a\"", "\"b\"") + "int count;")
                .tryDeploy(compileVersion(members).startCluster(1)))
        .contains("--drop Account.CLOSED");
    compileVersion(members + "int count;").deploy(compileVersion(members).startCluster(1));
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
