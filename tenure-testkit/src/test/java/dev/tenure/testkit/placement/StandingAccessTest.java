package dev.tenure.testkit.placement;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.StandingKeys;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Standing access to an absent unit, which neither a deletion nor a move of its context writes. */
@TenureTest(StandingAccessTest.Registry.class)
class StandingAccessTest {
  private static final String NAME = "name";

  @Context
  public static class Registry {
    @Id final String id;
    private final Set<String> names = new HashSet<>();

    public Registry(String id) {
      this.id = id;
    }

    public void addName(String name) {
      names.add(name);
    }

    /** {@code routingContext} only selects the event's coordinator. */
    public boolean containsName(Registry routingContext, String name) {
      return names.contains(name);
    }

    public void deleteRegistry() {
      Tenure.deleteContext(this);
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final Ref<Registry> registry;
  private final Ref<Registry> reader;
  private final ContextKey registryKey;
  private final int homeShard;

  StandingAccessTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.getClient();
    this.registry = client.create(Registry::new, "registry");
    this.registryKey = StoredNames.getContextKey(registry);
    this.homeShard = cluster.findHomeShard(registry);
    this.reader =
        IntStream.range(0, 100)
            .mapToObj(index -> client.create(Registry::new, "reader" + index))
            .filter(ref -> !cluster.awaitLeader(ref).equals(cluster.awaitLeader(registry)))
            .findFirst()
            .orElseThrow();
  }

  @BeforeEach
  void obtainStandingAccess() {
    for (int count = 0; count < 2 * ProtocolOptions.DEFAULT.standingReadThreshold(); count++) {
      assertThat(containsName()).isFalse();
    }
    cluster.runUntilSettled();
    assertThat(listCopies()).as("the header and the absent name").hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void deletionRecallsAllStandingAccess() {
    client.call(registry, Registry::deleteRegistry);
    cluster.checkInvariants();

    assertThat(listUnits(homeShard, registryKey)).isEmpty();
    assertThat(listCopies()).isEmpty();
  }

  @Test
  void moveRecallsAllStandingAccess() {
    moveRegistry(cluster.findHomeShard(reader));
    cluster.checkInvariants();

    assertThat(listUnits(homeShard, registryKey))
        .extracting(Unit::key)
        .containsExactly(UnitKeys.HEADER);
    assertThat(listCopies()).isEmpty();
  }

  @Test
  void readerSeesAWriteToAContextThatWasCreatedAgain() {
    client.call(registry, Registry::deleteRegistry);
    client.create(Registry::new, registry.getId());
    obtainStandingAccess();
    client.call(registry, Registry::addName, NAME);

    assertThat(containsName()).isTrue();
  }

  @Test
  void readerSeesAWriteThatPrecedesTheReturnOfTheContext() {
    moveRegistry(cluster.findHomeShard(reader));
    client.call(registry, Registry::addName, NAME);
    moveRegistry(homeShard);

    for (int count = 0; count < 2 * ProtocolOptions.DEFAULT.standingReadThreshold(); count++) {
      assertThat(containsName()).isTrue();
    }
  }

  @Test
  void copiesLastOnlyWhileTheyAreRead() {
    for (int count = 0; count < 10; count++) {
      cluster.runFor(Duration.ofMillis(500));
      assertThat(containsName()).isFalse();
    }
    assertThat(cluster.getCounters()).doesNotContainKey("standing.expiries");

    cluster.runFor(Duration.ofMillis(2_500));

    assertThat(listCopies()).isEmpty();
    assertThat(listUnits(homeShard, registryKey))
        .noneMatch(unit -> StandingKeys.isHolderKey(registryKey, unit.key()));
  }

  private boolean containsName() {
    return client.call(registry, Registry::containsName, asContext(reader), NAME);
  }

  private void moveRegistry(int shard) {
    Clusters.runOnLeader(
        cluster, shard, ContextMoveRequest.COMMAND, new ContextMoveRequest(registryKey, shard, 0));
    cluster.runUntilSettled();
    assertThat(cluster.findHomeShard(registry)).isEqualTo(shard);
  }

  private List<Unit> listCopies() {
    return listUnits(cluster.findHomeShard(reader), SystemContexts.STANDING_COPIES);
  }

  private List<Unit> listUnits(int shard, ContextKey context) {
    return cluster.awaitLeader(shard).getShardHost().getStore(shard).getAllUnits(context);
  }
}
