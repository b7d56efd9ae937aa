package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.testkit.SimulatedCluster;
import java.util.concurrent.CompletableFuture;

/** Edits the map of a simulated cluster. */
public final class MapEditCommands {
  private MapEditCommands() {}

  public static void commitEdit(SimulatedCluster cluster, MapEditRequest edit) {
    CompletableFuture<AdminResult> result = new CompletableFuture<>();
    cluster
        .getClients()
        .getFirst()
        .sendAdminCommand(
            ClusterMap.METADATA_SHARD, MapEditRequest.COMMAND, edit, result::complete);
    assertThat(cluster.await(result).isSuccess()).as("success of %s", edit).isTrue();
  }
}
