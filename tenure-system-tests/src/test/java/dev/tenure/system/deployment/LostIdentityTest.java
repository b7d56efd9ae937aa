package dev.tenure.system.deployment;

import static dev.tenure.core.unit.SystemContexts.APPLICATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.deployment.ApplicationKeys;
import dev.tenure.core.store.UnitStore;
import dev.tenure.system.issues.ExpectedFailure;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code ==} rejects its event only where one object may have been stored as copies. */
class LostIdentityTest {
  /** {@code first} and {@code second} have the bytes that release 0.1.0 stored for one object. */
  private static final String TWINS =
      """
      record Price(int cents) {}
      static final class Tag {}
      Price first = new Price(1), second = new Price(1), third = new Price(3);
      final List<Tag> tags = new ArrayList<>(List.of(new Tag(), new Tag()));
      public boolean areTwinsSame() { return first == second; }
      public boolean areOthersSame() { return first == third; }
      public int countTags() { return new HashSet<>(tags).size(); }
      """;

  private static final String STATES =
      """
      static final class State { static final State OPEN = new State(), CLOSED = new State(); }
      State state = new State();
      public void close() { state = State.CLOSED; }
      public String getState() { return state == State.OPEN ? "open" : state == State.CLOSED ? "closed" : "other"; }
      """;

