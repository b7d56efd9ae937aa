package dev.tenure.core.placement;

import static dev.tenure.core.placement.ClusterModel.createMembers;
import static dev.tenure.core.placement.ClusterModel.getAddress;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.map.ClusterMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AddressChangeTest {
  /** Node 0 has left the cluster, but the log still has maps that name it. */
  private final ClusterMap earlierMap = createMap(0, 4);

  private final ClusterMap newestMap = createMap(1, 4);

  @Test
  void memberTakesTheAddressOfAFormerMember() {
    AddressChange change = new AddressChange(newestMap, Map.of(getAddress(1), getAddress(0)));

    assertThat(change.applyTo(newestMap).getProcesses())
        .containsExactlyInAnyOrder(getAddress(0), getAddress(2), getAddress(3));
    assertThat(change.applyTo(earlierMap).getProcesses()).hasSize(4).doesNotHaveDuplicates();
  }

  @Test
  void formerMemberGetsNoAddressThatAMemberTakes() {
    AddressChange change =
        new AddressChange(
            newestMap, Map.of(getAddress(1), getAddress(0), getAddress(2), getAddress(1)));

    assertThat(change.mapAddress(getAddress(0).withLoop(1))).isEqualTo(getAddress(2).withLoop(1));
    assertThat(change.applyTo(earlierMap).getProcesses()).hasSize(4).doesNotHaveDuplicates();
  }

  private static ClusterMap createMap(int fromIndex, int toIndex) {
    return new ClusterModel(createMembers(fromIndex, toIndex), 8, 3).map;
  }
}
