package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.hook.ApplicationCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keys that format 1 could store stay readable. Another declaration writes the same unit keys. */
class StoredKeyTest {
  private static final String MEMBERS =
      """
      record Name(String text) { %3$s }
      final Map<%1$s, Integer> counts = new HashMap<>(%2$s);
      public String drainCounts() {
        String text = "";
        for (var entries = counts.entrySet().iterator(); entries.hasNext(); entries.remove()) {
          var entry = entries.next();
          %1$s key = entry.getKey();
          text += key + "=" + entry.getValue();
        }
        return text + counts;
      }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          new ArrayList<>(List.of(7)) | List<Integer> | ArrayDeque<Integer> | [7]=1{}
          new HashSet<>(List.of(7)) | Set<Integer> | LinkedHashSet<Integer> | [7]=1{}
          new HashSet<>(List.of(7)) | Set<Integer> | SequencedSet<Integer> | [7]=1{}
          new HashMap<>(Map.of(7, 8)) | Map<Integer, Integer> | SequencedMap<Integer, Integer> | {7=8}=1{}
          """)
  void collectionKeyHasItsDeclaredType(
      String key, String writtenType, String declaredType, String expectedText) {
    assertThat(
            drainCounts(
                MEMBERS.formatted(writtenType, "Map.of(" + key + ", 1)", ""),
                MEMBERS.formatted(declaredType, "", "")))
        .isEqualTo(expectedText);
  }

  @Test
  void recordKeyWithAnExplicitEqualsCanBeIterated() {
    String equals = "public final boolean equals(Object other) { return other instanceof Name; }";
    assertThat(
            drainCounts(
                MEMBERS.formatted("Object", "Map.of(new Name(\"a\"), 1)", ""),
                MEMBERS.formatted("Object", "Map.of(0, new Name(\"\").hashCode())", equals)))
        .isEqualTo("Name[text=a]=1{}");
  }

  private static String drainCounts(String writerMembers, String readerMembers) {
    ApplicationCode reader =
        ApplicationLoader.loadClassFiles(
            SourceCompiler.compileSource(SourceCompiler.wrapMembers(readerMembers)));
    return new SubjectDriver(
            SourceCompiler.wrapMembers(writerMembers), _ -> new ApplicationRunner(reader))
        .commitCall("drainCounts");
  }
}
