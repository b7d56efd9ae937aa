package dev.tenure.benchmarks.contention;

import static dev.tenure.benchmarks.scenario.ViolationException.requireEqual;

import dev.tenure.benchmarks.harness.LoadOptions;
import dev.tenure.benchmarks.scenario.History;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Every event takes the next number of a contended sequence. One in a hundred is sent to another
 * shard than the sequence's, and so may hold it for a round trip while a queue forms.
 */
public final class ConvoyScenario extends GroupScenario {
  public ConvoyScenario(LoadOptions load) {
    super("convoy", load);
  }

  @Override
  public String getOperationName(int index) {
    return isRemote(sampleRequest(index)) ? "remote_ticket" : "local_ticket";
  }

  @Override
  public CompletableFuture<? extends Outcome<?>> submitEvent(TenureClient client, int index) {
    Request request = sampleRequest(index);
    Cell register = getRegister(request.register());
    return isRemote(request)
        ? client.submit(group, Group::takeTicketAtMember, getMember(request), register)
        : client.submit(group, Group::takeTicketAtRegister, register, getMember(request));
  }

  @Override
  void checkRegister(int register, List<History.Answer> commits, List<Cell.State> registers) {
    History.requireSequence(commits, commit -> commit.getValue(Long.class));
    requireEqual(
        "the count of register " + register,
        (long) commits.size(),
        registers.get(register).count());
  }

  private static boolean isRemote(Request request) {
    return request.percentile() == 0;
  }
}
