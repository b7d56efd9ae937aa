package dev.tenure.testkit.execution;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No outcome rests on cached state that the run does not guard. */
class StaleCacheTest {
  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Box.class);

  private final SerialCluster cluster = new SerialCluster(CODE, false);
  private final TenureClient client = cluster.client;

  @Context
  public static class Box {
    @Id final String id;
    private final Instant creationTime = Tenure.getTime();
    private final List<Box> boxes = new ArrayList<>();
    private int count;

    public Box(String id) {
      this.id = id;
    }

    public boolean hasContext(String otherId) {
      return Tenure.findContext(Box.class, otherId).isPresent();
    }

    public void addBox(Box box) {
      boxes.add(box);
    }

    public void createBoxes(int boxCount) {
      for (int index = 0; index < boxCount; index++) {
        boxes.add(new Box(id + index));
      }
    }

    public void deleteRecursively() {
      Tenure.deleteContextRecursively(this);
    }

    public void deleteLastBoxRecursively() {
      Tenure.deleteContextRecursively(boxes.getLast());
      boxes.removeLast();
    }

    public void scheduleIncrement() {
      Tenure.scheduleEvent(Duration.ofHours(1), Tenure.getRef(this), Box::incrementCount);
    }

    public int incrementCount() {
      return ++count;
    }

    public boolean isCountBelow(int limit) {
      return count < limit;
    }

    public Instant getCreationTime(Box member, boolean readsTime) {
      member.count++;
      return readsTime && Tenure.getTime().isBefore(creationTime) ? Instant.EPOCH : creationTime;
    }
  }

  @Test
  void recursiveDeletionReachesAMemberWhoseIdIsCachedAsUnused() {
    for (int round = 0; round < SerialCluster.SHARD_COUNT; round++) {
      Ref<Box> owner = client.create(Box::new, "owner" + round);
      String memberId = "member" + round;
      Ref<Box> observer = client.create(Box::new, "observer" + round);
      assertThat(callOnEveryShard(() -> client.call(observer, Box::hasContext, memberId)))
          .containsOnly(false);
      client.call(owner, Box::addBox, asContext(client.create(Box::new, memberId)));
      client.call(owner, Box::deleteLastBoxRecursively);
      assertThat(client.call(observer, Box::hasContext, memberId)).isFalse();
    }
  }

  @Test
  void recursiveDeletionFetchesItsMembersTogether() {
    Ref<Box> owner = client.create(Box::new, "owner");
    client.call(owner, Box::createBoxes, 1_000);
    client.call(owner, Box::deleteRecursively);
    assertThat(cluster.getLastRunCount()).isLessThan(15);
    cluster.checkOwnershipGraph();
  }

  /** A cache can have such values of an erased field whose name an {@code int} has reused. */
  @ParameterizedTest
  @MethodSource("listValuesOfOtherTypes")
  void cachedValueOfAnotherTypeIsGuardedExactly(byte[] cachedValue) {
    Ref<Box> box = client.create(Box::new, "box");
    callOnEveryShard(() -> client.call(box, Box::incrementCount));
    byte[] key = UnitKeys.createFieldKey(StoredNames.computeId("count"));
    for (int shard = 0; shard < SerialCluster.SHARD_COUNT; shard++) {
      cluster.cacheOnlyHeader(shard, box);
      cluster.cacheField(shard, box, key, cachedValue);
    }
    assertThat(callOnEveryShard(() -> client.call(box, Box::isCountBelow, 1))).containsOnly(false);
    assertThat(client.call(box, Box::incrementCount)).isEqualTo(SerialCluster.SHARD_COUNT + 1);
  }

  @Test
  void edgeDoesNotOrderTheCreationTimeOfItsOwner() {
    Ref<Box> owner = client.create(Box::new, "owner");
    Box member = asContext(client.create(Box::new, "member"));
    client.call(owner, Box::addBox, member);
    client.call(owner, Box::getCreationTime, member, /* readsTime */ false);
    assertThat(cluster.describeLastClaims()).noneMatch(claim -> claim.startsWith("Box/owner"));
    client.call(owner, Box::getCreationTime, member, /* readsTime */ true);
    assertThat(cluster.describeLastClaims()).contains("Box/owner (header) SHARED");
  }

  /** The clock stands still, and each event's seed is its number. */
  @Test
  void timerDoesNotReachASuccessorWithTheSameTimeAndLowSeedBits() {
    Ref<Box> other = client.create(Box::new, "other");
    Ref<Box> box = client.create(Box::new, "box");
    client.call(box, Box::scheduleIncrement);
    client.call(box, Box::deleteRecursively);
    for (int eventCount = 3; eventCount < 1 << 12; eventCount++) {
      client.call(other, Box::incrementCount);
    }
    client.create(Box::new, "box");
    cluster.advanceTime(Duration.ofHours(2));
    assertThat(client.call(box, Box::incrementCount)).isOne();
  }

  static Stream<byte[]> listValuesOfOtherTypes() {
    return Stream.of(CounterCodec.encode(1L << 32), new byte[] {1});
  }

  private static <T> List<T> callOnEveryShard(Supplier<T> call) {
    return IntStream.range(0, SerialCluster.SHARD_COUNT).mapToObj(_ -> call.get()).toList();
  }
}
