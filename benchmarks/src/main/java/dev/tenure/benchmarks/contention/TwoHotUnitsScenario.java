package dev.tenure.benchmarks.contention;

import static dev.tenure.benchmarks.scenario.ViolationException.requireEqual;

import dev.tenure.benchmarks.harness.LoadOptions;
import dev.tenure.benchmarks.scenario.History;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Every event takes the next numbers of two contended sequences, which are placed independently.
 */
public final class TwoHotUnitsScenario extends GroupScenario {
  public TwoHotUnitsScenario(LoadOptions load) {
    super("pair", load);
  }

  @Override
  public String getOperationName(int index) {
    return sampleRequest(index).register() == 0 ? "two_tickets_hot" : "two_tickets";
  }

  @Override
  public CompletableFuture<? extends Outcome<?>> submitEvent(TenureClient client, int index) {
    Request request = sampleRequest(index);
    return client.submit(
        group,
        Group::takeTwoTickets,
        getMember(request),
        getRegister(request.register()),
        getRegister(request.register() + REGISTER_COUNT));
  }

  @Override
  void checkRegister(int register, List<History.Answer> commits, List<Cell.State> registers) {
    for (History.Answer commit : commits) {
      Group.Tickets tickets = commit.getValue(Group.Tickets.class);
      requireEqual(
          "the second ticket of request " + commit.index(), tickets.first(), tickets.second());
    }
    History.requireSequence(commits, commit -> commit.getValue(Group.Tickets.class).first());
    for (int index : List.of(register, register + REGISTER_COUNT)) {
      requireEqual(
          "the count of register " + index, (long) commits.size(), registers.get(index).count());
    }
  }
}
