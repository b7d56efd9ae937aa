package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Outcome;
import dev.tenure.system.deployment.GeneratedVersion.Member;
import dev.tenure.system.deployment.GeneratedVersion.Role;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Deploys generated changes. Either the deployment is refused, or stored state, a pending timer and
 * the calls of an older client keep their meaning.
 */
class VersionPairTest {
  private static final int SEED_COUNT = Integer.getInteger("versions.seeds", 80);

  @TempDir Path directory;

  @Test
  void deploymentIsRefusedOrKeepsEveryMeaning() {
    int acceptedCount = 0;
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      GeneratedVersion first = new GeneratedVersion(random);
      GeneratedVersion second = new GeneratedVersion(first, random);
      try {
        acceptedCount += checkPair(seed, first, second) ? 1 : 0;
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + " failed with the changes " + second, e);
      }
    }
    assertThat(acceptedCount).isBetween(SEED_COUNT / 4, SEED_COUNT * 3 / 4);
  }

  /** Returns whether the deployment of {@code second} was accepted. */
  private boolean checkPair(long seed, GeneratedVersion first, GeneratedVersion second) {
    CompiledVersion oldClient = first.compile(directory);
    SimulatedCluster cluster = oldClient.startCluster(seed);
    oldClient.call(cluster, "fill");

    String refusal = second.compile(directory).tryDeploy(cluster);
    if (second.isDocumentedAsCompatible()) {
      assertThat(refusal).isEmpty();
    }
    GeneratedVersion running = refusal.isEmpty() ? second : first;
    boolean mayReject = refusal.isEmpty() && !second.isDocumentedAsCompatible();

    cluster.advanceClock(Duration.ofDays(2));
    cluster.runUntilSettled();
    assertThat(cluster.listDeadLetters()).isEmpty();
    List<Outcome<?>> outcomes = callAsOldClient(cluster, oldClient, first);
    for (Outcome<?> outcome : outcomes) {
      assertThat(outcome)
          .isInstanceOfAny(
              Outcome.Committed.class,
              mayReject ? Outcome.Rejected.class : Outcome.Committed.class);
    }
    if (outcomes.get(1) instanceof Outcome.Committed<?> total) {
      assertThat(total.result()).isEqualTo(12);
    }
    if (outcomes.get(2) instanceof Outcome.Committed<?> result) {
      assertThat(result.result()).isEqualTo(computeValues(first, first, Role.RESULT));
    }

    String payment = computeValues(first, running, Role.ARGUMENT) + " from 1 to 2";
    List<Integer> keyValues =
        Stream.concat(Stream.of(-1), running.getMembers(Role.KEY).stream().map(Member::id))
            .toList();
    assertThat(oldClient.call(cluster, "describe"))
        .isEqualTo(
            List.of(
                computeValues(first, running, Role.CONTEXT),
                computeValues(first, running, Role.VALUE),
                first.getMembers(Role.KEY).size() + 1,
                keyValues,
                Collections.nCopies(
                    outcomes.getFirst() instanceof Outcome.Committed ? 2 : 1, payment)));
    return refusal.isEmpty();
  }

  /**
   * Returns the outcomes of a payment, of a scalar result, and of the values of a record result.
   */
  private static List<Outcome<?>> callAsOldClient(
      SimulatedCluster cluster, CompiledVersion client, GeneratedVersion version) {
    String calls =
        """
        List.of(client.submit(#, Account::pay, %s, 1L, 2L), client.submit(#, Account::getTotal),
            client.submit(#, Account::getResult).<Object>thenApply(outcome ->
                outcome instanceof Outcome.Committed<Result>(Result result, _) ? new Outcome.Committed<>(%s, 0) : outcome))
        """
            .replace("#", "Ref.of(Account.class, \"a\")")
            .formatted(
                version.createRecord("Argument", Role.ARGUMENT),
                version.describeObject("result", Role.RESULT));
    return ((List<?>) client.evaluate(cluster, calls))
        .stream()
            .<Outcome<?>>map(future -> (Outcome<?>) cluster.await((CompletableFuture<?>) future))
            .toList();
  }

  /**
   * Returns, by id, what the members of {@code reader} mean in an object that {@code writer}
   * filled.
   */
  private static Map<Integer, Long> computeValues(
      GeneratedVersion writer, GeneratedVersion reader, Role role) {
    Set<Integer> writtenIds =
        writer.getMembers(role).stream().map(Member::id).collect(Collectors.toSet());
    Map<Integer, Long> values = new TreeMap<>();
    for (Member member : reader.getMembers(role)) {
      values.put(
          member.id(),
          writtenIds.contains(member.id()) || member.hasInitializer() ? member.getValue() : 0);
    }
    return values;
  }
}
