package dev.tenure.server;

import dev.tenure.client.Connection;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.deployment.Application;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.EventLog;
import dev.tenure.core.environment.ProcessResources;
import dev.tenure.core.environment.Tracer;
import dev.tenure.core.node.Node;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.core.replication.ReplicationHost;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.shard.ShardLeader;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.server.fault.FaultInjection;
import dev.tenure.server.http.EventRoutes;
import dev.tenure.server.http.HttpEndpoint;
import dev.tenure.server.loop.NodeLoops;
import dev.tenure.server.monitor.BackupAge;
import dev.tenure.server.monitor.LogWriter;
import dev.tenure.server.monitor.MetricRoutes;
import dev.tenure.server.monitor.OtlpTracer;
import dev.tenure.server.monitor.StatusPageRoutes;
import dev.tenure.server.monitor.TracingSettings;
import dev.tenure.server.security.CertificateExpiry;
import dev.tenure.server.storage.LoopDirectories;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.FoundingCheck;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.LoopMesh;
import dev.tenure.transport.Role;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node process: its event loops, and what they share. A node must survive a crash at any moment,
 * so it has no shutdown protocol.
 */
public final class NodeServer implements Closeable {
  public static final String PROCESS_ID_GAUGE = "process.id";

  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
  private static final long HANDOVER_TIMEOUT_SECONDS = 3;

  private final NodeSettings settings;
  private final Credentials credentials;
  private final VersionedRunner runner;
  private final WorkerPool workers;
  private final ProcessResources process;
  private final List<LoopServer> servers = new ArrayList<>();
  private final NodeLoops loops;
  private volatile @Nullable HttpEndpoint httpEndpoint;

  /**
   * Loads the credentials and the application, and locks the data directory.
   *
   * @param failureHandler receives the broken invariant after which the node does nothing more
   */
  public NodeServer(NodeSettings settings, Consumer<Throwable> failureHandler) throws IOException {
    this.settings = settings;
    credentials = Credentials.load(settings.credentialsDirectory(), Role.NODE);
    credentials.verifyOwnCertificate(settings.address());
    CodeBundle bundle =
        CodeBundle.of(ApplicationLoader.selectClassFiles(settings.applicationJar()));
    runner = new VersionedRunner(bundle, ApplicationLoader::loadClassFiles);
    List<LoopStorage> storages = openStorages(settings, failureHandler);
    MetricRoutes.registerHeapGauges(storages.getFirst().counters());
    storages.getFirst().counters().registerGauge(PROCESS_ID_GAUGE, ProcessHandle.current()::pid);
    LogWriter logWriter = new LogWriter();
    storages
        .getFirst()
        .counters()
        .registerGauge("event_log.dropped_lines", logWriter::getDroppedLineCount);
    if (credentials.usesTls()) {
      CertificateExpiry.read(settings.credentialsDirectory())
          .startMonitoring(storages.getFirst().loop(), storages.getFirst().counters());
    }
    workers =
        new WorkerPool(storages.getFirst().loop(), Runtime.getRuntime().availableProcessors());
    process =
        new ProcessResources(
            storages.size(), new EventLog(settings.slowEventThreshold(), logWriter));
    LoopServer.SharedParts shared =
        new LoopServer.SharedParts(
            settings.config().withApplicationDigest(bundle.getDigest()),
            credentials,
            runner,
            new LoopMesh(storages.size()),
            workers,
            createTracer(),
            process,
            settings.isFaultInjectionEnabled());
    for (LoopStorage storage : storages) {
      servers.add(new LoopServer(storage, shared, failureHandler));
    }
    loops = new NodeLoops(servers.stream().map(LoopServer::toNodeLoop).toList());
    registerCommands();
  }

  public ProcessResources getProcess() {
    return process;
  }

  /** Binds the node's ports and recovers its data. The node becomes ready later. */
  public void start() throws IOException {
    servers.getFirst().getNetwork().listen(settings.listenAddress());
    Address httpAddress = settings.httpAddress();
    if (httpAddress != null) {
      startHttpEndpoint(httpAddress);
    }
    LOG.info(
        "Node {} is starting from {}, with {} {}",
        settings.address(),
        settings.dataDirectory(),
        servers.size(),
        servers.size() == 1 ? "loop" : "loops");
    servers.forEach(LoopServer::start);
    runWhenReady(() -> LOG.info("Node {} is ready", settings.address()));
  }

  /**
   * Makes the end of the process harmless to clients: the node reports that it is not ready, hands
   * over its leadership, and answers the HTTP requests that it has started.
   */
  public void prepareToExit() {
    LOG.info("Node {} is stopping", settings.address());
    HttpEndpoint endpoint = httpEndpoint;
    if (endpoint == null) {
      handOverLeadership();
    } else {
      endpoint.drainRequests(this::handOverLeadership);
    }
  }

  /** Stops a node without an HTTP endpoint as a crash would, and releases its threads and files. */
  @Override
  public void close() throws IOException {
    loops.loops().forEach(loop -> loop.loop().close());
    workers.close();
    for (LoopServer server : servers) {
      server.getStorage().disk().close();
    }
  }

  public boolean isReady() {
    return loops.loops().stream().allMatch(loop -> loop.loop().callAndWait(loop.node()::isReady));
  }

  /** Runs {@code callback} once on a loop, when every loop has been ready. */
  public void runWhenReady(Runnable callback) {
    var _ = runOnNodes(Node::runWhenReady).thenRun(callback);
  }

