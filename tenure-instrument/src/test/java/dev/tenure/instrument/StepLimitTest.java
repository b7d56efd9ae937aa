package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.run.RunResult;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "text.startsWith(\"ab\", index)",
        "text.substring(index, index + 1)",
        "text.equals(\"a\")",
        "System.arraycopy(numbers, index, numbers, 0, 1)",
        "Arrays.binarySearch(numbers, index)",
        "list.addAll(List.of(index))",
        "list.remove(list.size() - 1)",
        "Collections.swap(list, 0, index)",
        "queue.remove()"
      })
  void shortCallOnALargeOperandDoesNotExhaustTheSteps(String call) {
    EventSteps.assertSameResults(
        "",
        """
        String text = "a".repeat(10_000);
        int[] numbers = new int[10_000];
        List<Integer> list = new ArrayList<>(Collections.nCopies(10_000, 0));
        Queue<Integer> queue = new ArrayDeque<>(list);
        for (int index = 0; index < 10_000; index++) %s;
        return list.size() + queue.size();
        """
            .formatted(call));
  }

  @Test
  void privateHelperRecursesBeyondTheLimitOfNestedCalls() {
    EventSteps.assertSameResults(
        "private int sum(int depth) { return depth == 0 ? 0 : depth + sum(depth - 1); }",
        "return sum(1_500);");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "sum = new BigDecimal(\"0.5\"); | 4000",
        "sum = sum.add(sum.multiply(new BigDecimal(0))); | 1000"
      })
  void methodThatItsChecksWouldPushOverTheSizeLimitRunsOnAWorker(String statement, int count) {
    SubjectDriver driver =
        SubjectDriver.ofMembers(
            "public BigDecimal compute() { BigDecimal sum = new BigDecimal(\"0.5\"); "
                + statement.repeat(count)
                + " return sum; }");

    assertThat(driver.runMethod(true, "compute")).isEqualTo(RunResult.Incomplete.NEEDS_WORKER);
    assertThat(driver.commitCall("compute")).isEqualTo("0.5");
  }

  @Test
  void stackOverflowAtTheFirstUseOfACallSiteLeavesItUsable() throws Exception {
    SubjectDriver driver =
        SubjectDriver.ofMembers(
            """
            record Pair(int first, int second) {}
            static String descend(int depth, boolean prints) {
              return depth > 0 ? descend(depth - 1, prints) : prints ? new Pair(1, 2).toString() : "";
            }
            public String print(int depth, boolean prints) { return descend(depth, prints); }
            """);
    FutureTask<String> outcome =
        new FutureTask<>(() -> {
          int maxDepth = 0;
          for (int increment = 1 << 16; increment > 0; increment /= 2) {
            // The compiler shrinks the frames meanwhile.
            while (driver.runMethod(false, "print", maxDepth + increment, false)
                instanceof RunResult.Planned) {
              maxDepth += increment;
            }
          }
          while (maxDepth > 0
              && driver.runMethod(false, "print", maxDepth, true)
                  instanceof RunResult.LimitExceeded) {
            maxDepth = Math.max(0, maxDepth - 5);
          }
          return driver.commitCall("print", 0, true);
        });
    Thread.ofPlatform().stackSize(1 << 20).start(outcome);

    assertThat(outcome.get()).isEqualTo("Pair[first=1, second=2]");
  }
}
