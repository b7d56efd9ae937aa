package dev.tenure.core.node;

import dev.tenure.core.admin.AdminRegistry;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.Controller;
import dev.tenure.core.replication.GroupStatus;
import dev.tenure.core.shard.ShardLeader;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The admin commands of a node that has joined a cluster. */
public final class ClusterCommands {
  /** Returns the node's cluster map. It takes no arguments. */
  public static final String GET_MAP = "get-map";

  /**
   * Makes the node's replica of a shard its only voter. The arguments are the shard, as four bytes,
   * and optionally the newest map of any node, from which the metadata group continues. It can lose
   * acknowledged events, and is only for a shard that has lost its majority permanently.
   */
  public static final String RECOVER_SHARD = "recover-shard";

  /**
   * Empties the node's replica of a shard, unless it has reached the generation that {@link
   * #RECOVER_SHARD} has started on another node. The arguments are the shard and that generation.
   */
  public static final String RESET_REPLICA = "reset-replica";

  /**
   * Declares that the node's replica of a shard holds all that it ever acknowledged. The argument
   * is the shard. It discards nothing, and fails if the replica is empty or damaged.
   */
  public static final String DECLARE_INTACT = "declare-intact";

  /** Takes a shard, and returns the hexadecimal ids of the undecided attempts of its leader. */
  public static final String LIST_ATTEMPTS = "list-attempts";

  private static final Logger LOG = LoggerFactory.getLogger(ClusterCommands.class);

  private final NodeServices services;

  private ClusterCommands(NodeServices services) {
    this.services = services;
  }

  static void registerCommands(AdminRegistry registry, NodeServices services) {
    ClusterCommands commands = new ClusterCommands(services);
    registry.registerCommand(
        GET_MAP, (_, callback) -> callback.accept(AdminResult.ofSuccess(services.getMap())));
    registry.registerCommand(MapEditRequest.COMMAND, commands::editMap);
    registry.registerCommand(ContextMoveRequest.COMMAND, commands::moveContext);
    registry.registerCommand(RECOVER_SHARD, commands::recoverShard);
    registry.registerCommand(RESET_REPLICA, commands::resetReplica);
    registry.registerCommand(DECLARE_INTACT, commands::declareIntact);
    registry.registerCommand(LIST_ATTEMPTS, commands::listAttempts);
  }

  private void editMap(ByteReader arguments, Consumer<AdminResult> callback) {
    Controller controller = services.getPlacement().getController();
    if (controller == null) {
      callback.accept(AdminResult.ofNotLeader());
      return;
    }
    controller.editMap(
        MapEditRequest.readFrom(arguments)::applyTo,
        version ->
            callback.accept(
                version.isPresent()
                    ? AdminResult.ofSuccess(writer -> writer.writeVarLong(version.getAsLong()))
                    : AdminResult.ofNotLeader()));
  }

  private void moveContext(ByteReader arguments, Consumer<AdminResult> callback) {
    ContextMoveRequest request = ContextMoveRequest.readFrom(arguments);
    services.getMap().requireShard(request.destinationShard());
    services
        .getShards()
        .submitSystemEvent(
            request.destinationShard(),
            request.encodeEvent(),
            /* isExclusive= */ true,
            reply -> callback.accept(AdminResult.ofReply(reply)));
  }

  private void recoverShard(ByteReader arguments, Consumer<AdminResult> callback) {
    GroupStatus replica = getLeaderlessReplica(arguments.readInt());
    if (arguments.hasRemaining()) {
      services.getPlacement().offerMap(ClusterMap.readFrom(arguments));
    }
    requireConfirmedShard(replica);
    LOG.warn(
        "Recovering shard {} from this node's replica alone, whose log ends at index {}",
        replica.group(),
        replica.lastIndex());
    services.getReplication().forceSoleMembership(replica.group());
    callback.accept(AdminResult.ofSuccess(""));
  }

  /**
   * The controller may replace a proposal before it learns of its recovery, whose generation would
   * later supersede a shard with data. A recovered metadata group replaces no proposal.
   */
  private void requireConfirmedShard(GroupStatus replica) {
    int shard = replica.group();
    ClusterMap map = services.getMap();
    if (replica.lastIndex() == 0
        && map.getMetadataGeneration() == 0
        && (!map.hasShard(shard) || map.getAssignment(shard).isProposed())) {
      throw new IllegalArgumentException(
          "shard %d is being added and needs no recovery: it is founded again on the nodes that answer, once the metadata group has a leader"
              .formatted(shard));
    }
  }

  private void resetReplica(ByteReader arguments, Consumer<AdminResult> callback) {
    int shard = arguments.readInt();
    services.getMap().requireShard(shard);
    services
        .getReplication()
        .requireGeneration(
            shard, arguments.readVarLong(), services.getMap().getAssignment(shard).getHosts());
    callback.accept(AdminResult.ofSuccess(""));
  }

  private void declareIntact(ByteReader arguments, Consumer<AdminResult> callback) {
    int shard = arguments.readInt();
    if (!services.getReplication().declareIntact(shard)) {
      throw new IllegalArgumentException(
          "the replica of shard " + shard + " is missing, empty or damaged");
    }
    LOG.warn("An operator has declared this node's replica of shard {} intact", shard);
    callback.accept(AdminResult.ofSuccess(""));
  }

  private void listAttempts(ByteReader arguments, Consumer<AdminResult> callback) {
    int shard = arguments.readInt();
    ShardLeader leader = services.getShards().getLeader(shard);
    GroupStatus replica = services.getReplication().getStatus(shard);
    if (replica == null || !replica.isLeader()) {
      callback.accept(AdminResult.ofNotLeader());
      return;
    }
    for (int count = arguments.readCount(); leader != null && count > 0; count--) {
      // A grant that its shard has lost may still be in flight, and must not start an attempt
      // later.
      leader.fenceCarriedGrants(arguments.readInt(), arguments.readVarLong());
    }
    // A fenced term starts no attempts.
    List<byte[]> keys = leader == null ? List.of() : leader.listAttemptKeys();
    callback.accept(
        AdminResult.ofSuccess(writer ->
            writer.writeList(keys, (key, _) -> writer.writeString(HexFormat.of().formatHex(key)))));
  }

  private GroupStatus getLeaderlessReplica(int shard) {
    GroupStatus replica = services.getReplication().getStatus(shard);
    if (replica == null) {
      throw new IllegalArgumentException("this node has no replica of shard " + shard);
    }
    if (replica.leader() != null) {
      throw new IllegalArgumentException(
          "shard " + shard + " needs no recovery: " + replica.leader() + " leads it");
    }
    return replica;
  }
}
