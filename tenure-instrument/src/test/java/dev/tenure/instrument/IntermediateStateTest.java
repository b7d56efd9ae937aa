package dev.tenure.instrument;

import static dev.tenure.instrument.EventSteps.assertSameResults;
import static dev.tenure.instrument.EventSteps.commitSteps;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules about shared values and cycles apply to the state that plain Java would have. */
class IntermediateStateTest {
  private static final String NODE_CLASS =
      """
      @Context static class Node {
        @Id final String id;
        int[] values = {1};
        List<int[]> rows = new ArrayList<>(List.of(new int[] {2}));
        final Node[] slots = new Node[1];
        final ArrayList<Node> children = new ArrayList<>();
        final List<Node> members = new ArrayList<>();
        Node next;
        Node(String id) { this.id = id; }
      }
      Node first = new Node("a"), second = new Node("b");
      """;

  @Test
  void valuesMoveOutOfADeletedContext() {
    assertThat(
            commitSteps(
                NODE_CLASS,
                "Node old = first; first = null; second.values = old.values; second.rows = old.rows; Tenure.deleteContext(old); second.rows.add(new int[] {3}); return ++old.values[0];",
                "return second.values[0] + \" \" + second.rows.stream().map(row -> row[0]).toList();"))
        .containsExactly("2", "2 [2, 3]");
  }

  @Test
  void contextThatIsAdoptedInPlaceIsUsableDuringASwap() {
    assertThat(
            commitSteps(
                NODE_CLASS,
                "return new Node(\"c\").values[0] = 7;",
                """
                Node adopted = Tenure.findContext(Node.class, "c").get();
                int[] swapped = first.values;
                first.values = second.values;
                first.children.add(adopted);
                int value = adopted.values[0];
                second.values = swapped;
                return value;
                """))
        .containsExactly("7", "7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"second.next = first", "second.members.add(first)"})
  void edgeThatIsRemovedInPlaceClosesNoCycle(String reversal) {
    assertSameResults(
        NODE_CLASS,
        "first.slots[0] = second; return first.children.add(second);",
        "first.slots[0] = null; first.children.clear(); " + reversal + "; return first.children;",
        "return second.next == first || second.members.contains(first);");
  }

  @Test
  void edgeThatRemainsClosesACycle() {
    assertThat(
            commitSteps(
                NODE_CLASS,
                "first.slots[0] = second; return first.children.add(second);",
                "first.slots[0] = null; try { second.next = first; } catch (OwnershipException e) { return second.next; } return 0;",
                "first.children.clear(); second.next = first; return first.slots[0];"))
        .containsExactly("true", "null", "null");
  }
}
