package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.run.RunResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StepLimitTest {
  private static final SubjectDriver DRIVER =
      SubjectDriver.ofMembers(
          """
          final Map<String, Integer> counts = new HashMap<>();
          public void loop() { while (true) {} }
          public void catchAbort() { while (true) { try { loop(); } catch (Throwable e) {} } }
          public int returnFromFinally() { try { loop(); } finally { return 1; } }
          static int descend() { return descend() + 1; }
          public int recurse() { return descend(); }
          public int catchStackOverflow() { try { return recurse(); } catch (StackOverflowError e) { return 0; } }
          public long generateForever() { return Stream.generate(Object::new).filter(Objects::isNull).count(); }
          public long iterateForever() { return Stream.iterate(1, UnaryOperator.identity()).count(); }
          public long listAllDates() { return LocalDate.MIN.datesUntil(LocalDate.MAX).distinct().count(); }
          public int drawForever() { return Tenure.getRandom().ints(0, 2).distinct().limit(3).sum(); }
          public int allocateHugeArray() { return new long[Integer.MAX_VALUE - 8].length; }
          public void doubleString() { for (String text = "x"; ; text += text) {} }
          public void doubleList() { for (List<Integer> list = new ArrayList<>(List.of(1)); ; list.addAll(list)) {} }

          public int sumRange() { return IntStream.range(0, 10_000).sum(); }
          public boolean matchPattern() { try { return id.matches("(s|){999}.*"); } catch (Throwable e) { return false; } }
          public String repeatByReference() { IntFunction<String> repeater = id::repeat; return repeater.apply(20_000); }

          public List<String> useCheapCalls() {
            counts.merge(id + Math.max(1, counts.size()), 1, Integer::sum);
            List<String> keys = new ArrayList<>(counts.keySet());
            keys.sort(Comparator.naturalOrder());
            return List.copyOf(keys);
          }
          """);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "loop",
        "catchAbort",
        "returnFromFinally",
        "recurse",
        "catchStackOverflow",
        "generateForever",
        "iterateForever",
        "listAllDates",
        "drawForever",
        "allocateHugeArray",
        "doubleString",
        "doubleList"
      })
  void runawayCodeIsAborted(String methodName) {
    assertThat(DRIVER.runMethod(true, methodName)).isEqualTo(RunResult.Incomplete.NEEDS_WORKER);
    assertThat(DRIVER.runMethod(false, methodName)).isInstanceOf(RunResult.LimitExceeded.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sumRange", "matchPattern", "repeatByReference"})
  void longLibraryCallLeavesTheEventLoop(String methodName) {
    assertThat(DRIVER.runMethod(true, methodName)).isEqualTo(RunResult.Incomplete.NEEDS_WORKER);
    assertThat(DRIVER.planCall(methodName).outcome())
        .isEqualTo(DRIVER.callOriginal(DRIVER.createOriginal(), methodName));
  }

  @Test
  void cheapLibraryCallsStayOnTheEventLoop() {
    assertThat(DRIVER.runMethod(true, "useCheapCalls"))
        .isInstanceOfSatisfying(
            RunResult.Planned.class, planned -> assertThat(planned.isRejected()).isFalse());
  }
}
