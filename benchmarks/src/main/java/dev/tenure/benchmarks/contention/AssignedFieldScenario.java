package dev.tenure.benchmarks.contention;

import dev.tenure.benchmarks.harness.LoadOptions;
import dev.tenure.benchmarks.scenario.History;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Every event assigns a contended field that is on another shard than its first argument. */
public final class AssignedFieldScenario extends GroupScenario {
  public AssignedFieldScenario(LoadOptions load) {
    super("assigned", load);
  }

  @Override
  public String getOperationName(int index) {
    return sampleRequest(index).register() == 0 ? "assign_hot" : "assign";
  }

  @Override
  public CompletableFuture<? extends Outcome<?>> submitEvent(TenureClient client, int index) {
    Request request = sampleRequest(index);
    return client.submit(
        group, Group::assignValue, getMember(request), getRegister(request.register()), index);
  }

  @Override
  void checkRegister(int register, List<History.Answer> commits, List<Cell.State> registers) {
    new RegisterChecker(commits).checkFinalValue(registers.get(register).value());
  }
}
