package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Calls the methods of a generated class, as events and on the unrewritten class. Every result must
 * agree. The system property {@code tenure.differential.seeds} sets the number of programs.
 */
class StateDifferentialTest {
  private static final int VARIABLE_COUNT = 40;
  private static final int CALLS_PER_VARIABLE = 60;

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("tenure.differential.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void eventsAgreeWithPlainJava(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String members = new StateProgramGenerator(random).generateMembers(VARIABLE_COUNT);
    SubjectDriver driver = SubjectDriver.ofMembers(members);
    Object original = driver.createOriginal();

    for (int variable = 0; variable < VARIABLE_COUNT; variable++) {
      List<String> history = new ArrayList<>();
      for (int call = 0; call < CALLS_PER_VARIABLE; call++) {
        String methodName =
            "method"
                + (variable * StateProgramGenerator.METHODS_PER_VARIABLE
                    + random.nextInt(StateProgramGenerator.METHODS_PER_VARIABLE));
        int argument = random.nextInt(16);
        String expected = driver.callOriginal(original, methodName, argument);
        history.add(methodName + "(" + argument + ") = " + expected);
        String variableName = "v" + variable;
        assertThat(driver.commitCall(methodName, argument))
            .as(() ->
                describeFailure(members, variableName, methodName, history)
                    + driver.describeRejection(methodName, argument))
            .isEqualTo(expected)
            .doesNotStartWith("threw");
      }
    }
  }

  private static String describeFailure(
      String members, String variableName, String methodName, List<String> history) {
    List<String> lines =
        members
            .lines()
            .filter(line ->
                line.startsWith("public String")
                    ? line.contains(methodName + "(")
                    : line.matches(".*" + variableName + "\\b.*"))
            .toList();
    return String.join("\n", lines) + "\nafter " + history;
  }
}
