package dev.tenure.benchmarks.contention;

import static dev.tenure.benchmarks.scenario.ViolationException.requireEqual;
import static dev.tenure.client.TenureClient.asContext;

import dev.tenure.Ref;
import dev.tenure.benchmarks.harness.LoadOptions;
import dev.tenure.benchmarks.scenario.BulkEvents;
import dev.tenure.benchmarks.scenario.History;
import dev.tenure.benchmarks.scenario.Scenario;
import dev.tenure.client.TenureClient;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A scenario on one {@link Group}. Its cells are created without an owner and adopted afterwards,
 * so they are spread over all shards in either placement. Register 0 gets 30% of the requests.
 */
abstract class GroupScenario implements Scenario {
  static final int REGISTER_COUNT = 60;

  private static final int HOT_PERCENT = 30;
  private static final int ADOPTION_BATCH_SIZE = 100;

  /** The random choices of a request. {@code percentile} selects its operation. */
  record Request(int member, int register, int percentile) {}

  final Ref<Group> group;
  final int memberCount;
  private final long seed;

  GroupScenario(String groupId, LoadOptions load) {
    group = Ref.of(Group.class, groupId);
    memberCount = load.scaleCount(40_000, 100);
    seed = load.seed;
  }

  /**
   * Checks the commits whose request chose {@code register}, given the final state of all
   * registers.
   */
  abstract void checkRegister(
      int register, List<History.Answer> commits, List<Cell.State> registers);

  /** Returns the members whose count {@code commit} incremented. */
  IntStream findCountedMembers(History.Answer commit) {
    return IntStream.of(sampleRequest(commit.index()).member());
  }

  @Override
  public void loadData(TenureClient client) {
    BulkEvents.runEvent(client, () -> client.submitCreate(Group::new, group.getId()));
    BulkEvents.runEvents(
        client,
        BulkEvents.SMALL_EVENT_WINDOW,
        streamCells(),
        cell -> client.submitCreate(Cell::new, cell.getId()));
    BulkEvents.runEvents(
        client,
        BulkEvents.LARGE_EVENT_WINDOW,
        streamCells()
            .map(TenureClient::asContext)
            .gather(Gatherers.windowFixed(ADOPTION_BATCH_SIZE)),
        cells -> client.submit(group, Group::adoptCells, cells));
  }

  @Override
  public final void checkResults(TenureClient client, History history) {
    history.requireNoRejection();
    List<Cell.State> cells =
        BulkEvents.runEvents(
            client,
            BulkEvents.SMALL_EVENT_WINDOW,
            streamCells(),
            cell -> client.submit(cell, Cell::getState));
    long[] expectedCounts = new long[memberCount];
    history.commits().stream()
        .flatMapToInt(this::findCountedMembers)
        .forEach(member -> expectedCounts[member]++);
    for (int member = 0; member < memberCount; member++) {
      requireEqual(
          "the count of member " + member, expectedCounts[member], cells.get(member).count());
    }
    List<List<History.Answer>> commits =
        history.groupCommits(REGISTER_COUNT, index -> sampleRequest(index).register());
    for (int register = 0; register < REGISTER_COUNT; register++) {
      checkRegister(register, commits.get(register), cells.subList(memberCount, cells.size()));
    }
  }

  final Request sampleRequest(int index) {
    RandomGenerator random = Scenario.createRandom(seed, index);
    int register = random.nextInt(100) < HOT_PERCENT ? 0 : random.nextInt(1, REGISTER_COUNT);
    return new Request(random.nextInt(memberCount), register, random.nextInt(100));
  }

  final Cell getMember(Request request) {
    return asContext(getCellRef(request.member()));
  }

  /**
   * Returns a register. Each that requests choose has a twin, at its index plus {@link
   * #REGISTER_COUNT}.
   */
  final Cell getRegister(int register) {
    return asContext(getCellRef(memberCount + register));
  }

  private Stream<Ref<Cell>> streamCells() {
    return BulkEvents.streamIndexes(memberCount + 2 * REGISTER_COUNT).map(this::getCellRef);
  }

  private Ref<Cell> getCellRef(int cellIndex) {
    return Ref.of(Cell.class, Group.formatCellId(group.getId(), cellIndex));
  }
}
