package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.OwnershipException;
import dev.tenure.client.Outcome;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.deployment.Deployer;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard is recovered from a replica that has missed the purge of dropped state. */
class RecoveredDropTest {
  private static final String FIELDS =
      """
      %s amount; final List<Integer> numbers = new ArrayList<>();
      public int fill() { amount = 12; for (int index = 0; index < 3000; index++) { numbers.add(index); } return 0; }
      public String describe() { return amount + " " + numbers.size(); }
      """;
  private static final String CARD =
      """
      @Context class Card {
        @Id final String id; %s limit;
        public Card(String id) { this.id = id; }
        public int fill() { limit = 7; return 0; }
        public String describe() { return "" + limit; }
        public int delete() { Tenure.deleteContext(this); return 0; }
      }
      """;
  private static final String CARD_FIELDS =
      "Card first; Card second; public int fill() { first = new Card(\"%s\"); second = first; return first.fill(); }";

  @TempDir Path directory;
  private SimulatedCluster cluster;
  private String accountId;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void fieldThatReusesADroppedNameStartsEmpty(int shard) {
    CompiledVersion last = compile(FIELDS.formatted("long"), "");
    startCluster(compile(FIELDS.formatted("double"), ""), shard);

    recoverWithout(shard, () -> dropFieldsAndDeploy(last));

    assertThat(callAccount(last, "describe")).isEqualTo("0 0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void valueAssignedAfterADropIsErasedOnlyByALaterDrop(boolean isDroppedAgain) {
    CompiledVersion first = compile(FIELDS.formatted("long"), "");
    CompiledVersion last = compile(FIELDS.formatted("int count; long"), "");
    startCluster(first, 1);
    dropFieldsAndDeploy(first);
    callAccount(first, "fill");

    recoverWithout(
        1, isDroppedAgain ? () -> dropFieldsAndDeploy(last) : () -> last.deploy(cluster));

    assertThat(callAccount(last, "describe")).isEqualTo(isDroppedAgain ? "0 0" : "12 3000");
  }

  @Test
  void replicaThatHasTheSwitchButNotThePurgeIsPurged() {
    CompiledVersion first = compile(FIELDS.formatted("long"), "");
    CompiledVersion second = compile("", "");
    startCluster(first, 1);
    Deployer.CommandSender sender = ApplicationJars.createCommandSender(cluster);
    Deployer.CommandSender senderWithoutPurge =
        (shard, command, arguments) ->
            command.equals("purge-dropped-state")
                ? CompletableFuture.completedFuture(AdminResult.ofFailure("interrupted"))
                : sender.sendToLeader(shard, command, arguments);
    assertThat(second.tryDeploy(cluster, senderWithoutPurge, "Account.amount", "Account.numbers"))
        .contains("dropped state is still stored");

    recoverWithout(1, () -> second.deploy(cluster));

    first.deploy(cluster);
    assertThat(callAccount(first, "describe")).isEqualTo("0 0");
  }

  /** The account lives on shard 1, and the leader of {@code hashShard} purges it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deploymentThatOutlivesARecoveryLeavesTheLostPurgePending(int hashShard) {
    CompiledVersion first = compile(FIELDS.formatted("long"), "");
    CompiledVersion second = compile("", "");
    startCluster(first, hashShard);
    moveAccount(1);
    Deployer.CommandSender sender = ApplicationJars.createCommandSender(cluster);
    CompletableFuture<Void> recovery = new CompletableFuture<>();
    AtomicBoolean hasPurged = new AtomicBoolean();
    Deployer.CommandSender delayingSender =
        (shard, command, arguments) -> {
          if (command.equals("purge-dropped-state")) {
            hasPurged.set(true);
          } else if (hasPurged.get()) {
            return recovery.thenCompose(_ -> sender.sendToLeader(shard, command, arguments));
          }
          return sender.sendToLeader(shard, command, arguments);
        };
    CompletableFuture<String> failure = new CompletableFuture<>();

    recoverWithout(
        1,
        () -> {
          var _ =
              new Deployer(delayingSender, cluster.getShardLayout())
                  .deployBundle(second.getBundle(), List.of("Account.amount", "Account.numbers"))
                  .whenComplete((_, exception) -> failure.complete(String.valueOf(exception)));
          cluster.runUntil(() -> recovery.getNumberOfDependents() > 0, "every pass has ended");
        });
    recovery.complete(null);
    String message = cluster.await(failure);
    second.deploy(cluster);
    first.deploy(cluster);

    assertThat(callAccount(first, "describe")).isEqualTo("0 0");
    assertThat(message).contains("dropped state is still stored", "recovered during the purge");
  }

  @Test
  void memberOfADroppedFieldCanBeDeleted() {
    assertMemberOfADroppedFieldCanBeDeleted(1);
  }

  @Test
  void memberOfADroppedFieldOnAnotherShardCanBeDeleted() {
    assertMemberOfADroppedFieldCanBeDeleted(0);
  }

  private void assertMemberOfADroppedFieldCanBeDeleted(int ownerShard) {
    String cardId = ForcedRecoveries.findId("app.Card", "c", 1);
    CompiledVersion last = compile("", CARD.formatted("long"));
    startCluster(
        compile(CARD_FIELDS.formatted(cardId), CARD.formatted("long")),
        ownerShard,
        builder -> builder.configureNodes(config -> config.setPlacement(PlacementPolicy.SCATTER)));

    recoverWithout(1, () -> last.deploy(cluster, "Account.first", "Account.second"));

    String call = "client.call(Ref.of(Card.class, \"%s\"), Card::%s)";
    assertThat(last.evaluate(cluster, call.formatted(cardId, "describe"))).isEqualTo("7");
    last.evaluate(cluster, call.formatted(cardId, "delete"));
  }

  @Test
  void memberOnAnotherShardKeepsTheReferenceOfARemainingField() {
    String cardId = ForcedRecoveries.findId("app.Card", "c", 1);
    CompiledVersion last =
        compile(
            "Card first; public int release() { first = null; return 0; }", CARD.formatted("long"));
    startCluster(
        compile(CARD_FIELDS.formatted(cardId), CARD.formatted("long")),
        0,
        builder -> builder.configureNodes(config -> config.setPlacement(PlacementPolicy.SCATTER)));

    recoverWithout(1, () -> last.deploy(cluster, "Account.second"));

    callAccount(last, "release");
    last.evaluate(
        cluster, "client.call(Ref.of(Card.class, \"%s\"), Card::delete)".formatted(cardId));
  }

  @Test
  void contextInADroppedSubtypeCanBeDeleted() {
    assertContextInADroppedValueCanBeDeleted("ByCard", "");
  }

  @Test
  void contextInADroppedComponentCanBeDeleted() {
    assertContextInADroppedValueCanBeDeleted(
        "ByCard.card", "record ByCard() implements Payment {}");
  }

  private void assertContextInADroppedValueCanBeDeleted(
      String droppedName, String lastDeclaration) {
    String cardId = ForcedRecoveries.findId("app.Card", "c", 1);
    String declarations =
        CARD.formatted("long")
            + "interface Payment {} record Cash(int cents) implements Payment {}";
    CompiledVersion last = compile("Payment payment;", declarations + lastDeclaration);
    startCluster(
        compile(
            "Payment payment; public int fill() { payment = new ByCard(new Card(\"%s\")); return 0; }"
                .formatted(cardId),
            declarations + "record ByCard(Card card) implements Payment {}"),
        1);

    recoverWithout(1, () -> last.deploy(cluster, droppedName));

    String deletion = "client.submit(Ref.of(Card.class, \"%s\"), Card::delete)".formatted(cardId);
    Object outcome = cluster.await((CompletableFuture<?>) last.evaluate(cluster, deletion));
    assertThat(outcome).as("outcome of the deletion").isInstanceOf(Outcome.Committed.class);
  }

  /** The last version has no pending drop, and a context that reuses the id keeps its edge. */
  @ParameterizedTest
  @CsvSource({"ByCard, Set, HashSet", "ByCard, List, ArrayList", "ByCard.card, List, ArrayList"})
  void contextInADroppedValueCanBeDeletedOnlyWithoutOtherReferences(
      String droppedName, String collectionType, String collectionClass) {
    String cardId = ForcedRecoveries.findId("app.Card", "c", 1);
    String declarations =
        CARD.formatted("long")
            + "interface Payment {} record Kept(Card card) implements Payment {}";
    String members =
        """
        final %s<Payment> payments = new %s<>(); Kept kept;
        public int keep() { kept = new Kept(new Card("%s")); return 0; }
        public int release() { kept = null; return 0; }
        public int clear() { payments.clear(); return 0; }
        """
            .formatted(collectionType, collectionClass, cardId);
    startCluster(
        compile(
            members
                + "public int fill() { keep(); payments.add(new ByCard(kept.card())); return 0; }",
            declarations + "record ByCard(Card card) implements Payment {}"),
        1);
    String lastDeclarations =
        declarations
            + (droppedName.equals("ByCard") ? "" : "record ByCard() implements Payment {}");
    CompiledVersion last = compile(members + "int count;", lastDeclarations);
    recoverWithout(
        1,
        () -> {
          compile(members, lastDeclarations).deploy(cluster, droppedName);
          last.deploy(cluster);
        });
    String deletion = "client.call(Ref.of(Card.class, \"%s\"), Card::delete)".formatted(cardId);

    assertThatThrownBy(() -> last.evaluate(cluster, deletion))
        .isInstanceOf(OwnershipException.class);
    callAccount(last, "release");
    last.evaluate(cluster, deletion);
    callAccount(last, "keep");
    callAccount(last, "clear");

    assertThatThrownBy(() -> last.evaluate(cluster, deletion))
        .isInstanceOf(OwnershipException.class);
    cluster.runUntilSettled();
    cluster.checkInvariants();
  }

  @Test
  void contextInADroppedAndARemainingComponentCannotBeDeleted() {
    CompiledVersion last =
        compile("Pair pair;", CARD.formatted("long") + "record Pair(Object first) {}");
    startCluster(
        compile(
            "Pair pair; public int fill() { Card card = new Card(\"c\"); pair = new Pair(card, card); return 0; }",
            CARD.formatted("long") + "record Pair(Object first, Card second) {}"),
        1);

    recoverWithout(1, () -> last.deploy(cluster, "Pair.second"));

    assertThatThrownBy(
            () -> last.evaluate(cluster, "client.call(Ref.of(Card.class, \"c\"), Card::delete)"))
        .isInstanceOf(OwnershipException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void classThatReusesADroppedNameHasNoInstances(int hashShard) {
    String cardId = ForcedRecoveries.findId("app.Card", "c", hashShard);
    CompiledVersion last = compile("", CARD.formatted("long"));
    startCluster(compile(CARD_FIELDS.formatted(cardId), CARD.formatted("double")), 1);

    recoverWithout(
        1,
        () -> {
          compile("", "").deploy(cluster, "Account.first", "Account.second", "Card");
          last.deploy(cluster);
        });

    String call = "client.call(client.create(Card::new, \"%s\"), Card::describe)".formatted(cardId);
    assertThat(last.evaluate(cluster, call)).isEqualTo("0");
  }

  private void startCluster(CompiledVersion version, int accountShard) {
    startCluster(version, accountShard, UnaryOperator.identity());
  }

  private void startCluster(
      CompiledVersion version,
      int accountShard,
      UnaryOperator<SimulatedCluster.Builder> configurer) {
    cluster = configurer.apply(ForcedRecoveries.createBuilder(version.getBundle())).start();
    accountId = ForcedRecoveries.findId("app.Account", "a", accountShard);
    version.evaluate(cluster, "client.create(Account::new, \"%s\")".formatted(accountId));
    callAccount(version, "fill");
  }

  private void moveAccount(int shard) {
    ForcedRecoveries.moveContext(
        cluster, new ContextKey(StoredNames.computeId("app.Account"), accountId), shard);
  }

  private void dropFieldsAndDeploy(CompiledVersion version) {
    compile("", "").deploy(cluster, "Account.amount", "Account.numbers");
    version.deploy(cluster);
  }

  private void recoverWithout(int shard, Runnable events) {
    ForcedRecoveries.recoverWithout(cluster, shard, /* isSurvivorEmpty= */ false, events);
    cluster.runUntilSettled();
    cluster.checkInvariants();
  }

  private Object callAccount(CompiledVersion version, String method) {
    return version.evaluate(
        cluster,
        "client.call(Ref.of(Account.class, \"%s\"), Account::%s)".formatted(accountId, method));
  }

  private CompiledVersion compile(String members, String declarations) {
    return new CompiledVersion(directory, "", members, declarations);
  }
}
