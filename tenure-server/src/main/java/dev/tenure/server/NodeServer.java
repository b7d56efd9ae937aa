package dev.tenure.server;

import dev.tenure.client.Connection;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.admission.RequestAdmission;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.deployment.DeploymentService;
import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Tracer;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.node.Node;
import dev.tenure.core.placement.Member;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.server.fault.FaultInjection;
import dev.tenure.server.http.EventRoutes;
import dev.tenure.server.http.HttpEndpoint;
import dev.tenure.server.monitor.InspectionCommands;
import dev.tenure.server.monitor.MetricRoutes;
import dev.tenure.server.monitor.OtlpTracer;
import dev.tenure.server.monitor.StatusPageRoutes;
import dev.tenure.server.monitor.TracingSettings;
import dev.tenure.server.storage.FileDisk;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.EventLoop;
import dev.tenure.transport.Role;
import dev.tenure.transport.TcpNetwork;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Node} with real sockets, files and threads. It runs until its process ends: a node must
 * survive a crash at any moment, so it has no other way to stop.
 */
public final class NodeServer {
  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
  private static final long HANDOVER_TIMEOUT_SECONDS = 3;

  private final NodeSettings settings;
  private final Credentials credentials;
  private final VersionedRunner runner;
  private final EventLoop loop;
  private final TcpNetwork network;
  private final Node node;

  /**
   * Loads the credentials and the application, and locks the data directory.
   *
   * @param failureHandler receives the broken invariant after which the node does nothing more
   */
  public NodeServer(NodeSettings settings, Consumer<Throwable> failureHandler) throws IOException {
    this.settings = settings;
    credentials = Credentials.load(settings.credentialsDirectory(), Role.NODE);
    runner =
        new VersionedRunner(
            CodeBundle.of(ApplicationLoader.selectClassFiles(settings.applicationJar())),
            ApplicationLoader::loadClassFiles);
    Counters counters = new Counters();
    loop =
        new EventLoop(
            "tenure-loop",
            settings.batchingDelay().toNanos(),
            counters.getCounter(RequestAdmission.STARTED_COUNTER_NAME)::getValue,
            failureHandler);
    MetricRoutes.registerHeapGauges(counters);
    FileDisk disk = new FileDisk(settings.dataDirectory(), settings.address(), loop, counters);
    network = TcpNetwork.createForNode(loop, settings.address(), credentials, counters);
    Environment environment =
        new Environment(
            loop,
            network,
            new WorkerPool(loop, Runtime.getRuntime().availableProcessors()),
            new SplittableRandom(new SecureRandom().nextLong()),
            counters,
            createTracer());
    node = loop.callAndWait(() -> createNode(environment, disk));
    loop.execute(() -> InspectionCommands.registerCommands(loop, node, runner));
    loop.execute(() -> DeploymentService.start(environment, node, runner));
    loop.execute(() ->
        node.getAdminRegistry()
            .registerCommand(ContextMoveRequest.PARSE_COMMAND, this::parseContextName));
  }

  /** Binds the node's ports and recovers its data. The node becomes ready later. */
  public void start() throws IOException {
    network.listen(settings.listenAddress());
    Address httpAddress = settings.httpAddress();
    if (httpAddress != null) {
      startHttpEndpoint(httpAddress);
    }
    LOG.info("Node {} is starting from {}", settings.address(), settings.dataDirectory());
    loop.execute(() -> {
      node.start();
      node.runWhenReady(this::handleReadiness);
    });
  }

  /** Hands this node's leadership to other replicas, and waits briefly for that to finish. */
  public void handOverLeadership() {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    loop.execute(() -> node.handOverLeadership(() -> completion.complete(true)));
    completion.completeOnTimeout(false, HANDOVER_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    LOG.info("Node {} is stopping", settings.address());
  }

  private void handleReadiness() {
    LOG.info("Node {} is ready", settings.address());
    if (credentials.usesTls()) {
      List<Member> members = Objects.requireNonNull(node.getMap()).members();
      network.preconnectToNodes(members.stream().map(Member::address).toList());
    }
  }

  private void parseContextName(ByteReader arguments, Consumer<AdminResult> callback) {
    ContextKey context = runner.getApplication().runner().parseContextKey(arguments.readString());
    callback.accept(AdminResult.ofSuccess(context::writeTo));
  }

  private Node createNode(Environment environment, FileDisk disk) {
    if (!settings.isFaultInjectionEnabled()) {
      return new Node(environment, disk, settings.config(), runner);
    }
    LOG.warn("Node {} accepts commands that inject faults", settings.address());
    FaultInjection faults = new FaultInjection(environment, disk);
    Node faultyNode =
        new Node(faults.getEnvironment(), faults.getDisk(), settings.config(), runner);
    faults.registerCommands(faultyNode);
    return faultyNode;
  }

  private void startHttpEndpoint(Address httpAddress) throws IOException {
    HttpEndpoint endpoint = new HttpEndpoint(httpAddress, credentials);
    Credentials clientCredentials = Credentials.load(settings.credentialsDirectory(), Role.CLIENT);
    EventRoutes.addRoutes(
        endpoint,
        () -> runner.getApplication().code().getSchema(),
        () -> Connection.open(settings.address(), clientCredentials));
    MetricRoutes.addRoutes(endpoint, loop, node);
    StatusPageRoutes.addRoutes(endpoint, runner, this::openAdminSession);
    endpoint.start();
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
