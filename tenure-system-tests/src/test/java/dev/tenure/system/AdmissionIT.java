package dev.tenure.system;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.chaos.ChaosCluster;
import dev.tenure.chaos.Polling;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.server.fault.NodeFault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Which events run at the same time. Worker threads are blocked inside their runs, so no event can
 * end, and the runs that have started by then overlap in time.
 */
@ExtendWith(SharedCluster.class)
final class AdmissionIT {
  private static final String BLOCKED_RUNS = "fault.blocked_runs";
  private static final String ACCESS_WAITS = "access.waits";
  private static final int EVENTS_PER_POLL = 50;

  private final ChaosCluster cluster;
  private final VertexFixture fixture;
  private final TenureClient client;
  private final TenureClient exclusiveClient;

  AdmissionIT(ChaosCluster cluster) {
    this.cluster = cluster;
    fixture = new VertexFixture(cluster);
    client = cluster.getClient();
    exclusiveClient = client.withExclusiveAdmission();
  }

  @AfterEach
  void clearFaults() throws IOException {
    cluster.setFaultsOnAllNodes();
  }

  @Test
  void slowEventsWithoutConflictOverlapBeneathOneDepartment() throws IOException {
    Ref<Vertex> department = fixture.createVertices(1).getFirst();
    List<Ref<Vertex>> courses = new ArrayList<>(fixture.createVertices(3));
    // A second course on each of the same shards, so that events also overlap within a node.
    courses.addAll(fixture.createVertices(3));
    courses.forEach(course -> fixture.addMember(department, course));

    assertThat(countOverlappingRuns(courses, course -> submitSlowEvent(client, department, course)))
        .isEqualTo(6);
  }

  @Test
  void exclusiveEventsUnderDifferentDominatorsOverlap() throws IOException {
    assertThat(countOverlappingRuns(createSiblings(), this::submitExclusiveEvent)).isEqualTo(3);
  }

  @Test
  void exclusiveEventsUnderOneDominatorDoNotOverlap() throws IOException {
    List<Ref<Vertex>> siblings = createSiblings();
    Ref<Vertex> sharedMember = fixture.createVertices(1).getFirst();
    siblings.forEach(sibling -> fixture.addMember(sibling, sharedMember));

    assertThat(countOverlappingRuns(siblings, this::submitExclusiveEvent)).isEqualTo(1);
  }

  @Test
  void fullShardRefusesAsOverloadedAndThenServesAgain() throws IOException {

    List<Ref<Vertex>> chain = fixture.createChainAndHoldFetches(2);
    Supplier<CompletableFuture<Outcome<Integer>>> request =
        () -> client.submit(chain.getFirst(), Vertex::incrementChain);
    List<CompletableFuture<Outcome<Integer>>> events = new ArrayList<>();
    Polling.waitUntil(
        "the shard, whose events cannot finish, refuses one as overloaded",
        () -> {
          Stream.generate(request)
              .limit(EVENTS_PER_POLL)
              .forEach(
                  event -> events.add(event.thenCompose(cluster.getRetrier()::resolveOutcome)));
          return events.stream()
              .anyMatch(event ->
                  event.getNow(null) instanceof Outcome.Refused<?> refused
                      && refused.reason().startsWith("overloaded: shard"));
        });
    cluster.setFaultsOnAllNodes();

    List<Outcome<Integer>> outcomes = events.stream().map(CompletableFuture::join).toList();
    cluster.getRetrier().callWithRetries(request);
    long commitCount = 1 + outcomes.stream().filter(Outcome.Committed.class::isInstance).count();
    assertThat(fixture.readValues(chain)).containsOnly(commitCount);
  }

  /** Creates three members of one owner. Each is its own dominator until they share a member. */
  private List<Ref<Vertex>> createSiblings() throws IOException {
    List<Ref<Vertex>> vertices = fixture.createVertices(4);
    List<Ref<Vertex>> siblings = vertices.subList(1, vertices.size());
    siblings.forEach(sibling -> fixture.addMember(vertices.getFirst(), sibling));
    return siblings;
  }

  /** Returns how many events run once each either runs or is queued. All must then commit. */
  private long countOverlappingRuns(
      List<Ref<Vertex>> vertices, Function<Ref<Vertex>, CompletableFuture<Outcome<Void>>> event)
      throws IOException {
    fixture.awaitQuiescence();
    long initialRunCount = fixture.sumCounter(BLOCKED_RUNS);
    long expectedSum = initialRunCount + fixture.sumCounter(ACCESS_WAITS) + vertices.size();
    cluster.setFaultsOnAllNodes(NodeFault.BLOCK_WORKERS);
    List<CompletableFuture<Outcome<Void>>> events = vertices.stream().map(event).toList();
    Polling.waitUntil(
        "each event runs or is queued",
        () ->
            events.stream().anyMatch(CompletableFuture::isDone)
                || fixture.sumCounter(BLOCKED_RUNS) + fixture.sumCounter(ACCESS_WAITS)
                    >= expectedSum);
    long runCount = fixture.sumCounter(BLOCKED_RUNS) - initialRunCount;
    assertThat(events).noneMatch(CompletableFuture::isDone);

    cluster.setFaultsOnAllNodes();
    assertThat(events).map(CompletableFuture::join).hasOnlyElementsOfType(Outcome.Committed.class);
    assertThat(fixture.readValues(vertices)).doesNotContain(0L);
    return runCount;
  }

  private CompletableFuture<Outcome<Void>> submitExclusiveEvent(Ref<Vertex> target) {
    return submitSlowEvent(exclusiveClient, target, target);
  }

  private static CompletableFuture<Outcome<Void>> submitSlowEvent(
      TenureClient sender, Ref<Vertex> target, Ref<Vertex> writtenVertex) {
    return sender.submit(target, Vertex::computeSlowly, asContext(writtenVertex));
  }
}
