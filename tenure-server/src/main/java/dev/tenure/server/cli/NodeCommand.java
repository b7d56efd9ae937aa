package dev.tenure.server.cli;

import dev.tenure.core.environment.Address;
import dev.tenure.core.hook.FixedLocale;
import dev.tenure.core.hook.HeapReservation;
import dev.tenure.server.NodeServer;
import dev.tenure.server.NodeSettings;
import dev.tenure.server.jvm.EagerCompilation;
import dev.tenure.server.jvm.InitialHeap;
import dev.tenure.server.jvm.OldGenerationMonitor;
import dev.tenure.server.jvm.SoftHeapLimit;
import dev.tenure.server.topology.ClusterStatus;
import dev.tenure.server.warmup.WarmUp;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TimeZone;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure node}. */
@Command(name = "node", description = "Runs one node in the foreground.", sortOptions = false)
final class NodeCommand implements Callable<Integer> {
  static final Address DEFAULT_ADDRESS = new Address("127.0.0.1", 7400);

  private static final int INTERNAL_ERROR_EXIT_CODE = 70;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description =
          "The node's address, which its data directory records. Default: ${DEFAULT-VALUE}.")
  Address address = DEFAULT_ADDRESS;

  @Option(
      names = "--seeds",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Nodes through which to find the cluster; the same list on all initial nodes. Without"
              + " it, 'tenure found' makes the node a cluster of its own.")
  List<Address> seeds = new ArrayList<>();

  /** A local cluster passes its current nodes as seeds at every start. */
  @Option(names = "--seeds-are-managed", hidden = true)
  boolean areSeedsManaged;

  @Option(
      names = "--initial-nodes",
      paramLabel = "COUNT",
      description = "How many nodes 'tenure found' waits for. Omit it to join an existing cluster.")
  int initialNodeCount;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The data directory.")
  Path dataDirectory;

  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "DIR",
      description = "The directory that 'tenure credentials create' wrote.")
  Path credentialsDirectory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The address to bind, if it differs from --address.")
  @Nullable Address listenAddress;

  @Option(names = "--http", paramLabel = "HOST:PORT", description = "Serve HTTP on this address.")
  @Nullable Address httpAddress;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "The replicas of a shard go to different zones.")
  String zone = "";

  @Option(
      names = "--machine",
      paramLabel = "NAME",
      description = "The replicas of a shard go to different machines. Default: the host.")
  String machine = "";

  @Option(
      names = "--exit-on-stdin-close",
      description = "Stop at the end of standard input, so as not to outlive a parent process.")
  boolean exitsOnStdinClose;

  @Mixin NodeOptions options = new NodeOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
    EagerCompilation.initializeClasses(/* isTraining= */ false);
    prepareJvm();
    NodeServer server = new NodeServer(createSettings(), this::haltProcess);
    HeapReservation.setProcess(server.getProcess());
    if (!areSeedsManaged && initialNodeCount <= 1 && seeds.stream().allMatch(address::equals)) {
      server.registerGauge(ClusterStatus.SOLE_SEED_GAUGE, () -> 1);
    }
    InitialHeap.touchPages(server.getLoopCount());
    WarmUp.startInBackground(server);
    server.start();
    Runtime.getRuntime().addShutdownHook(new Thread(server::prepareToExit));
    if (exitsOnStdinClose) {
      System.in.transferTo(OutputStream.nullOutputStream());
    } else {
      Thread.sleep(Long.MAX_VALUE);
    }
    return ExitCode.OK;
  }

  /** Sets up what all nodes of a process share. */
  static void prepareJvm() throws IOException {
    // Library code reads these on an application's behalf, as String.format does for "%tH".
    Locale.setDefault(FixedLocale.LOCALE);
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));

    OldGenerationMonitor.start();
    SoftHeapLimit.start();
  }

  private NodeSettings createSettings() {
    boolean isFounder = seeds.isEmpty();
    return new NodeSettings(
        address,
        Objects.requireNonNullElse(listenAddress, address),
        httpAddress,
        dataDirectory,
        options.getLoopCount(),
        options.applicationJar,
        credentialsDirectory,
        options.parseTracingSettings(),
        options.getSlowEventThreshold(),
        options.isFaultInjectionEnabled,
        options
            .createConfigBuilder(
                isFounder ? List.of(address) : seeds,
                isFounder && initialNodeCount == 0 ? 1 : initialNodeCount)
            .setSeedsManaged(areSeedsManaged)
            .setZone(zone)
            .setMachine(machine)
            .setIpAddress(resolveHostName())
            .build());
  }

  /** Returns the empty string for an IP address, or for a name that only other machines resolve. */
  @SuppressWarnings("AddressSelection") // Callers connect to the first address too.
  private String resolveHostName() {
    InetAddress resolved = new InetSocketAddress(address.host(), address.port()).getAddress();
    return resolved == null || resolved.getHostAddress().equals(address.host())
        ? ""
        : NetUtil.toAddressString(resolved);
  }

  /** Skips the shutdown hook, because state that broke an invariant must send nothing more. */
  private void haltProcess(Throwable failure) {
    try {
      LoggerFactory.getLogger(NodeCommand.class)
          .error(
              "Node {} stops after an unrecoverable error: {}",
              address,
              failure.toString(),
              failure);
    } finally {
      Runtime.getRuntime().halt(INTERNAL_ERROR_EXIT_CODE);
    }
  }
}
