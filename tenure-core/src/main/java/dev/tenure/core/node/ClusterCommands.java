package dev.tenure.core.node;

import dev.tenure.core.admin.AdminRegistry;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.placement.Controller;
import dev.tenure.core.replication.GroupStatus;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The admin commands of a node that has joined a cluster. */
public final class ClusterCommands {
  /** Returns the node's cluster map. It takes no arguments. */
  public static final String GET_MAP = "get-map";

  /**
   * Makes the node's replica of a shard its only voter. The argument is the shard, as four bytes.
   * It can lose acknowledged events, and is only for a shard that has lost its majority
   * permanently.
   */
  public static final String RECOVER_SHARD = "recover-shard";

  private static final Logger LOG = LoggerFactory.getLogger(ClusterCommands.class);

  private final NodeServices services;

  private ClusterCommands(NodeServices services) {
    this.services = services;
  }

  static void registerCommands(AdminRegistry registry, NodeServices services) {
    ClusterCommands commands = new ClusterCommands(services);
    registry.registerCommand(
        GET_MAP,
        (_, callback) -> callback.accept(AdminResult.ofSuccess(services.getMap().encode())));
    registry.registerCommand(MapEditRequest.COMMAND, commands::editMap);
    registry.registerCommand(
        RECOVER_SHARD,
        (arguments, callback) -> callback.accept(commands.recoverShard(arguments.readInt())));
  }

  private void editMap(ByteReader arguments, Consumer<AdminResult> callback) {
    Controller controller = services.getPlacement().getController();
    if (controller == null) {
      callback.accept(AdminResult.ofNotLeader());
      return;
    }
    controller.editMap(
        MapEditRequest.readFrom(arguments)::applyTo,
        isCommitted ->
            callback.accept(isCommitted ? AdminResult.ofSuccess("") : AdminResult.ofNotLeader()));
  }

  private AdminResult recoverShard(int shard) {
    GroupStatus status = services.getReplication().getStatus(shard);
    if (status == null) {
      return AdminResult.ofFailure("this node has no replica of shard " + shard);
    }
    if (status.leader() != null) {
      return AdminResult.ofFailure(
          "shard " + shard + " needs no recovery: " + status.leader() + " leads it");
    }
    LOG.warn(
        "Recovering shard {} from this node's replica alone, whose log ends at index {}",
        shard,
        status.lastIndex());
    services.getReplication().forceSoleMembership(shard);
    return AdminResult.ofSuccess("");
  }
}
