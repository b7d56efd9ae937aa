package dev.tenure.core.deployment;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.execution.IndexStates;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.Node;
import dev.tenure.core.request.Reply;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in deployment. It serves the {@link Deployer}'s commands, installs the application
 * on the shards of a new cluster, and loads the deployed version before any event needs it, so that
 * a follower that becomes leader serves at once. Event loop only.
 */
public final class DeploymentService {
  /** Runs a deployment event. The arguments are the shard, as four bytes, and the payload. */
  static final String EVENT_COMMAND = "deployment-event";

  /**
   * Answers once the node has loaded the version that its replicas store. It takes no arguments.
   */
  public static final String LOAD_COMMAND = "load-application";

  /** 1 if the node has refused an event for its regional rules since the last deployment. */
  public static final String RULES_MISMATCH_GAUGE = "deployment.regional_rules_mismatch";

  /** The indexes that a deployment has yet to build or verify, at the primary shard's leader. */
  public static final String UNFINISHED_INDEXES_GAUGE = "deployment.unfinished_indexes";

  /** Starts the readiness problem of a node that cannot load the stored application. */
  public static final String LOAD_FAILURE_PREFIX = ApplicationCache.LOAD_FAILURE_PREFIX;

  private static final Logger LOG = LoggerFactory.getLogger(DeploymentService.class);
  private static final String INSTALLATION_PROBLEM =
      "the application is not installed on this node's shards yet";

  /** Each installation copies the bundle in its run, before it reserves memory. */
  private static final int MAX_INSTALLING_BYTES = 2 << 20;

  private static final long STARTUP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long IDLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final Environment environment;
  private final Node node;
  private final VersionedRunner runner;
  private final EdgeOrderService edgeOrder;
  private final BitSet installingShards = new BitSet();
  private boolean isLoading;
  private boolean isRecording;

  /** Why the node is not ready. Once null, it stays null. */
  private @Nullable String startupProblem = INSTALLATION_PROBLEM;

  private DeploymentService(Environment environment, Node node, VersionedRunner runner) {
    this.environment = environment;
    this.node = node;
    this.runner = runner;
    this.edgeOrder = new EdgeOrderService(environment, node);
  }

  /** Starts the service for {@code node}, which runs its events with {@code runner}. */
  public static void start(Environment environment, Node node, VersionedRunner runner) {
    DeploymentService service = new DeploymentService(environment, node, runner);
    node.addReadinessCheck(() -> service.startupProblem);
    node.getAdminRegistry().registerCommand(EVENT_COMMAND, service::submitEvent);
    node.getAdminRegistry()
        .registerCommand(LOAD_COMMAND, (_, callback) -> service.loadStoredVersion(callback));
    node.getAdminRegistry()
        .registerCommand(PurgeService.COMMAND, new PurgeService(environment, node)::continuePass);
    environment
        .counters()
        .registerGauge(
            RULES_MISMATCH_GAUGE,
            () -> runner.getApplication().rulesCheck().hasRefusedEvent() ? 1 : 0);
    environment.counters().registerGauge(UNFINISHED_INDEXES_GAUGE, service::countUnfinishedIndexes);
    service.checkShards();
  }

  private long countUnfinishedIndexes() {
    ShardHost host = node.getShardHost();
    int shard = ApplicationKeys.PRIMARY_SHARD;
    UnitStore store = host == null || host.getLeader(shard) == null ? null : host.getStore(shard);
    byte[] version =
        store == null ? null : store.getValue(SystemContexts.APPLICATION, ApplicationKeys.VERSION);
    if (store == null || version == null || !runner.isLatestVersion(version)) {
      return 0;
    }
    int activeVersion = Objects.requireNonNull(node.getMap()).activeVersion();
    return runner
        .getApplication()
        .runner()
        .countUnfinishedIndexes(store, activeVersion >= IndexStates.MIN_ACTIVE_VERSION);
  }

  private void submitEvent(ByteReader arguments, Consumer<AdminResult> callback) {
    int shard = arguments.readInt();
    ShardHost host = node.getShardHost();
    if (host == null || host.getStore(shard) == null) {
      callback.accept(AdminResult.ofNotLeader());
      return;
    }
    // A switch needs every shard's version unit at once. With a shared rank it would yield them
    // whenever a backlog delays one, and miss its deadline.
    host.submitSystemEvent(
        shard,
        arguments.readBytes(),
        /* isExclusive= */ true,
        reply -> callback.accept(AdminResult.ofReply(reply)));
  }

