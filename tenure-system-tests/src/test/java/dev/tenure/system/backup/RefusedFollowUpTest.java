package dev.tenure.system.backup;

import static dev.tenure.system.backup.SimulatedBackups.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.environment.Channel;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefusedFollowUpTest {
  @Test
  void followUpToAnUnavailableShardIsCountedAndCompletesLater() {
    SimulatedCluster cluster = startCluster(Bank.class, 3, 1);
    cluster.getClient().create(Bank::new, "bank", TransferLoad.ACCOUNT_COUNT);
    Ref<Bank.Account> sender = TransferLoad.getAccount(0);
    Ref<Bank.Account> recipient =
        IntStream.range(1, TransferLoad.ACCOUNT_COUNT)
            .mapToObj(TransferLoad::getAccount)
            .filter(account -> !cluster.awaitLeader(account).equals(cluster.awaitLeader(sender)))
            .findFirst()
            .orElseThrow();
    cluster.getClient().call(sender, Bank.Account::sendReceipt, recipient, 7);
    PacketFilter filter =
        cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.COMMIT);

    cluster.runFor(Duration.ofSeconds(25));
    assertThat(cluster.getCounters().get("outbox.refused_events")).isGreaterThan(1);

    filter.stopCapture();
    cluster.runUntilSettled();
    assertThat(cluster.getClient().call(recipient, Bank.Account::getStatement).receipts())
        .containsExactly(7);
  }
}
