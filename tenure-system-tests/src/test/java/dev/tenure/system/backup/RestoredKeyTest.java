package dev.tenure.system.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.core.environment.Channel;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.simulation.PacketFilter;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A backup has the refusals of an idempotency key, and the commit that followed them. */
class RestoredKeyTest {
  private static final Ref<Bank.Account> ACCOUNT = Ref.of(Bank.Account.class, "a");

  @Test
  void refusedKeysRunOnceAcrossARestore() throws IOException {
    SimulatedCluster original = SimulatedBackups.startCluster(Bank.class, 3, 1);
    original.getClient().create(Bank.Account::new, "a");
    refuseTransfer(original, 1);
    refuseTransfer(original, 2);
    sendTransfer(original, 1).getOrThrow();
    byte[] backup = SimulatedBackups.takeBackup(original, new SimulatedConnection(original));

    SimulatedCluster restored = SimulatedBackups.restoreNewCluster(backup, 3);
    List.of(1, 2, 2).forEach(transferId -> sendTransfer(restored, transferId).getOrThrow());

    assertThat(restored.getClient().call(ACCOUNT, Bank.Account::getStatement).transfers())
        .containsExactly(1, 2);
  }

  private static void refuseTransfer(SimulatedCluster cluster, int transferId) {
    PacketFilter loss =
        cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.CLIENT);
    Outcome.Unknown<?> lost = (Outcome.Unknown<?>) sendTransfer(cluster, transferId);
    loss.stopCapture();
    assertThat(cluster.await(cluster.getClient().lookUpOutcome(lost)))
        .isInstanceOf(Outcome.Refused.class);
  }

  private static Outcome<?> sendTransfer(SimulatedCluster cluster, int transferId) {
    return cluster.await(
        cluster
            .getClient()
            .withIdempotencyKey("transfer-" + transferId)
            .submit(ACCOUNT, Bank.Account::recordTransfer, transferId, 5L));
  }
}