  private void checkShards() {
    boolean isInstalled = true;
    for (Map.Entry<Integer, UnitStore> replica : listStores().entrySet()) {
      if (replica.getValue().getValue(SystemContexts.APPLICATION, ApplicationKeys.VERSION)
          == null) {
        isInstalled = false;
        installApplication(replica.getKey());
      } else if (runner.getApplication().rulesCheck().needsRecording()) {
        submitRecording(replica.getKey(), DeploymentEvents.encodeRecordRules());
      } else if (runner.getApplication().runner().getIdentityCheck().needsRecording()) {
        submitRecording(replica.getKey(), DeploymentEvents.encodeRecordLostIdentity());
      } else {
        edgeOrder.startPassIfNeeded(replica.getKey(), replica.getValue());
      }
    }
    if (!isLoading && node.getShardHost() != null && (isInstalled || startupProblem == null)) {
      isLoading = true;
      loadStoredVersion(result -> {
        isLoading = false;
        startupProblem = result.isSuccess() || startupProblem == null ? null : result.getText();
      });
    }
    environment
        .scheduler()
        .schedule(
            startupProblem == null && isInstalled ? IDLE_INTERVAL_NS : STARTUP_INTERVAL_NS,
            this::checkShards);
  }

  private void installApplication(int shard) {
    ShardHost host = Objects.requireNonNull(node.getShardHost());
    ClusterMap map = Objects.requireNonNull(node.getMap());
    // Deployments must include an installed shard, so every node must know an added one first.
    boolean isKnown =
        shard < map.shardLayout().hashShardCount() || !map.getAssignment(shard).isFounding();
    long installingBytes =
        (long) installingShards.cardinality() * runner.getApplication().bundle().getByteCount();
    if (isKnown
        && host.getLeader(shard) != null
        && !installingShards.get(shard)
        && installingBytes < MAX_INSTALLING_BYTES) {
      installingShards.set(shard);
      host.submitSystemEvent(
          shard,
          DeploymentEvents.encodeInstall(),
          reply -> {
            installingShards.clear(shard);
            if (startupProblem != null && reply.status() == Reply.Status.REFUSED) {
              startupProblem = INSTALLATION_PROBLEM + ": " + AdminResult.ofReply(reply).getText();
            }
          });
    }
  }

  private void submitRecording(int shard, byte[] payload) {
    ShardHost host = Objects.requireNonNull(node.getShardHost());
    if (host.getLeader(shard) != null && !isRecording) {
      isRecording = true;
      host.submitSystemEvent(shard, payload, /* isExclusive= */ true, _ -> isRecording = false);
    }
  }

  /** Loads the highest version that a replica on this node stores, unless it is loaded. */
  private void loadStoredVersion(Consumer<AdminResult> callback) {
    UnitStore newest =
        listStores().values().stream()
            .filter(store -> readVersion(store) != null)
            .max(
                Comparator.comparingInt(
                    store -> Objects.requireNonNull(readVersion(store)).number()))
            .orElse(null);
    byte[] version =
        newest == null
            ? null
            : newest.getValue(SystemContexts.APPLICATION, ApplicationKeys.VERSION);
    // A replica that is receiving a snapshot can have the version before its code.
    VersionCode code =
        newest == null || version == null || runner.isLatestVersion(version)
            ? null
            : VersionCode.read(version, key -> newest.getValue(SystemContexts.APPLICATION, key));
    if (code == null) {
      callback.accept(AdminResult.ofSuccess(""));
    } else {
      environment.workers().submitUrgent(() -> activateVersion(code), callback);
    }
  }

  private AdminResult activateVersion(VersionCode code) {
    ApplicationVersion version = ApplicationVersion.decode(code.version());
    try {
      runner.activateVersion(code);
      LOG.info(
          "Running application {}{}",
          version,
          runner.isInitialCode(version)
              ? ""
              : " from the cluster, which differs from this node's --app jar; 'tenure deploy' changes the cluster's application");
      Set<String> differentIds = runner.getApplication().rulesCheck().getDifferentIds();
      if (!differentIds.isEmpty()) {
        LOG.warn(
            "This node refuses events that compute with the time zones or currencies {}, for which its JDK has other rules than the cluster. Give all nodes the same JDK, and then run 'tenure deploy'",
            differentIds);
      }
      return AdminResult.ofSuccess("");
    } catch (IllegalArgumentException e) {
      return AdminResult.ofFailure(String.valueOf(e.getMessage()));
    }
  }

  private static @Nullable ApplicationVersion readVersion(UnitStore store) {
    byte[] version = store.getValue(SystemContexts.APPLICATION, ApplicationKeys.VERSION);
    return version == null ? null : ApplicationVersion.decode(version);
  }

  private Map<Integer, UnitStore> listStores() {
    ShardHost host = node.getShardHost();
    Map<Integer, UnitStore> stores = new TreeMap<>();
    if (host != null) {
      stores.putAll(host.getStores());
      stores.keySet().removeIf(shard -> shard >= host.getShardLayout().shardCount());
    }
    return stores;
  }
}
