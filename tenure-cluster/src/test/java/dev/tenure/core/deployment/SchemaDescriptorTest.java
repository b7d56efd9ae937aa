package dev.tenure.core.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.StoredAs;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.SchemaException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Classes with the same {@code @StoredAs} name stand for successive versions of one class. */
class SchemaDescriptorTest {
  static class Identified {
    @Id final String id = "";
  }

  @Context
  @StoredAs("Reminder")
  public static class Reminder extends Identified {
    public Reminder() {}

    public void remind(int count) {}
  }

  @Context
  @StoredAs("Reminder")
  public static class RetypedReminder extends Identified {
    public RetypedReminder(int count) {}

    public void remind(String text) {}
  }

  interface Asset {}

  @Context
  static class GoldCard extends Card {}

  @Context
  static class Card extends Identified implements Asset {}

  @Context
  @StoredAs("Account")
  static class Account extends Identified {
    int balance;
    String owner;
    Queue<Card> cards;
  }

  @Context
  @StoredAs("Account")
  static class Widened extends Identified {
    List<Asset> cards;

    @StoredAs("owner")
    String holder;

    long balance;
    Instant opened;
  }

  @Context
  @StoredAs("Account")
  static class Retyped extends Identified {
    Integer balance;
    final String owner = "";
    Set<Card> cards;
  }

  @Context
  @StoredAs("Account")
  static class Reduced extends Identified {
    int balance;
    Queue<Card> cards;
  }

  @Context
  @StoredAs("Account")
  static class Reused extends Identified {
    int balance;
    long owner;
    Queue<Card> cards;
  }

  @Context
  @StoredAs("Account")
  static class Unannotated extends Identified {
    int balance;
    String holder;
  }

  @Context
  abstract static class Product extends Identified {}

  @StoredAs("Account")
  static class Reparented extends Product {
    int balance;
    String owner;
    Queue<Card> cards;
  }

  @Context
  @StoredAs("Holder")
  abstract static class Holder<K, S extends Comparable<S>, V> extends Identified {
    Set<K> keys;
    NavigableSet<S> sortedKeys;
    V value;
  }

  @StoredAs("Key")
  record Key(String name, int year) {}

  @StoredAs("Key")
  record WiderKey(long year, String name) {}

  @StoredAs("Key")
  record ShorterKey(String name) {}

  @StoredAs("Rank")
  enum Rank {
    LOW,
    HIGH
  }

  @StoredAs("Rank")
  enum LongerRank {
    @StoredAs("LOW")
    MINOR,
    HIGH,
    TOP
  }

  @StoredAs("Rank")
  enum ShorterRank {
    HIGH
  }

  @StoredAs("Pair")
  record Pair<A, B>(A first, B second) {}

  @StoredAs("Pair")
  record SwappedPair<A, B>(B first, A second) {}

  record Coin() implements Asset {}

  @StoredAs("Values")
  static class Values extends Holder<Key, Rank, Pair<String, Asset>> {}

  @StoredAs("Values")
  static class LongerValues extends Holder<WiderKey, LongerRank, Pair<String, Asset>> {}

  @StoredAs("Values")
  static class ShorterValues extends Holder<ShorterKey, ShorterRank, SwappedPair<String, Asset>> {}

  private final SchemaDescriptor accounts = describe(Account.class, Card.class, Asset.class);
  private final SchemaDescriptor values =
      describe(
          Holder.class, Values.class, Key.class, Rank.class, Pair.class, Asset.class, Coin.class);

  @Test
  void addedReorderedRenamedAndWidenedMembersAreCompatible() {
    assertThat(
            evolve(accounts, Widened.class, Card.class, Asset.class).findClass("Account").members())
        .hasSize(4)
        .noneMatch(StoredMember::isRetired);
    assertThat(
            evolve(
                    values,
                    Holder.class,
                    LongerValues.class,
                    WiderKey.class,
                    LongerRank.class,
                    Pair.class,
                    Asset.class,
                    Coin.class)
                .findClass("Key")
                .members())
        .hasSize(2);
  }

  @Test
  void changedTypesAreRefusedNamingEachField() {
    assertThatThrownBy(() -> evolve(accounts, Retyped.class, Card.class))
        .isInstanceOf(SchemaException.class)
        .hasMessageContainingAll(
            "Retyped.balance changed from int to Integer",
            "Retyped.cards changed from Queue<",
            "Retyped.owner became final");
    SchemaDescriptor widened = evolve(accounts, Widened.class, Card.class, Asset.class);
    assertThatThrownBy(() -> evolve(widened, Account.class, Card.class))
        .hasMessageContaining("Account.balance changed from long to int");
  }

