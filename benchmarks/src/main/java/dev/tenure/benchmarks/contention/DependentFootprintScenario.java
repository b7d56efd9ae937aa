package dev.tenure.benchmarks.contention;

import dev.tenure.benchmarks.harness.LoadOptions;
import dev.tenure.benchmarks.scenario.History;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Events read a register and write the member that it names, while 5% of them reassign the
 * register.
 */
public final class DependentFootprintScenario extends GroupScenario {
  private static final int ASSIGNMENT_PERCENT = 5;

  public DependentFootprintScenario(LoadOptions load) {
    super("dependent", load);
  }

  @Override
  public String getOperationName(int index) {
    return isAssignment(index) ? "assign" : "follow";
  }

  @Override
  public CompletableFuture<? extends Outcome<?>> submitEvent(TenureClient client, int index) {
    Request request = sampleRequest(index);
    Cell register = getRegister(request.register());
    return isAssignment(index)
        ? client.submit(group, Group::assignValue, getMember(request), register, index)
        : client.submit(group, Group::followValue, getMember(request), register, memberCount);
  }

  @Override
  IntStream findCountedMembers(History.Answer commit) {
    int member = sampleRequest(commit.index()).member();
    return isAssignment(commit.index())
        ? IntStream.of(member)
        : IntStream.of(member, Math.floorMod(commit.getValue(Integer.class), memberCount));
  }

  @Override
  void checkRegister(int register, List<History.Answer> commits, List<Cell.State> registers) {
    RegisterChecker checker =
        new RegisterChecker(
            commits.stream().filter(commit -> isAssignment(commit.index())).toList());
    for (History.Answer commit : commits) {
      if (!isAssignment(commit.index())) {
        checker.checkRead(commit.getValue(Integer.class), commit.sentUs(), commit.completedUs());
      }
    }
    checker.checkFinalValue(registers.get(register).value());
  }

  private boolean isAssignment(int index) {
    return sampleRequest(index).percentile() < ASSIGNMENT_PERCENT;
  }
}