  public int getLoopCount() {
    return servers.size();
  }

  public boolean usesTls() {
    return credentials.usesTls();
  }

  public Application getApplication() {
    return runner.getApplication();
  }

  /** Adds a gauge to the node's status and metrics. Loop 0 reads it. */
  public void registerGauge(String name, LongSupplier gauge) {
    LoopStorage first = servers.getFirst().getStorage();
    first.loop().execute(() -> first.counters().registerGauge(name, gauge));
  }

  /** Returns a clock of the mean CPU time of the event loops, in nanoseconds, for any thread. */
  public LongSupplier createLoopCpuClock() {
    List<Long> threadIds = loops.callOnLoops(_ -> Thread.currentThread().threadId()).join();
    return () ->
        threadIds.stream().mapToLong(ManagementFactory.getThreadMXBean()::getThreadCpuTime).sum()
            / threadIds.size();
  }

  /** Returns the sum of the counter {@code name} over all loops. Waits for each loop. */
  public long sumCounter(String name) {
    return servers.stream()
        .map(LoopServer::getStorage)
        .mapToLong(storage ->
            storage.loop().callAndWait(() -> storage.counters().getCounter(name).getValue()))
        .sum();
  }

  /** Runs {@code task} on the loop that leads {@code shard}, if there is one, and waits for it. */
  public void runOnLeader(int shard, Consumer<ShardLeader> task) {
    runOnNodes(
            (node, onDone) -> {
              ShardHost host = node.getShardHost();
              ShardLeader leader = host == null ? null : host.getLeader(shard);
              if (leader != null) {
                task.accept(leader);
              }
              onDone.run();
            })
        .join();
  }

  private static List<LoopStorage> openStorages(
      NodeSettings settings, Consumer<Throwable> failureHandler) throws IOException {
    LoopStorage first = LoopStorage.open(settings, 0, failureHandler);
    int loopCount =
        LoopCount.chooseCount(
            settings.loopCount(),
            LoopDirectories.countStoredLoops(settings.dataDirectory(), first.identity()));
    List<LoopStorage> storages = new ArrayList<>(List.of(first));
    while (storages.size() < loopCount) {
      storages.add(LoopStorage.open(settings, storages.size(), failureHandler));
    }
    return storages;
  }

  private void registerCommands() {
    registerGauge(BackupAge.GAUGE, BackupAge.registerCommand(loops));
    loops.registerCommand(
        NodeStatus.COMMAND, _ -> loops.collectStatus().thenApply(AdminResult::ofSuccess));
    loops.registerCommand(
        FoundingCheck.COMMAND,
        arguments -> {
          List<String> droppedNames = FoundingCheck.readArguments(arguments);
          return CompletableFuture.supplyAsync(
              () -> FoundingCheck.runCommand(runner.getApplication(), droppedNames));
        });
    if (settings.isFaultInjectionEnabled()) {
      LOG.warn("Node {} accepts commands that inject faults", settings.address());
      FaultInjection.registerCommands(
          loops,
          servers.stream().map(server -> Objects.requireNonNull(server.getFaults())).toList());
    }
  }

  private void handOverLeadership() {
    runOnNodes((node, onDone) -> node.handOverLeadership(() -> syncWitness(node, onDone)))
        .thenApply(_ -> true)
        .completeOnTimeout(false, HANDOVER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  private static void syncWitness(Node node, Runnable onDone) {
    ReplicationHost replication = node.getReplicationHost();
    if (replication == null) {
      onDone.run();
    } else {
      replication.syncWitness(onDone);
    }
  }

  /** Starts {@code operation} on each loop, and completes once each has run its callback. */
  private CompletableFuture<?> runOnNodes(BiConsumer<Node, Runnable> operation) {
    return loops.collectResults(loop -> {
      CompletableFuture<Boolean> completion = new CompletableFuture<>();
      loop.loop().execute(() -> operation.accept(loop.node(), () -> completion.complete(true)));
      return completion;
    });
  }

  private void startHttpEndpoint(Address httpAddress) throws IOException {
    HttpEndpoint endpoint = new HttpEndpoint(httpAddress, credentials);
    Credentials clientCredentials = Credentials.load(settings.credentialsDirectory(), Role.CLIENT);
    EventRoutes.addRoutes(
        endpoint,
        new NodeSchemas(runner, this::openAdminSession).createCache(),
        caller ->
            openClientConnection(
                clientCredentials.withClientToken(credentials.createToken(caller))));
    MetricRoutes.addRoutes(
        endpoint,
        loops,
        settings.dataDirectory(),
        () -> servers.stream().anyMatch(LoopServer::isRecovering));
    StatusPageRoutes.addRoutes(endpoint, runner, this::openAdminSession);
    endpoint.start();
    httpEndpoint = endpoint;
  }

  /** The connection gets its map from loop 0, so it would wait for as long as that is joining. */
  private Connection openClientConnection(Credentials clientCredentials) throws IOException {
    if (!loops.loops().getFirst().node().hasJoined()) {
      throw new IOException("this node is starting, and has not joined its cluster yet");
    }
    return Connection.open(settings.address(), clientCredentials);
  }

  private AdminSession openAdminSession() {
    return new AdminSession(
        List.of(settings.address()), Credentials.load(settings.credentialsDirectory(), Role.ADMIN));
  }

  private Tracer createTracer() {
    TracingSettings tracing = settings.tracing();
    return tracing == null
        ? Tracer.DISABLED
        : OtlpTracer.create(tracing, settings.address(), runner);
  }
}