  @Test
  void removedFieldCanReturnOnlyWithACompatibleType() {
    SchemaDescriptor reduced =
        evolve(evolve(accounts, Reduced.class, Card.class), Reduced.class, Card.class);
    assertThatThrownBy(() -> evolve(reduced, Reused.class, Card.class))
        .hasMessageContaining("Reused.owner reuses the name of a removed field of type String");
    assertThatThrownBy(() -> evolve(reduced, Account.class, Card.class))
        .hasMessageContaining("--reuse-stored Account.owner");
    assertThat(
            reduced
                .evolveTo(
                    accounts,
                    new Confirmations(List.of(), List.of("Account.owner")),
                    CodeChanges.NONE)
                .findClass("Account")
                .findMember("owner")
                .isRetired())
        .isFalse();
  }

  @Test
  void possibleRenameAndRemovedOwningFieldNeedConfirmation() {
    SchemaDescriptor schema = describe(Unannotated.class, Card.class);
    assertThatThrownBy(() -> accounts.evolveTo(schema, List.of()))
        .hasMessageContainingAll(
            "Account.owner was removed, but the new Unannotated.holder would start empty",
            "@StoredAs(\"owner\")",
            "--drop Account.owner",
            "Account.cards was removed, but the contexts in it would stay owned");
    assertThat(
            accounts
                .evolveTo(schema, List.of("Account.owner", "Account.cards"))
                .findClass("Account")
                .findMember("cards")
                .isRetired())
        .isTrue();
  }

  @Test
  void removedOrReparentedContextClassIsRefused() {
    assertThatThrownBy(() -> evolve(accounts, Card.class))
        .hasMessageContaining("Account was removed, but instances may be stored");
    assertThatThrownBy(() -> evolve(accounts, Product.class, Reparented.class, Card.class))
        .hasMessageContaining("Reparented changed its topmost context class");
    SchemaDescriptor dropped = accounts.evolveTo(describe(Card.class), List.of("Account"));
    assertThatThrownBy(() -> evolve(dropped, Reused.class, Card.class))
        .hasMessageContaining("Account reuses a name whose dropped state is not erased");
    assertThat(
            evolve(dropped.finishPurge(ClusterVersion.LATEST), Reused.class, Card.class)
                .findClass("Account")
                .members())
        .noneMatch(StoredMember::isRetired);
  }

  @Test
  void changesInsideValuesAreChecked() {
    assertThatThrownBy(() ->
            evolve(
                values,
                Holder.class,
                ShorterValues.class,
                ShorterKey.class,
                ShorterRank.class,
                SwappedPair.class,
                Asset.class))
        .hasMessageContainingAll(
            "Key.year was removed, but it is part of stored map keys",
            "Rank.LOW was removed",
            "Rank.LOW changed its position",
            "SwappedPair.first uses other type parameters",
            "Coin was removed");
  }

  @Context
  static class Table<K, V> extends Identified {
    final Map<K, V> rows = new HashMap<>();
  }

  @StoredAs("Price")
  record Price(long cents) {}

  @StoredAs("Price")
  record RenamedPrice(long amount) {}

  @Test
  void componentThatOnlyATypeVariableCouldMakeAKeyIsRemovedOnConfirmation() {
    SchemaDescriptor stored = SchemaDescriptor.decode(describe(Table.class, Price.class).encode());
    SchemaDescriptor next = describe(Table.class, RenamedPrice.class);

    assertThatThrownBy(() -> stored.evolveTo(next, List.of()))
        .hasMessageContainingAll("Price.cents was removed", "If no key of that class is stored");
    assertThat(
            stored.evolveTo(next, List.of("Price.cents", "RenamedPrice.amount")).getPendingDrops())
        .hasSize(1);
  }

