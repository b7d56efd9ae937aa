package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.core.event.DryRun;
import dev.tenure.core.event.EventCoordinator;
import dev.tenure.core.event.EventDescription;
import dev.tenure.core.event.Explanation;
import dev.tenure.core.event.Explanation.ContextUse;
import dev.tenure.core.execution.ApplicationRunner;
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
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The event behind {@code tenure explain}, and the names of the units that it lists. */
class DryRunTest {
  /** A key of a sorted map. */
  public enum Tier {
    STALLS,
    BALCONY
  }

  /** A key without an ordered form. */
  public record Seat(int row, String letter) {}

  /** Owns shows. */
  @Context
  public static class Theater {
    @Id final String id;
    final List<Show> shows = new ArrayList<>();
    final Map<String, Integer> byName = new HashMap<>();
    final Map<LocalDate, Integer> byDate = new TreeMap<>();
    final NavigableMap<Tier, Integer> byTier = new TreeMap<>();
    final Map<Seat, Integer> bySeat = new HashMap<>();
    final Set<Show> featured = new HashSet<>();

    public Theater(String id) {
      this.id = id;
    }

    public void addShow(String showId) {
      shows.add(new Show(showId));
    }

    public void addShows(int count) {
      for (int index = 0; index < count; index++) {
        shows.add(new Show("show" + shows.size()));
      }
    }

    public void sellTicket() {
      shows.getFirst().sellTicket();
    }

    public int numberTicket() {
      return ++shows.getFirst().lastNumber;
    }

    public void sellLater() {
      Tenure.sendEvent(Tenure.getRef(this), Theater::sellTicket);
    }

    public int countTickets() {
      return shows.stream().mapToInt(show -> show.soldCount).sum();
    }

    public void putKeys() {
      byName.put("x116", 1);
      byDate.put(LocalDate.of(2030, 1, 2), 1);
      byTier.put(Tier.BALCONY, 1);
      bySeat.put(new Seat(3, "B"), 1);
      featured.add(shows.getFirst());
    }
  }

  /** Has two tickets. */
  @Context
  public static class Show {
    @Id final String id;
    int soldCount;
    int lastNumber;

    Show(String id) {
      this.id = id;
    }

    public void sellTicket() {
      if (soldCount >= 2) {
        throw new IllegalStateException("sold out");
      }
      soldCount++;
    }
  }

  private final ApplicationCode code = ApplicationLoader.loadClasses(Theater.class);
  private final SimulatedCluster cluster =
      SimulatedCluster.builder(code)
          .configureNodes(config -> config.setPlacement(PlacementPolicy.SCATTER))
          // Contention would otherwise move the show to its theater.
          .configureNodes(config -> config.setDisabledFeatures(List.of("gathering")))
          .start();
  private final TenureClient client = cluster.getClient();
  private final Ref<Theater> theater = client.create(Theater::new, "main");
  private final Ref<Show> show = addRemoteShow();

  @Test
  void listsTheAccessInOwnershipOrderAndChangesNothing() {
    Explanation explanation = explainCall("sellTicket");
    explainCall("sellLater");
    cluster.runUntilSettled();

    assertThat(explanation.verdict()).isEqualTo(Explanation.Verdict.COMMITTED);
    assertThat(explanation.routingShard()).isEqualTo(cluster.findHomeShard(theater));
    assertThat(explanation.dominator()).isEqualTo(StoredNames.getContextKey(theater));
    assertThat(listUnits(explanation))
        .containsSubsequence(
            "Theater/main (header) SHARED value",
            "Show/" + show.getId() + " soldCount ESCROW at most 1 add 1");
    assertThat(findAnchor(explanation)).isNull();
    assertThat(client.call(theater, Theater::countTickets)).isZero();
  }

  @Test
  void validatesItsCachedReads() {
    explainCall("sellTicket");
    client.call(show, Show::sellTicket);
    client.call(show, Show::sellTicket);
    Explanation explanation = explainCall("sellTicket");

    assertThat(explanation.verdict()).isEqualTo(Explanation.Verdict.REJECTED);
    assertThat(explanation.reason()).isEqualTo("java.lang.IllegalStateException: sold out");
  }

