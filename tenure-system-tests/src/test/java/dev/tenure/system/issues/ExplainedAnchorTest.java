package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.event.DryRun;
import dev.tenure.core.event.Explanation;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.request.Reply;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** {@code tenure explain} names an anchor if and only if the call is then handed down. */
class ExplainedAnchorTest {
  @Context
  public static class Theater {
    @Id final String id;
    private final Show show;

    public Theater(String id, String showId, int capacity) {
      this.id = id;
      this.show = new Show(showId, capacity);
    }

    public void sellTicket() {
      show.sellTicket();
    }
  }

  @Context
  public static class Show {
    @Id final String id;
    private int freeSeatCount;

    Show(String id, int capacity) {
      this.id = id;
      this.freeSeatCount = capacity;
    }

    void sellTicket() {
      if (freeSeatCount <= 0) {
        throw new IllegalStateException("sold out");
      }
      freeSeatCount--;
    }
  }

  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Theater.class);

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(CODE)
          .configureNodes(config -> config.setPlacement(PlacementPolicy.SCATTER).setShardCount(3))
          .start();
  private final TenureClient client = cluster.getClient();

  @Test
  void explanationMatchesTheCallFarFromALimit() {
    assertExplanationMatchesTheCall(1_000);
  }

  @Test
  @ExpectedFailure(message = "explained anchor null, with 1 hand-downs")
  void explanationMatchesTheCallNearALimit() {
    assertExplanationMatchesTheCall(2);
  }

  private void assertExplanationMatchesTheCall(int capacity) {
    Ref<Theater> theater =
        client.create(
            Theater::new,
            ContextIds.findId(client, Theater.class, 0),
            ContextIds.findId(client, Show.class, 1),
            capacity);
    cluster.runUntilSettled();
    Explanation explanation = explainSale(theater);
    ContextKey anchor =
        DryRun.findAnchor(
            cluster.awaitLeader(0).getShardHost().getLeader(0).getEventCoordinator(), explanation);
    long initialCount = getHandDownCount();

    client.call(theater, Theater::sellTicket);

    long handDownCount = getHandDownCount() - initialCount;
    assertThat(anchor != null)
        .as("explained anchor %s, with %d hand-downs", anchor, handDownCount)
        .isEqualTo(handDownCount > 0);
  }

  private Explanation explainSale(Ref<Theater> theater) {
    MethodModel method = CODE.getSchema().getClassModel("Theater").getMethods().getFirst();
    byte[] payload =
        DryRun.encodePayload(
            Invocation.ofCall(StoredNames.getContextKey(theater), method, UnitKeys.MIN));
    SimulatedNode leader = cluster.awaitLeader(0);
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    leader.execute(() -> leader.getShardHost().submitSystemEvent(0, payload, reply::complete));
    return Explanation.decode(cluster.await(reply).body());
  }

  private long getHandDownCount() {
    return cluster.getCounters().getOrDefault("admission.hand_downs", 0L);
  }
}