  private static final String REJECTION = "with equal content are compared with ==";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Price      | new Price(7)
          Object     | new Price(7)
          Box<Price> | new Box<>(new Price(7))
          Box<Card>  | new Box<>(new Card("c"))
          String     | "a".repeat(2)
          Long       | Long.valueOf(1000)
          BigDecimal | new BigDecimal("1.5")
          ZoneId     | ZoneOffset.ofTotalSeconds(61)
          Ref<Card>  | Ref.of(Card.class, "c")
          """)
  void comparisonOfCopiesIsRejectedEvenIfCaught(String type, String initializer) {
    String members =
        """
        record Price(int cents) {}
        record Box<T>(T content) {}
        @Context static class Card { @Id final String id; Card(String id) { this.id = id; } }
        %s first, second;
        public void shareValue() { second = first = %s; }
        """
            .formatted(type, initializer)
            .replace("BigDecimal", "java.math.BigDecimal");
    // Equal strings without ids are read as interned, so only a computed one differs.
    String comparison =
        "public boolean isSame() { try { return first == %s; } catch (RuntimeException e) { return false; } }"
            .formatted(type.equals("String") ? initializer : "second");
    CompiledVersion first = compileVersion(members);
    CompiledVersion second = compileVersion(members + comparison);
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "shareValue");
    second.deploy(cluster, "identity");

    assertThatThrownBy(() -> second.call(cluster, "isSame")).hasMessageContaining(REJECTION);
  }

  @Test
  void shortcutBeforeEqualsIsNotRejected() {
    String members = "record Price(int cents) {} Price first = new Price(1), second = first;";
    CompiledVersion second =
        compileVersion(
            members
                + "public boolean isEqual() { return first == second || first.equals(second); }");
    SimulatedCluster cluster = compileVersion(members).startCluster(1);
    second.deploy(cluster, "identity");

    assertThat(second.call(cluster, "isEqual")).isEqualTo(true);
  }

  @Test
  void copiesOfAChangedConstantAreRejectedInLaterVersions() {
    String members =
        """
        record Rate(int percent) { static final Rate DEFAULT = new Rate(%d); }
        Rate first = Rate.DEFAULT, second = first;
        public boolean isSame() { return first == second; }
        """;
    SimulatedCluster cluster = compileVersion(members.formatted(5)).startCluster(1);
    compileVersion(members.formatted(7)).deploy(cluster, "Rate.DEFAULT");
    CompiledVersion third = compileVersion(members.formatted(7) + "int count;");
    third.deploy(cluster);

    assertThatThrownBy(() -> third.call(cluster, "isSame")).hasMessageContaining(REJECTION);
  }

  @Test
  void deploymentThatChangesNoIdentityKeepsEqualInstancesDistinct() {
    SimulatedCluster cluster = compileVersion(TWINS).startCluster(1);
    CompiledVersion second = compileVersion(TWINS + "int count;");
    second.deploy(cluster);

    assertThat(second.call(cluster, "areTwinsSame")).isEqualTo(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dataWithoutIdsIsRejectedWithOrWithoutADeployment(boolean isRedeployed) {
    CompiledVersion version = compileVersion(TWINS);
    SimulatedCluster cluster = version.startCluster(1);
    downgradeFormat(cluster, _ -> null);
    if (isRedeployed) {
      compileVersion(TWINS + "int count;").deploy(cluster);
    }

    assertThat(version.call(cluster, "areOthersSame")).isEqualTo(false);
    assertThatThrownBy(() -> version.call(cluster, "areTwinsSame")).hasMessageContaining(REJECTION);
    assertThat(version.call(cluster, "countTags")).isEqualTo(2);

    version.deployReusing(cluster, "identity");
    assertThat(version.call(cluster, "areTwinsSame")).isEqualTo(false);
  }

  @Test
  void constantOfDataWithoutIdsIsComparableOnceItIsAssigned() {
    CompiledVersion version = compileVersion(STATES);
    SimulatedCluster cluster = version.startCluster(1);
    downgradeFormat(cluster, _ -> null);

    assertThatThrownBy(() -> version.call(cluster, "getState")).hasMessageContaining(REJECTION);
    version.call(cluster, "close");
    assertThat(version.call(cluster, "getState")).isEqualTo("closed");
  }

  @Test
  void firstVersionOfFormatThreeKeepsItsIdentity() {
    CompiledVersion version = compileVersion(TWINS);
    SimulatedCluster cluster = version.startCluster(1);
    downgradeFormat(cluster, LostIdentityTest::toFormatThree);

    assertThat(version.call(cluster, "areTwinsSame")).isEqualTo(false);
    compileVersion(TWINS + "int count;").deploy(cluster);
    assertThat(version.call(cluster, "areTwinsSame")).isEqualTo(false);
  }

  /** Format 3 records neither a confirmed loss, nor the constants of the formats before it. */
  @Test
  void laterVersionOfFormatThreeHasLostItsIdentity() {
    CompiledVersion version = compileVersion(TWINS);
    SimulatedCluster cluster = compileVersion(TWINS + "void unused() {}").startCluster(1);
    version.deploy(cluster);
    downgradeFormat(cluster, LostIdentityTest::toFormatThree);

    assertThatThrownBy(() -> version.call(cluster, "areTwinsSame")).hasMessageContaining(REJECTION);
    assertThat(compileVersion(TWINS + "static final Price FREE = new Price(0);").tryDeploy(cluster))
        .contains("--drop Account.FREE");
  }

  @Test
  void shortcutInCompareToAcceptsEqualValuesAfterAnUpgrade() {
    assertEqualValuesCompareAfterAnUpgrade(/* isRedeployed= */ false);
  }

  @Test
  @ExpectedFailure(message = REJECTION)
  void shortcutInCompareToAcceptsEqualValuesAfterADeploymentAndAnUpgrade() {
    assertEqualValuesCompareAfterAnUpgrade(/* isRedeployed= */ true);
  }

  private void assertEqualValuesCompareAfterAnUpgrade(boolean isRedeployed) {
    String members =
        """
        record Price(int cents) implements Comparable<Price> {
          public int compareTo(Price other) { if (this == other) return 0; return Integer.compare(cents, other.cents); }
        }
        Price first = new Price(1), second = new Price(1);
        public int comparePrices() { return first.compareTo(second); }
        """;
    CompiledVersion version = compileVersion(members);
    SimulatedCluster cluster = version.startCluster(1);
    if (isRedeployed) {
      compileVersion(members + "int count;").deploy(cluster);
    }
    downgradeFormat(cluster, LostIdentityTest::toFormatThree);

    assertThat(version.call(cluster, "comparePrices")).isEqualTo(0);
  }

  /** Without constants, format 3 lacks only the final count of classes with lost identity. */
  private static byte[] toFormatThree(byte[] descriptor) {
    byte[] converted = Arrays.copyOf(descriptor, descriptor.length - 1);
    converted[0] = 3;
    return converted;
  }

  /** Stores the units of a version without history as an earlier release did. */
  private static void downgradeFormat(
      SimulatedCluster cluster, UnaryOperator<byte @Nullable []> descriptorMapper) {
    cluster.runUntilSettled();
    for (SimulatedNode node : cluster.getNodes()) {
      for (UnitStore store : node.getShardHost().getStores().values()) {
        byte[] version =
            Objects.requireNonNull(store.getValue(APPLICATION, ApplicationKeys.VERSION));
        assertThat(ApplicationKeys.findHistoryKey(version)).isNull();
        store.putValue(
            APPLICATION, ApplicationKeys.VERSION, Arrays.copyOf(version, version.length - 1));
        byte[] descriptor = store.getValue(APPLICATION, ApplicationKeys.DESCRIPTOR);
        if (descriptor != null) {
          store.putValue(
              APPLICATION, ApplicationKeys.DESCRIPTOR, descriptorMapper.apply(descriptor));
        }
      }
    }
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
