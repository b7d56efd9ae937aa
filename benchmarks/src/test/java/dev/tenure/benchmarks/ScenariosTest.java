package dev.tenure.benchmarks;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.benchmarks.bank.Bank;
import dev.tenure.benchmarks.collection.Tally;
import dev.tenure.benchmarks.contention.Group;
import dev.tenure.benchmarks.invoice.Seller;
import dev.tenure.benchmarks.scenario.History;
import dev.tenure.benchmarks.scenario.Scenario;
import dev.tenure.benchmarks.scenario.ViolationException;
import dev.tenure.benchmarks.tpcc.Company;
import dev.tenure.client.Connection;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.request.RequestId;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

@TenureTest({Group.class, Tally.class, Seller.class, Bank.class, Company.class})
class ScenariosTest {
  private static final int REQUEST_COUNT = 200;

  /** Runs the simulation until each request completes, so that futures can be joined. */
  private record BlockingConnection(SimulatedCluster cluster) implements Connection {
    @Override
    public void submit(Submission submission, Consumer<Completion> callback) {
      CompletableFuture<Completion> completion = new CompletableFuture<>();
      cluster.getClients().getFirst().submit(submission, completion::complete);
      callback.accept(cluster.await(completion));
    }

    @Override
    public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
      throw new AssertionError("no outcome is unknown without a fault");
    }

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @EnumSource
  void checkPassesAndDetectsAnUnrecordedCommit(ScenarioName name, SimulatedCluster cluster) {
    Scenario scenario =
        CommandLine.populateCommand(new ScenarioCommand(), "--scale=0.001", "--warehouses=2")
            .createScenario(name);
    TenureClient client = new TenureClient(new BlockingConnection(cluster));
    scenario.loadData(client);
    History history = new History(new ArrayList<>(), new ArrayList<>());
    for (int index = 0; index < REQUEST_COUNT; index++) {
      Outcome<?> outcome = scenario.submitEvent(client, index).join();
      if (outcome instanceof Outcome.Rejected<?> rejected) {
        history
            .rejections()
            .add(
                new History.Answer(
                    index, index, index, rejected.exception().getClass().getSimpleName()));
      } else {
        history.commits().add(new History.Answer(index, index, index, outcome.getOrThrow()));
      }
    }

    scenario.checkResults(client, history);

    history.commits().removeLast();
    assertThatThrownBy(() -> scenario.checkResults(client, history))
        .isInstanceOf(ViolationException.class);
  }
}
