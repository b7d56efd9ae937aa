package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.OwnershipException;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.instrument.ApplicationLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares events that change several edges with a plain graph. */
class MultiStepOwnershipTest {
  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Vertex.class);
  private static final int VERTEX_COUNT = 7;
  private static final List<Integer> INDEXES = IntStream.range(0, VERTEX_COUNT).boxed().toList();
  private static final Ref<Vertex> ROOT = Ref.of(Vertex.class, "root");

  /** A way to replace the members in one field. */
  enum Operation {
    ASSIGN_ARRAY("array", false),
    MODIFY_ARRAY("array", true),
    ASSIGN_PAIR("pair", false),
    MODIFY_PAIR("pair", true),
    ASSIGN_LIST("list", false),
    REFILL_LIST("finalList", false),
    ASSIGN_SET("set", false),
    PUT_ROW("rows", false),
    MODIFY_ROW("rows", true),
    MODIFY_SOURCE("list", true);

    final String fieldName;
    final boolean isInPlace;

    Operation(String fieldName, boolean isInPlace) {
      this.fieldName = fieldName;
      this.isInPlace = isInPlace;
    }
  }

  /** Makes a field of the vertex {@code owner} hold {@code members}, which are at most two. */
  record Step(int owner, Operation operation, List<Integer> members) {}

  static class Pair {
    @Nullable Vertex first;
    @Nullable Vertex second;

    Pair setMembers(Vertex[] members) {
      first = members[0];
      second = members[1];
      return this;
    }
  }

  @Context
  public static class Vertex {
    @Id private final String id;
    private final Vertex[] adopted = new Vertex[VERTEX_COUNT];
    private Vertex[] array = new Vertex[2];
    private Pair pair = new Pair();
    List<Vertex> list = new ArrayList<>();
    final List<Vertex> finalList = new ArrayList<>();
    Set<Vertex> set = new HashSet<>();
    private final Map<String, Vertex[]> rows = new HashMap<>();

    public Vertex(String id) {
      this.id = id;
      rows.put(id, new Vertex[2]);
    }

    /**
     * Opens the vertices in {@code order}, and returns the indexes of the steps that threw.
     *
     * @throws IllegalStateException with those indexes as its message, if {@code isDryRun}
     */
    public String applySteps(List<Integer> order, List<Step> steps, boolean isDryRun) {
      order.forEach(Vertex::findVertex);
      StringBuilder failedIndexes = new StringBuilder();
      for (int index = 0; index < steps.size(); index++) {
        Step step = steps.get(index);
        try {
          adoptVertex(step.owner()).applyStep(step);
        } catch (OwnershipException _) {
          failedIndexes.append('[').append(index).append(']');
        }
      }
      Arrays.fill(adopted, null);
      if (isDryRun) {
        throw new IllegalStateException(failedIndexes.toString());
      }
      return failedIndexes.toString();
    }

    /** Changes 0 -> 1 -> 2 into 2 -> 0. */
    public void deleteMiddleAndReverse() {
      Vertex top = adoptVertex(0);
      Vertex middle = top.array[0];
      Vertex bottom = middle.array[0];
      Arrays.fill(middle.array, null);
      Tenure.deleteContext(middle);
      bottom.finalList.add(top);
      Arrays.fill(top.array, null);
    }

    private static Vertex findVertex(int index) {
      return Tenure.findContext(Vertex.class, "v" + index).orElseThrow();
    }

    /** Adopts in place, so that the first use of the vertex needs a flush. */
    private Vertex adoptVertex(int index) {
      adopted[index] = findVertex(index);
      return adopted[index];
    }

    private void applyStep(Step step) {
      List<Vertex> members = step.members().stream().map(Vertex::findVertex).toList();
      Vertex[] padded = members.toArray(new Vertex[2]);
      switch (step.operation()) {
        case ASSIGN_ARRAY -> array = padded;
        case MODIFY_ARRAY -> System.arraycopy(padded, 0, array, 0, 2);
        case ASSIGN_PAIR -> pair = new Pair().setMembers(padded);
        case MODIFY_PAIR -> pair.setMembers(padded);
        case ASSIGN_LIST -> list = new ArrayList<>(members);
        case REFILL_LIST -> {
          int previousSize = finalList.size();
          finalList.addAll(members);
          finalList.subList(0, previousSize).clear();
        }
        case ASSIGN_SET -> set = new HashSet<>(members);
        case PUT_ROW -> rows.put(id, padded);
        case MODIFY_ROW -> rows.forEach((_, row) -> System.arraycopy(padded, 0, row, 0, 2));
        case MODIFY_SOURCE -> {
          List<Vertex> source = new ArrayList<>();
          list = source;
          source.addAll(members);
        }
      }
    }
  }

  /** The graph, as the last step that was applied to each field. */
  private record Model(Map<String, Step> stepsByField) {
    Model applyStep(Step step) {
      Map<String, Step> copy = new HashMap<>(stepsByField);
      copy.put(step.owner() + step.operation().fieldName, step);
      return new Model(copy);
    }

    boolean hasCycle() {
      boolean[][] hasPath = computePaths();
      return INDEXES.stream().anyMatch(index -> hasPath[index][index]);
    }

    boolean closesCycle(Step step) {
      boolean[][] hasPath = computePaths();
      return step.members().stream()
          .anyMatch(member -> member == step.owner() || hasPath[member][step.owner()]);
    }

    private boolean[][] computePaths() {
      boolean[][] hasPath = new boolean[VERTEX_COUNT][VERTEX_COUNT];
      for (Step step : stepsByField.values()) {
        step.members().forEach(member -> hasPath[step.owner()][member] = true);
      }
      for (int via : INDEXES) {
        for (int from : INDEXES) {
          for (int to : INDEXES) {
            hasPath[from][to] |= hasPath[from][via] && hasPath[via][to];
          }
        }
      }
      return hasPath;
    }
  }

  private final SerialCluster cluster = createCluster();
  private Model model = new Model(Map.of());
  private int failedStepCount;
  private int rejectionCount;

  @ParameterizedTest
  @EnumSource(Operation.class)
  void raiseDuringABulkAssignmentKeepsItsEdgesOrdered(Operation operation) {
    checkEvent(
        INDEXES,
        List.of(
            createStep(0, Operation.ASSIGN_ARRAY, 1),
            createStep(2, Operation.ASSIGN_ARRAY, 3),
            createStep(3, Operation.ASSIGN_ARRAY, 4)));
    checkEvent(
        INDEXES,
        List.of(
            createStep(4, Operation.MODIFY_ARRAY),
            createStep(0, Operation.MODIFY_ARRAY),
            createStep(4, Operation.MODIFY_ARRAY, 1),
            createStep(1, operation, 5, 0)));
    checkEvent(INDEXES, List.of(createStep(5, Operation.REFILL_LIST, 1)));
    assertThat(failedStepCount).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void rotationInPlaceIsAcceptedIfTheMemberIsFlushedFirst(int newOwner) {
    checkEvent(
        INDEXES,
        List.of(
            createStep(1, Operation.ASSIGN_ARRAY, 0), createStep(0, Operation.ASSIGN_ARRAY, 2)));
    checkEvent(
        INDEXES,
        List.of(
            createStep(1, Operation.MODIFY_ARRAY),
            createStep(0, Operation.MODIFY_ARRAY, 1),
            createStep(newOwner, Operation.ASSIGN_ARRAY, 0)));
  }

  @Test
  void edgeThatADeletedContextRemovedInPlaceClosesNoCycle() {
    checkEvent(
        INDEXES,
        List.of(
            createStep(0, Operation.ASSIGN_ARRAY, 1), createStep(1, Operation.ASSIGN_ARRAY, 2)));
    cluster.client.call(ROOT, Vertex::deleteMiddleAndReverse);
    cluster.checkOwnershipGraph();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void randomEventsMatchTheModel(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int eventCount = 600;
    for (int event = 0; event < eventCount; event++) {
      List<Integer> order = new ArrayList<>(INDEXES);
      Collections.shuffle(order, random);
      checkEvent(order, generateSteps(random));
    }
    assertThat(failedStepCount).isGreaterThan(20);
    assertThat(rejectionCount).isBetween(20, eventCount / 2);
  }

  /** Prefers to empty the fields that have members, and to avoid cycles. */
  private List<Step> generateSteps(SplittableRandom random) {
    List<Step> steps = new ArrayList<>();
    Model current = model;
    for (int stepCount = random.nextInt(1, 25); steps.size() < stepCount; ) {
      Operation operation = Operation.values()[random.nextInt(Operation.values().length)];
      int owner = random.nextInt(VERTEX_COUNT);
      Step previous = current.stepsByField().get(owner + operation.fieldName);
      boolean isEmpty = previous == null || previous.members().isEmpty();
      if (isEmpty && random.nextInt(4) > 0) {
        continue;
      }
      int memberCount = random.nextInt(isEmpty ? 1 : 0, 3);
      Step step = createStep(owner, operation, random.ints(memberCount, 0, VERTEX_COUNT).toArray());
      Model next = current.applyStep(step);
      if (!next.hasCycle()) {
        steps.add(step);
        current = next;
      } else if (random.nextInt(8) == 0) {
        steps.add(step);
      }
    }
    return steps;
  }

  private void checkEvent(List<Integer> order, List<Step> steps) {
    String failedIndexes = listFailedIndexes(order, steps);
    Model expected = model;
    boolean hasAddedInPlace = false;
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      Model next = expected.applyStep(step);
      if (failedIndexes.contains("[" + index + "]")) {
        assertThat(!step.operation().isInPlace && expected.closesCycle(step))
            .as("step %d of %s is an assignment that closes a cycle", index, steps)
            .isTrue();
        failedStepCount++;
      } else {
        expected = next;
        hasAddedInPlace |= step.operation().isInPlace && !step.members().isEmpty();
        assertThat(hasAddedInPlace || !next.hasCycle())
            .as("step %d of %s need not throw", index, steps)
            .isTrue();
      }
    }
    if (expected.hasCycle()) {
      assertThatThrownBy(() -> cluster.client.call(ROOT, Vertex::applySteps, order, steps, false))
          .isInstanceOf(OwnershipException.class)
          .hasMessageContaining("cycle");
      rejectionCount++;
    } else {
      String actual = cluster.client.call(ROOT, Vertex::applySteps, order, steps, false);
      assertThat(actual).isEqualTo(failedIndexes);
      model = expected;
    }
    cluster.checkOwnershipGraph();
  }

  private String listFailedIndexes(List<Integer> order, List<Step> steps) {
    try {
      return cluster.client.call(ROOT, Vertex::applySteps, order, steps, true);
    } catch (IllegalStateException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private static Step createStep(int owner, Operation operation, int... members) {
    return new Step(owner, operation, Arrays.stream(members).boxed().toList());
  }

  private static SerialCluster createCluster() {
    SerialCluster cluster = new SerialCluster(CODE, true);
    cluster.client.create(Vertex::new, ROOT.getId());
    INDEXES.forEach(index -> cluster.client.create(Vertex::new, "v" + index));
    return cluster;
  }
}
