package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a stored collection may be compared with {@code ==} only if {@code equals} decides. */
class EqualsShortcutTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return tags == DEFAULT && id.equals(id);",
        "return tags == DEFAULT || id.equals(null);",
        "return tags == DEFAULT || tags.equals(List.of());",
        "return tags != DEFAULT && tags.equals(DEFAULT);",
        "if (tags == DEFAULT) return false; return tags.equals(DEFAULT);",
        "Object first = tags; if (first == DEFAULT) return true; first = id; return first.equals(DEFAULT);",
        "return tags == DEFAULT || (tags instanceof Set && tags.equals(DEFAULT));",
        "return tags == DEFAULT || (tags instanceof Set && tags instanceof List && tags.equals(DEFAULT));",
        "return tags == DEFAULT || (!(tags instanceof List) && tags.equals(DEFAULT));",
        "Object other = id; return tags == DEFAULT || (other instanceof List && tags.equals(DEFAULT));",
        "if (tags == DEFAULT) return true; Object other = tags; other = id; return other.equals(DEFAULT);",
        "Object other = null; if (tags != DEFAULT) { other = tags; if (!other.equals(DEFAULT)) return false; } return other == null;"
      })
  void comparisonThatDecidesTheResultIsRejected(String body) {
    assertThatThrownBy(() -> runMethod(body)).hasMessageContaining("compare them with equals");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return tags == DEFAULT || DEFAULT.equals(tags);",
        "return tags == DEFAULT || Objects.equals(tags, DEFAULT);",
        "return (tags == DEFAULT || (tags != null && tags.equals(DEFAULT))) && id.equals(id);",
        "if (tags == DEFAULT) return true; if (tags == null || null == DEFAULT) return false; return tags.equals(DEFAULT);",
        "if (tags != DEFAULT && !tags.equals(DEFAULT)) return false; return true;",
        "return tags == DEFAULT ? true : tags.equals(DEFAULT);",
        "Object first; return (first = tags) == DEFAULT || ((List<?>) first).equals(DEFAULT);",
        "Object[] all = {tags, DEFAULT}; int index = 0; return all[index] == all[index + 1] || all[index].equals(all[index + 1]);",
        "Object other = DEFAULT; return tags == other || (tags instanceof List && other instanceof List && tags.equals(other));",
        "return tags == DEFAULT || (tags instanceof List<?> list && list.equals(DEFAULT));",
        "if (tags == DEFAULT) return true; if (!(tags instanceof List<?> list)) return false; return DEFAULT.equals(list);",
        "if (tags == DEFAULT) return true; List<?> list = (List<?>) tags; return list != null && list.equals(DEFAULT);"
      })
  void shortcutIsAccepted(String body) {
    assertThat(runMethod(body)).isEqualTo(true);
  }

  @Test
  void shortcutBeforeATypeTestIsAccepted() {
    String body =
        "if (tags == DEFAULT) { return true; } if (!(tags instanceof List)) { return false; } return DEFAULT.equals(tags);";

    assertThatCode(() -> assertThat(runMethod(body)).isEqualTo(true)).doesNotThrowAnyException();
  }

  private Object runMethod(String body) {
    String members =
        """
        static final List<Integer> DEFAULT = List.of(1);
        Object tags = DEFAULT;
        public boolean compareTags() { %s }
        """
            .formatted(body);
    CompiledVersion version = new CompiledVersion(directory, "", members, "");
    return version.call(version.startCluster(1), "compareTags");
  }
}
