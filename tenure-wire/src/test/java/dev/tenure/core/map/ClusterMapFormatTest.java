package dev.tenure.core.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterMapFormatTest {
  private static final Address NODE = new Address("localhost", 1);
  private static final Member MEMBER = new Member(NODE, "", "", "", Member.State.ACTIVE);
  private static final Assignment ASSIGNMENT = new Assignment(List.of(NODE), List.of(), 2, 2, 0);
  private static final ClusterMap MAP =
      new ClusterMap(
          1, 7, PlacementPolicy.OWNERSHIP, 1, List.of(MEMBER), List.of(ASSIGNMENT, ASSIGNMENT));

  @Test
  void mapWithoutAMetadataRecoveryHasFormatTwo() {
    assertRoundTrip(MAP.withRecovery(0, 5, NODE), 2);
  }

  @Test
  void recoveredVersionSurvivesEditsInFormatThree() {
    ClusterMap map =
        MAP.withRecovery(ClusterMap.METADATA_SHARD, 5, NODE)
            .withNextVersion()
            .withMember(MEMBER)
            .withRecovery(0, 6, NODE);

    assertThat(map.recoveredVersion()).isEqualTo(MAP.version());
    assertRoundTrip(map, 3);
  }

  @Test
  void activeVersionSurvivesEditsInFormatFive() {
    ClusterMap map =
        MAP.withActiveVersion(8)
            .withAddedShards(List.of(ASSIGNMENT))
            .withAllShardsOpen()
            .withRecovery(ClusterMap.METADATA_SHARD, 5, NODE)
            .withUnacknowledgedRemoval()
            .withNextVersion()
            .withMember(MEMBER);

    assertThat(map.activeVersion()).isEqualTo(8);
    assertRoundTrip(map, 5);
    assertRoundTrip(map.withActiveVersion(7), 4);
  }

  @Test
  void mapOfALaterVersionIsRefusedByName() {
    byte[] encoded = MAP.withActiveVersion(ClusterVersion.LATEST + 1).encode();

    assertThatThrownBy(() -> ClusterMap.readFrom(new ByteReader(encoded)))
        .hasMessageContaining("active version is " + (ClusterVersion.LATEST + 1));
  }

  private static void assertRoundTrip(ClusterMap map, int expectedFormatVersion) {
    byte[] encoded = map.encode();
    assertThat(new ByteReader(encoded).readByte()).isEqualTo(expectedFormatVersion);
    assertThat(ClusterMap.readFrom(new ByteReader(encoded))).isEqualTo(map);
  }
}
