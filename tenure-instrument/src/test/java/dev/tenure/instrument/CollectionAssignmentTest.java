package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A collection field and the collection that was assigned to it are one object, as in Java. */
class CollectionAssignmentTest {
  private final SubjectDriver driver =
      SubjectDriver.ofMembers(
          """
          private List<Integer> list = new ArrayList<>();
          private List<Integer> otherList = new ArrayList<>();
          private Deque<Integer> deque = new ArrayDeque<>();
          private Set<String> set = new HashSet<>();
          private Map<String, List<Integer>> map = new HashMap<>();

          public String describeState() { return "" + list + otherList + deque + set + map; }
          public String modifyField() {
            List<Integer> source = new ArrayList<>();
            list = source;
            list.add(1);
            return "" + source;
          }
          public String modifySource() {
            Deque<Integer> source = deque = new ArrayDeque<>();
            source.push(1);
            source.push(2);
            return "" + deque;
          }
          public String revertSource() {
            Set<String> source;
            set = source = new HashSet<>();
            source.add("a");
            String text = "" + set;
            source.clear();
            return text;
          }
          public String replaceEqualValue() {
            Map<String, List<Integer>> source = new HashMap<>(Map.of("a", new ArrayList<>()));
            map = list.isEmpty() ? source : new HashMap<>();
            source.put("a", new ArrayList<>());
            map.get("a").add(1);
            return "" + source;
          }
          public String moveSource() {
            List<Integer> source = new ArrayList<>();
            list = source;
            list.add(1);
            list = new ArrayList<>();
            otherList = source;
            return describeState();
          }
          public String modifyImmutableSource() {
            List<Integer> source = List.of(1);
            list = source;
            try {
              return "" + list.add(2);
            } catch (UnsupportedOperationException e) {
              return "unsupported";
            }
          }
          public void shareSource() { list = otherList = new ArrayList<>(); }
          public String iterateNewSet() {
            set = new HashSet<>();
            set.addAll(List.of("b", "a"));
            return "" + set;
          }
          """);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "modifyField",
        "modifySource",
        "revertSource",
        "replaceEqualValue",
        "moveSource",
        "modifyImmutableSource"
      })
  void resultAndStateEqualThoseOfTheOriginalClass(String methodName) {
    Object original = driver.createOriginal();
    assertThat(driver.commitCall(methodName)).isEqualTo(driver.callOriginal(original, methodName));
    assertThat(driver.commitCall("describeState"))
        .isEqualTo(driver.callOriginal(original, "describeState"));
  }

  @Test
  void sourceThatStaysInTwoFieldsIsRejected() {
    assertThat(driver.planCall("shareSource").outcome())
        .matches("threw .*(InvalidValue|IllegalArgument)Exception");
  }

  @Test
  void newCollectionIsTrackedAtOnceAndIteratesInKeyOrder() {
    assertThat(driver.commitCall("iterateNewSet")).isEqualTo("[a, b]");
  }
}
