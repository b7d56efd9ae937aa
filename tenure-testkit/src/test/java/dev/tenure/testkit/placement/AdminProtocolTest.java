package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.admin.AdminClient;
import dev.tenure.core.admin.AdminRegistry;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Message;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.NetworkConditions;
import dev.tenure.testkit.simulation.SimulatedNetwork;
import dev.tenure.testkit.simulation.SimulatedProcess;
import dev.tenure.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminProtocolTest {
  private static final Address NODE = new Address("node", 1);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulation);
  private final Environment node = network.attachProcess(new SimulatedProcess(simulation), NODE);
  private final Environment operator =
      network.attachProcess(new SimulatedProcess(simulation), new Address("operator", 0));
  private final AdminRegistry registry = new AdminRegistry(node.network(), () -> null);
  private final AdminClient client =
      new AdminClient(operator.scheduler(), operator.network(), operator.random());

  @Test
  void runsEachSlowCommandOnceDespiteLossAndDuplication() {
    List<Integer> executedArguments = new ArrayList<>();
    registry.registerCommand(
        "record",
        (arguments, callback) -> {
          int value = arguments.readInt();
          executedArguments.add(value);
          node.scheduler()
              .schedule(
                  TimeUnit.SECONDS.toNanos(2),
                  () -> callback.accept(AdminResult.ofSuccess("got " + value)));
        });
    network.setConditions(
        new NetworkConditions(Duration.ofMillis(1), 0.3, 0.3, 0.3, Duration.ofSeconds(1)));
    List<Integer> values = IntStream.range(0, 20).boxed().toList();

    for (int value : values) {
      assertThat(runCommand("record", writer -> writer.writeInt(value)).getText())
          .isEqualTo("got " + value);
    }

    assertThat(executedArguments).isEqualTo(values);
  }

  @Test
  void reportsAnUnknownCommandAndMissingArguments() {
    registry.registerCommand(
        "echo",
        (arguments, callback) -> callback.accept(AdminResult.ofSuccess(arguments.readString())));

    assertThat(runCommand("ehco", AdminClient.NO_ARGUMENTS).getText())
        .isEqualTo("unknown command 'ehco'; this node has [echo]");
    assertThat(runCommand("echo", AdminClient.NO_ARGUMENTS).status())
        .isEqualTo(AdminResult.Status.FAILED);
  }

  @Test
  void commandForALeaderSkipsANodeThatHasNotJoined() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    Ref<TreeNode> context = Clusters.createOnShard(cluster, 1);
    Clusters.createOnShard(cluster, 0);
    SimulatedNode formerLeader = cluster.awaitLeader(0);
    formerLeader.isolate();
    Clusters.restartEmpty(formerLeader);

    AdminResult result =
        Clusters.runOnLeader(
            cluster,
            0,
            ContextMoveRequest.COMMAND,
            new ContextMoveRequest(StoredNames.getContextKey(context), 0, 0));

    assertThat(result.status()).as(result.getText()).isEqualTo(AdminResult.Status.SUCCEEDED);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.findHomeShard(context)).isZero();
    assertThat(Clusters.recoverShard(cluster, formerLeader, 0).getText())
        .startsWith("the node has not joined a cluster: ");
  }

  @ParameterizedTest
  @CsvSource({"500000, 0", "0, 500000"})
  void largeCommandsCrossASlowLinkOnceAndDoNotTimeOut(int argumentBytes, int resultBytes) {
    registry.registerCommand(
        "transfer", (_, callback) -> callback.accept(AdminResult.ofSuccess(new byte[resultBytes])));
    network.limitBandwidth(500_000);
    int commandCount = 40;
    List<AdminResult> results = new ArrayList<>();

    for (int count = 0; count < commandCount; count++) {
      client.sendToNode(
          NODE,
          "transfer",
          writer -> writer.writeRaw(new byte[argumentBytes]),
          Duration.ofSeconds(10),
          results::add);
    }
    simulation.runFor(Duration.ofSeconds(45));

    assertThat(results).hasSize(commandCount).allMatch(AdminResult::isSuccess);
    Address operatorAddress = operator.network().getLocalAddress();
    assertThat(
            network.getSentBytes(operatorAddress, NODE)
                + network.getSentBytes(NODE, operatorAddress))
        .isLessThan(commandCount * 510_000L);
  }

  @Test
  void timesOutIfTheNodeIsUnreachable() {
    network.holdPackets(_ -> true);

    assertThat(runCommand("status", AdminClient.NO_ARGUMENTS).status())
        .isEqualTo(AdminResult.Status.TIMED_OUT);
  }

  private AdminResult runCommand(String name, Message arguments) {
    List<AdminResult> results = new ArrayList<>();
    client.sendToNode(NODE, name, arguments, TIMEOUT, results::add);
    simulation.runFor(TIMEOUT.plusSeconds(1));
    assertThat(results).hasSize(1);
    return results.getFirst();
  }
}
