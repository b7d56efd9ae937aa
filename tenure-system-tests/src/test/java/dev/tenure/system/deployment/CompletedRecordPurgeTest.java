package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A deployment drops one component of a record and adds another, so reading the purged value runs
 * the record's constructor.
 */
class CompletedRecordPurgeTest {
  private static final String DECLARATIONS =
      """
      @Context class Card { @Id final String id; int useCount; Card(String id) { this.id = id; } }
      record Slot(int number, Card card) {
        public boolean equals(Object other) { return other instanceof Slot slot && slot.number == number; }
        public int hashCode() { return number; }
      }
      """;
  private static final String INTERN_SLOTS =
      """
      Map<Slot, Slot> interned = new HashMap<>();
      slots = slots.stream().map(slot -> interned.computeIfAbsent(slot, key -> key)).toList();
      """;

  @TempDir Path directory;
  private SimulatedCluster cluster;

  @Test
  void contextInASuppliedComponentStaysOwned() {
    CompiledVersion version =
        deployConstructor(3, "if (primary == null) { primary = slots.getFirst().card(); }");

    version.call(cluster, "clearSlots");

    assertThat(version.call(cluster, "usePrimary")).isEqualTo(1);
    cluster.runUntilSettled();
    cluster.checkInvariants();
  }

  /** The cards that the constructor omits must not become {@code Ref}s in the stored list. */
  @Test
  void listStaysReadableIfTheConstructorOmitsMoreContextsThanOneEventReleases() {
    CompiledVersion version = deployConstructor(5_000, INTERN_SLOTS);

    assertThat(version.call(cluster, "countSlots")).isEqualTo(5_000);
    cluster.runUntilSettled();
    cluster.checkInvariants();
  }

  @Test
  void equalCopyWithOtherContentDoesNotReplaceAStoredComponent() {
    CompiledVersion version = deployConstructor(3, INTERN_SLOTS);

    assertThat(version.call(cluster, "getLastCardId")).isEqualTo("c2");
  }

  @Test
  void equalElementThatIsAssignedInPlaceIsReverted() {
    CompiledVersion version = deployConstructor(3, "slots.set(2, slots.getFirst());");

    assertThat(version.call(cluster, "getLastCardId")).isEqualTo("c2");
  }

  @Test
  void equalListElementDoesNotReplaceASentComponent() {
    assertThat(sendTag("List")).isEqualTo("a!");
  }

  @Test
  void equalSetElementDoesNotReplaceASentComponent() {
    assertThat(sendTag("Set")).isEqualTo("a!");
  }

  /** Returns the label that the node receives for a tag in a {@code collectionType}. */
  private String sendTag(String collectionType) {
    CompiledVersion version =
        new CompiledVersion(
            directory,
            "",
            """
            record Tag(int number, String label) {
              public boolean equals(Object other) { return other instanceof Tag tag && tag.number == number; }
              public int hashCode() { return number; }
            }
            record Tags(%1$s<Tag> tags) { Tags { tags = %1$s.of(new Tag(1, tags.iterator().next().label() + "!")); } }
            public String getLabel(Tags tags) { return tags.tags().iterator().next().label(); }
            """
                .formatted(collectionType),
            "");
    cluster = version.startCluster(1);
    return String.valueOf(
        version.call(
            cluster,
            "getLabel, new Account.Tags(java.util.%s.of(new Account.Tag(1, \"a\")))"
                .formatted(collectionType)));
  }

  /** Stores {@code slotCount} slots, and deploys a version with {@code constructorBody}. */
  private CompiledVersion deployConstructor(int slotCount, String constructorBody) {
    CompiledVersion first =
        new CompiledVersion(
            directory,
            "",
            """
            Wallet wallet;
            public void addSlots(int slotCount) {
              List<Slot> slots = new ArrayList<>();
              for (int index = 0; index < slotCount; index++) { slots.add(new Slot(index % 2, new Card("c" + index))); }
              wallet = new Wallet(slots, new Card("spare"));
            }
            """,
            DECLARATIONS + "record Wallet(List<Slot> slots, Card spare) {}");
    CompiledVersion second =
        new CompiledVersion(
            directory,
            "",
            """
            Wallet wallet;
            public int countSlots() { return wallet.slots().size(); }
            public String getLastCardId() { return wallet.slots().getLast().card().id; }
            public void clearSlots() { wallet = new Wallet(List.of(), wallet.primary()); }
            public int usePrimary() { return ++wallet.primary().useCount; }
            """,
            DECLARATIONS
                + "record Wallet(List<Slot> slots, Card primary) { Wallet { %s } }"
                    .formatted(constructorBody));
    cluster = first.startCluster(1, PlacementPolicy.OWNERSHIP);
    first.call(cluster, "addSlots, " + slotCount);
    second.deploy(cluster, "Wallet.spare");
    return second;
  }
}