  @Test
  void memberPurgeOfAnEarlierReleaseIsRepeatedOnce() {
    SchemaDescriptor running = describe(Table.class, RenamedPrice.class);
    SchemaDescriptor dropping =
        describe(Table.class, Price.class)
            .evolveTo(running, List.of("Price.cents", "RenamedPrice.amount"));
    // An earlier release finished a purge by forgetting the pending drop.
    SchemaDescriptor earlier =
        new SchemaDescriptor(
            List.of(Objects.requireNonNull(dropping.findClass("Price"))),
            List.of(),
            false,
            dropping.getIdentities(),
            QueuedValues.EMPTY);

    SchemaDescriptor repeating = earlier.evolveTo(running, List.of());
    SchemaDescriptor finished =
        SchemaDescriptor.decode(repeating.finishPurge(ClusterVersion.LATEST).encode());

    assertThat(earlier.getPendingDrops()).isEmpty();
    assertThat(repeating.getPendingDrops()).hasSize(1).isEqualTo(dropping.getPendingDrops());
    assertThat(finished.evolveTo(running, List.of()).getPendingDrops()).isEmpty();
  }

  @Test
  void classPurgeOfAnEarlierReleaseIsRepeatedOnce() {
    SchemaDescriptor running = describe(Account.class, Card.class);
    SchemaDescriptor dropping =
        describe(Account.class, Card.class, GoldCard.class).evolveTo(running, List.of("GoldCard"));
    SchemaDescriptor earlier =
        new SchemaDescriptor(
            dropping.getClasses(), List.of(), false, dropping.getIdentities(), QueuedValues.EMPTY);

    SchemaDescriptor repeating = earlier.evolveTo(running, List.of());
    SchemaDescriptor finished =
        SchemaDescriptor.decode(repeating.finishPurge(ClusterVersion.LATEST).encode());

    assertThat(repeating.getPendingDrops()).hasSize(1).isEqualTo(dropping.getPendingDrops());
    assertThat(finished.listDrops()).hasSize(1);
    assertThat(finished.evolveTo(running, List.of()).getPendingDrops()).isEmpty();
  }

  @Test
  void classPurgeBeforeTheFinalizationIsRepeated() {
    SchemaDescriptor running = describe(Account.class, Card.class);
    SchemaDescriptor dropping =
        describe(Account.class, Card.class, GoldCard.class).evolveTo(running, List.of("GoldCard"));

    SchemaDescriptor finished = SchemaDescriptor.decode(dropping.finishPurge(8).encode());

    assertThat(finished.getPendingDrops()).isEmpty();
    assertThat(finished.evolveTo(running, List.of()).getPendingDrops())
        .hasSize(1)
        .isEqualTo(dropping.getPendingDrops());
  }

  /** Format 1 does not record which methods the versions before the running one have scheduled. */
  @Test
  void timerOfAVersionBeforeTheUpgradeIsChecked() {
    SchemaDescriptor running = describe(Reminder.class);
    SchemaDescriptor upgraded = SchemaDescriptor.upgradeFormat(null, running, 2);

    assertThatThrownBy(() -> evolve(evolve(upgraded, Reminder.class), RetypedReminder.class))
        .hasMessageContaining("--drop Reminder.remind")
        .hasMessageNotContaining("Reminder.new");
    assertThatCode(
            () -> upgraded.evolveTo(describe(RetypedReminder.class), List.of("Reminder.remind")))
        .doesNotThrowAnyException();
    assertThatCode(
            () -> evolve(SchemaDescriptor.upgradeFormat(null, running, 1), RetypedReminder.class))
        .doesNotThrowAnyException();
  }

  @StoredAs("Price")
  static class MutablePrice {
    long cents;
  }

  @Test
  void formatTwoTakesTheSharingOfTheRunningVersion() {
    SchemaDescriptor running = describe(Table.class, Price.class);
    byte[] bytes = running.encode();
    // Without constants, format 2 is a prefix of the current format.
    bytes[0] = 2;
    SchemaDescriptor upgraded = SchemaDescriptor.upgradeFormat(bytes, running, 1);

    assertThatThrownBy(() -> evolve(upgraded, Table.class, MutablePrice.class))
        .hasMessageContaining("Price became mutable");
  }

  private static SchemaDescriptor describe(Class<?>... classes) {
    return new DescriptorBuilder(
            Schema.of(List.of(classes)), List.of(classes), new CodeSurvey(List.of()))
        .buildDescriptor();
  }

  private static SchemaDescriptor evolve(SchemaDescriptor stored, Class<?>... classes) {
    return SchemaDescriptor.decode(stored.encode()).evolveTo(describe(classes), List.of());
  }
}
