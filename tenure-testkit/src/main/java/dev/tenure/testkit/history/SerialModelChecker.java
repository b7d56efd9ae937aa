package dev.tenure.testkit.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks strict serializability on any application, by searching for an order of the committed and
 * rejected operations that respects real time and in which a {@link SerialModel} gives every
 * recorded outcome. Refused operations are left out, so any visible effect of one is a violation.
 *
 * <p>The search is depth-first and never revisits a pair of ordered set and state. Its worst case
 * is exponential in the number of concurrent operations, so it suits about a dozen clients.
 */
public final class SerialModelChecker<S, C> {
  private static final int MAX_PREFIX_COUNT = 2_000_000;

  /**
   * The bounds on {@link #lookAhead} of successive searches. Most histories have an order near that
   * of resolution, and each operation that a fault has kept pending doubles the unbounded search.
   */
  private static final int[] LOOK_AHEADS = {12, 24, Integer.MAX_VALUE};

  private final SerialModel<S, C> model;

  /** By how many indexes an operation can be ordered ahead of the first unordered one. */
  private final int lookAhead;

  /** In order of resolution, which is nearly the serial order and so is tried first. */
  private final List<Operation<C>> operations;

  /** The indexes of the operations that have been ordered, and the state after them. */
  private record Prefix<S>(BitSet ordered, S state) {}

  private record Frame<S>(Prefix<S> prefix, Iterator<Integer> candidates) {}

  private SerialModelChecker(SerialModel<S, C> model, List<Operation<C>> history, int lookAhead) {
    this.model = model;
    this.lookAhead = lookAhead;
    this.operations =
        history.stream()
            .filter(Operation::isExecuted)
            .sorted(Comparator.comparingLong(Operation::resolvedNs))
            .toList();
  }

  /**
   * Throws a {@link Violation} unless {@code model} can explain {@code history} from {@code
   * initialState}.
   */
  public static <S, C> void checkHistory(
      List<Operation<C>> history, SerialModel<S, C> model, S initialState) {
    Violation violation = null;
    for (int lookAhead : LOOK_AHEADS) {
      violation =
          new SerialModelChecker<>(model, history, lookAhead)
              .searchOrder(new Prefix<>(new BitSet(), initialState));
      if (violation == null) {
        return;
      }
    }
    throw Objects.requireNonNull(violation);
  }

  /** Returns null if an order was found. */
  private @Nullable Violation searchOrder(Prefix<S> empty) {
    Set<Prefix<S>> visited = new HashSet<>();
    ArrayDeque<Frame<S>> stack = new ArrayDeque<>();
    stack.push(createFrame(empty));
    Prefix<S> longest = empty;
    while (longest.ordered().cardinality() < operations.size()) {
      Frame<S> frame = stack.peek();
      if (frame == null) {
        return describeFailure("no serial order exists", longest);
      } else if (visited.size() > MAX_PREFIX_COUNT) {
        return describeFailure(
            "no serial order was found within " + MAX_PREFIX_COUNT + " search states", longest);
      } else if (!frame.candidates().hasNext()) {
        stack.pop();
        continue;
      }
      Prefix<S> next = extendPrefix(frame.prefix(), frame.candidates().next());
      if (next != null && visited.add(next)) {
        stack.push(createFrame(next));
        longest = next.ordered().cardinality() > longest.ordered().cardinality() ? next : longest;
      }
    }
    return null;
  }

  /**
   * A rejected operation has no effect wherever it is ordered. So if one fits after {@code prefix},
   * any valid order stays valid with that one first, and no alternative needs to be tried.
   */
  private Frame<S> createFrame(Prefix<S> prefix) {
    List<Integer> candidates = findCandidates(prefix);
    for (int index : candidates) {
      if (operations.get(index).status() == Operation.Status.REJECTED
          && extendPrefix(prefix, index) != null) {
        return new Frame<>(prefix, List.of(index).iterator());
      }
    }
    return new Frame<>(prefix, candidates.iterator());
  }

  /** Returns the unordered operations that no other unordered operation precedes in real time. */
  private List<Integer> findCandidates(Prefix<S> prefix) {
    List<Integer> candidates = new ArrayList<>();
    int first = prefix.ordered().nextClearBit(0);
    for (int index = first;
        index < operations.size() && index - first <= lookAhead;
        index = prefix.ordered().nextClearBit(index + 1)) {
      if (operations.get(index).sentNs() <= operations.get(first).resolvedNs()) {
        candidates.add(index);
      }
    }
    return candidates;
  }

  private @Nullable Prefix<S> extendPrefix(Prefix<S> prefix, int index) {
    Operation<C> operation = operations.get(index);
    SerialModel.Transition<S> transition = model.applyCommand(prefix.state(), operation.command());
    if (transition.status() != operation.status()
        || !Objects.equals(transition.result(), operation.result())) {
      return null;
    }
    BitSet ordered = (BitSet) prefix.ordered().clone();
    ordered.set(index);
    return new Prefix<>(ordered, transition.state());
  }

  private Violation describeFailure(String summary, Prefix<S> longest) {
    List<String> mismatches = new ArrayList<>();
    for (int index : findCandidates(longest)) {
      SerialModel.Transition<S> expected =
          model.applyCommand(longest.state(), operations.get(index).command());
      mismatches.add(
          operations.get(index) + ", expected " + expected.status() + " " + expected.result());
    }
    return new Violation(
        "strict serializability",
        summary
            + "; the longest valid prefix has "
            + longest.ordered().cardinality()
            + " of "
            + operations.size()
            + " operations and ends in "
            + longest.state(),
        mismatches);
  }
}