  @Test
  void namesTheAnchorOfAContendedUnit() {
    for (int index = 0; index < 50; index++) {
      var _ = client.submit(theater, Theater::numberTicket);
    }
    cluster.runFor(Duration.ofMillis(500));

    assertThat(findAnchor(explainCall("numberTicket"))).isEqualTo(StoredNames.getContextKey(show));
    assertThat(findAnchor(explainCall("sellTicket"))).isNull();
  }

  @Test
  void runningEventsAreDescribedByMethodAndAnchor() {
    Set<String> descriptions = new HashSet<>();
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      EventCoordinator events = getEventCoordinator(shard);
      events.addObserver(attempt -> {
        EventDescription event = EventDescription.find(events, attempt);
        int methodId = Invocation.decode(event.invocation()).methodId();
        descriptions.add(code.getSchema().findMethod(methodId) + " at " + event.anchor());
      });
    }
    client.call(theater, Theater::sellLater);
    for (int index = 0; index < 50; index++) {
      var _ = client.submit(theater, Theater::numberTicket);
    }
    cluster.runFor(Duration.ofMillis(500));

    assertThat(descriptions)
        .contains(
            "Theater.sellTicket at null",
            "Theater.numberTicket at " + StoredNames.getContextKey(show));
  }

  @Test
  void takesNoAccessForALargePlan() {
    client.call(theater, Theater::addShows, 300);
    long largePlanCount = cluster.getCounters().getOrDefault("event.large_plans", 0L);
    Explanation explanation = explainCall("countTickets");

    assertThat(explanation.isLarge()).isTrue();
    assertThat(explanation.readsSnapshot()).isTrue();
    assertThat(explanation.contextCount()).isGreaterThan(300);
    assertThat(explanation.contexts()).hasSize(100);
    assertThat(cluster.getCounters()).containsEntry("event.large_plans", largePlanCount);
  }

  @Test
  void namesEntriesByTheirKeys() {
    assertThat(listUnits(explainCall("putKeys")))
        .map(line -> line.replaceFirst(" [A-Z]{6,}.*", ""))
        .contains(
            "Theater/main byName[\"x116\"]",
            "Theater/main byDate[2030-01-02]",
            "Theater/main byTier[\"BALCONY\"]",
            "Theater/main bySeat[{row: 3, letter: \"B\"}]",
            "Theater/main featured[\"" + show.getId() + "\"]");
  }

  /** Adds the first show, on another node than the theater. */
  private Ref<Show> addRemoteShow() {
    for (int number = 0; ; number++) {
      Ref<Show> candidate = Ref.of(Show.class, "first" + number);
      int shard = StoredNames.getContextKey(candidate).getHashShard(cluster.getShardCount());
      if (!cluster.awaitLeader(shard).equals(cluster.awaitLeader(theater))) {
        client.call(theater, Theater::addShow, candidate.getId());
        return candidate;
      }
    }
  }

  private Explanation explainCall(String methodName) {
    MethodModel method =
        code.getSchema().getClassModel("Theater").getMethods().stream()
            .filter(candidate -> candidate.getName().equals(methodName))
            .findFirst()
            .orElseThrow();
    byte[] payload =
        DryRun.encodePayload(
            Invocation.ofCall(StoredNames.getContextKey(theater), method, UnitKeys.MIN));
    int shard = cluster.findHomeShard(theater);
    SimulatedNode leader = cluster.awaitLeader(shard);
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    leader.execute(() -> leader.getShardHost().submitSystemEvent(shard, payload, reply::complete));
    assertThat(cluster.await(reply).status()).isEqualTo(Reply.Status.COMMITTED);
    return Explanation.decode(reply.join().body());
  }

  private @Nullable ContextKey findAnchor(Explanation explanation) {
    return DryRun.findAnchor(getEventCoordinator(explanation.routingShard()), explanation);
  }

  private EventCoordinator getEventCoordinator(int shard) {
    return cluster.awaitLeader(shard).getShardHost().getLeader(shard).getEventCoordinator();
  }

  private List<String> listUnits(Explanation explanation) {
    ApplicationRunner runner = new ApplicationRunner(code);
    List<String> lines = new ArrayList<>();
    for (ContextUse use : explanation.contexts()) {
      for (Explanation.UnitUse unit : use.units()) {
        String name =
            runner.describeContext(use.context())
                + " "
                + runner.describeUnit(use.context(), unit.key());
        lines.add("%s %s %s %s".formatted(name, unit.mode(), unit.guard(), unit.effect()).strip());
      }
    }
    return lines;
  }
}
