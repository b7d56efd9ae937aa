package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.schema.Schema;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

@TenureTest(Auction.class)
class InternalMethodTest {
  @Context
  static class ExposedAuction extends Auction {
    ExposedAuction(String id) {
      super(id);
    }

    @Override
    public void closeBidding() {}
  }

  @Test
  void timerCallsTheMethodAndAClientCannot(SimulatedCluster cluster) {
    TenureClient client = cluster.getClient();
    Ref<Auction> auction = client.create(Auction::new, "a");
    client.call(auction, Auction::openBidding);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.call(auction, Auction::closeBidding))
        .withMessageContaining("Auction.closeBidding is @Internal");
    assertThat(client.call(auction, Auction::isOpen)).isTrue();
    cluster.runFor(Duration.ofSeconds(11));
    assertThat(client.call(auction, Auction::isOpen)).isFalse();
  }

  @Test
  void overrideWithoutTheAnnotationIsRefused() {
    assertThatThrownBy(() -> Schema.of(List.of(Auction.class, ExposedAuction.class)))
        .hasMessageContaining("ExposedAuction.closeBidding: add @Internal");
  }
}
