package dev.tenure.testkit.placement;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two branches that share a ledger, each of the three on its own shard. */
class AffinityTest {
  private static final int EVENT_COUNT = 400;

  /** A shared context. */
  @Context
  public static class Ledger {
    @Id final String id;
    long balance;

    public Ledger(String id) {
      this.id = id;
    }

    public long getBalance() {
      return balance;
    }
  }

  /** An owner of the ledger. */
  @Context
  public static class Branch {
    @Id final String id;
    private final Ledger ledger;
    long saleCount;

    public Branch(String id, Ledger ledger) {
      this.id = id;
      this.ledger = ledger;
    }

    public void recordSale() {
      saleCount++;
      ledger.balance++;
    }

    public long getBalance() {
      return ledger.balance;
    }
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(ApplicationLoader.loadClasses(Branch.class, Ledger.class)).start();
  private final TenureClient client = cluster.getClient();
  private final Ref<Ledger> ledger = client.create(Ledger::new, findId(Ledger.class, 0));
  private final Ref<Branch> first =
      client.create(Branch::new, findId(Branch.class, 1), asContext(ledger));
  private final Ref<Branch> second =
      client.create(Branch::new, findId(Branch.class, 2), asContext(ledger));

  @Test
  void sharedContextFollowsTheOwnerThatUsesItMostUntilTheLoadEnds() {
    runEvents(index -> client.call(index % 10 == 0 ? first : second, Branch::recordSale));
    assertThat(cluster.findHomeShard(ledger)).isEqualTo(2);

    cluster.runFor(Duration.ofNanos(2 * ProtocolOptions.DEFAULT.returnPeriodNs()));
    assertThat(cluster.findHomeShard(ledger)).isZero();
    assertThat(client.call(ledger, Ledger::getBalance)).isEqualTo(EVENT_COUNT);
    cluster.checkInvariants();
  }

  @Test
  void sharedContextStaysBesideAnOwnerThatOnlyReadsIt() {
    runEvents(_ -> client.call(second, Branch::recordSale));

    for (int count = 0; count < EVENT_COUNT; count++) {
      client.call(second, Branch::getBalance);
      cluster.runFor(Duration.ofNanos(ProtocolOptions.DEFAULT.returnPeriodNs() / 150));
    }

    assertThat(cluster.findHomeShard(ledger)).isEqualTo(2);
  }

  @Test
  void sharedContextStaysIfItsOwnersUseItEqually() {
    runEvents(index -> client.call(index % 2 == 0 ? first : second, Branch::recordSale));

    assertThat(cluster.findHomeShard(ledger)).isZero();
  }

  @Test
  void sharedContextStaysIfItIsReadAsOftenAtHome() {
    runEvents(_ -> {
      client.call(second, Branch::recordSale);
      client.call(ledger, Ledger::getBalance);
    });

    assertThat(cluster.findHomeShard(ledger)).isZero();
  }

  private void runEvents(IntConsumer callEvent) {
    IntStream.range(0, EVENT_COUNT).forEach(callEvent);
    cluster.runUntilSettled();
  }

  private String findId(Class<?> type, int hashShard) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "id" + number)
        .filter(id -> client.getHashShard(Ref.of(type, id)) == hashShard)
        .findFirst()
        .orElseThrow();
  }
}
