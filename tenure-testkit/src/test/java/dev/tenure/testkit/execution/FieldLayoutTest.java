package dev.tenure.testkit.execution;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An assignment can change how a field is stored, while other nodes plan on the old layout. */
@TenureTest(value = FieldLayoutTest.Board.class, nodeCount = 6)
class FieldLayoutTest {
  private static final int BOARD_COUNT = 8;
  private static final int ADDITION_COUNT = 40;

  /** Each {@code routingContext} parameter only selects the event's coordinator. */
  @Context
  public static class Board {
    @Id final String id;
    private Set<Integer> numbers = new HashSet<>();

    public Board(String id) {
      this.id = id;
    }

    public boolean addNumber(Board routingContext, int number) {
      return numbers.add(number);
    }

    public void replaceSet(Board routingContext, int kind) {
      numbers =
          switch (kind % 3) {
            case 0 -> new LinkedHashSet<>(numbers);
            case 1 -> new TreeSet<>(numbers);
            default -> new HashSet<>(numbers);
          };
    }

    public Set<Integer> getNumbers() {
      return numbers;
    }
  }

  @Test
  void concurrentAdditionsSurviveChangesOfTheLayout(TenureClient client, SimulatedCluster cluster) {
    List<Ref<Board>> boards =
        IntStream.range(0, BOARD_COUNT)
            .mapToObj(index -> client.create(Board::new, "board" + index))
            .toList();
    for (Ref<Board> board : boards) {
      List<CompletableFuture<? extends Outcome<?>>> requests = new ArrayList<>();
      for (int number = 0; number < ADDITION_COUNT; number++) {
        Board routingContext = asContext(boards.get(number % BOARD_COUNT));
        requests.add(client.submit(board, Board::addNumber, routingContext, number));
        if (number % 10 == 9) {
          requests.add(client.submit(board, Board::replaceSet, routingContext, number / 10));
        }
        cluster.runFor(Duration.ofMillis(1));
      }
      assertThat(requests).allMatch(request -> cluster.await(request) instanceof Outcome.Committed);
      assertThat(client.call(board, Board::getNumbers))
          .containsExactlyInAnyOrderElementsOf(IntStream.range(0, ADDITION_COUNT).boxed().toList());
    }
  }
}
