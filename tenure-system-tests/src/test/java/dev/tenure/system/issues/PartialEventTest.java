package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.recovery.Damage;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.system.deployment.ForcedRecoveries;
import dev.tenure.testkit.SimulatedCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A forced recovery loses one shard's half of a transfer. */
class PartialEventTest {
  /** Its balance and that of its member add up to 0. */
  @Context
  public static class Purse {
    @Id final String id;
    private Purse member;
    private long balance;

    public Purse(String id) {
      this.id = id;
    }

    public void createMember(String memberId) {
      member = new Purse(memberId);
    }

    public void transferToMember() {
      balance--;
      member.incrementBalance();
    }

    public long sumBalances() {
      return balance + (member == null ? 0 : member.sumBalances());
    }

    void incrementBalance() {
      balance++;
    }
  }

  @Test
  @ExpectedFailure(message = "half of the transfer survives, and no damage is reported")
  void eventAcrossShardsSurvivesWholeOrIsReported() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Purse.class))
            .setNodeCount(6)
            .configureNodes(config ->
                config
                    .setShardCount(2)
                    .setBalancerEnabled(false)
                    .setPlacement(PlacementPolicy.SCATTER))
            .start();
    TenureClient client = cluster.getClient();
    Ref<Purse> owner =
        client.create(Purse::new, ForcedRecoveries.findId(Purse.class.getName(), "owner", 0));
    client.call(
        owner, Purse::createMember, ForcedRecoveries.findId(Purse.class.getName(), "member", 1));

    Map<ContextKey, Damage> damages =
        ForcedRecoveries.recoverWithout(
            cluster, 1, false, () -> client.call(owner, Purse::transferToMember));

    assertThat(client.call(owner, Purse::sumBalances) == 0 || !damages.isEmpty())
        .as("half of the transfer survives, and no damage is reported")
        .isTrue();
  }
}
