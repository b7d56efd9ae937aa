package dev.tenure.server;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.deployment.ApplicationDownload;
import dev.tenure.core.deployment.DeploymentService;
import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.ProcessResources;
import dev.tenure.core.environment.Tracer;
import dev.tenure.core.environment.Workers;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.map.Member;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.node.Node;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.server.fault.FaultInjection;
import dev.tenure.server.loop.NodeLoop;
import dev.tenure.server.monitor.InspectionCommands;
import dev.tenure.server.storage.FileDisk;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.EventLoop;
import dev.tenure.transport.LoopMesh;
import dev.tenure.transport.TcpNetwork;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires the {@link Node} of one event loop to real sockets, files and threads. */
final class LoopServer {
  private static final Logger LOG = LoggerFactory.getLogger(LoopServer.class);

  /** What the loops of a process are created from. */
  record SharedParts(
      NodeConfig config,
      Credentials credentials,
      VersionedRunner runner,
      LoopMesh mesh,
      WorkerPool workers,
      Tracer tracer,
      ProcessResources process,
      boolean isFaultInjectionEnabled) {}

  private final LoopStorage storage;
  private final EventLoop loop;
  private final VersionedRunner runner;
  private final TcpNetwork network;
  private final @Nullable FaultInjection faults;
  private final Node node;
  private volatile boolean isRecovering = true;
  private int directoryVersion = ClusterVersion.OLDEST;

  LoopServer(LoopStorage storage, SharedParts shared, Consumer<Throwable> failureHandler)
      throws IOException {
    this.storage = storage;
    loop = storage.loop();
    runner = storage.address().loop() == 0 ? shared.runner() : shared.runner().createSibling();
    FileDisk disk = storage.disk();
    disk.getDirectory().upgradeFormat(ClusterVersion.OLDEST);
    network =
        shared
            .mesh()
            .createNetwork(loop, storage.address(), shared.credentials(), storage.counters());
    Environment environment =
        new Environment(
            loop,
            network,
            new WorkerPool(loop, shared.workers()),
            new SplittableRandom(new SecureRandom().nextLong()),
            storage.counters(),
            shared.tracer(),
            shared.process());
    FaultInjection injection =
        shared.isFaultInjectionEnabled() ? new FaultInjection(environment, disk) : null;
    faults = injection;
    NodeConfig config =
        shared
            .config()
            .fitToDisk(disk.getDirectory().measureCapacityBytes(shared.process().getLoopCount()));
    node =
        loop.callAndWait(() ->
            injection == null
                ? new Node(environment, disk, config, runner)
                : new Node(injection.getEnvironment(), injection.getDisk(), config, runner));
    disk.getDirectory()
        .startMonitor(failureHandler, file -> loop.execute(() -> node.replaceLostSegment(file)));
    loop.execute(() -> startServices(environment));
  }

  NodeLoop toNodeLoop() {
    return new NodeLoop(storage.address(), loop, node);
  }

  LoopStorage getStorage() {
    return storage;
  }

  TcpNetwork getNetwork() {
    return network;
  }

  @Nullable FaultInjection getFaults() {
    return faults;
  }

  /** Returns whether {@link #start} has yet to read the loop's data. Any thread may call this. */
  boolean isRecovering() {
    return isRecovering;
  }

  /** Recovers the loop's data, on the loop. */
  void start() {
    loop.execute(() -> {
      node.start();
      isRecovering = false;
      node.runWhenReady(this::preconnectToMembers);
    });
  }

  private void startServices(Environment environment) {
    node.getRouter().addMapListener(network::updateMap);
    node.getRouter()
        .addMapListener(map -> upgradeDirectory(map.activeVersion(), environment.workers()));
    InspectionCommands.registerCommands(loop, node, runner);
    DeploymentService.start(environment, node, runner);
    ApplicationDownload.registerCommand(node);
    node.getAdminRegistry()
        .registerCommand(ContextMoveRequest.PARSE_COMMAND, this::parseContextName);
    node.getAdminRegistry()
        .registerCommand(ContextMoveRequest.DESCRIBE_COMMAND, this::describeContexts);
  }

  /** A failure is harmless, since an earlier build cannot read the stored map either. */
  private void upgradeDirectory(int version, Workers workers) {
    if (version > directoryVersion) {
      directoryVersion = version;
      workers.submitUrgent(
          () -> {
            try {
              storage.disk().getDirectory().upgradeFormat(version);
            } catch (IOException failure) {
              LOG.warn(
                  "Cannot mark the data directory as format-{}: {}", version, failure.toString());
            }
            return version;
          },
          _ -> {});
    }
  }

  private void preconnectToMembers() {
    List<Member> members = Objects.requireNonNull(node.getMap()).members();
    network.preconnectToNodes(members.stream().map(Member::address).toList());
  }

  private void describeContexts(ByteReader arguments, Consumer<AdminResult> callback) {
    List<String> names =
        arguments.readList(ContextKey::readFrom).stream()
            .map(runner.getApplication().runner()::describeContext)
            .toList();
    callback.accept(
        AdminResult.ofSuccess(
            writer -> writer.writeList(names, (name, _) -> writer.writeString(name))));
  }

  private void parseContextName(ByteReader arguments, Consumer<AdminResult> callback) {
    ContextKey context = runner.getApplication().runner().parseContextKey(arguments.readString());
    callback.accept(AdminResult.ofSuccess(context::writeTo));
  }
}
