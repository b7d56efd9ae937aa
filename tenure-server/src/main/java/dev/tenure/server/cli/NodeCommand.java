package dev.tenure.server.cli;

import dev.tenure.Context;
import dev.tenure.core.environment.Address;
import dev.tenure.core.node.Node;
import dev.tenure.server.NodeServer;
import dev.tenure.server.NodeSettings;
import dev.tenure.server.jvm.EagerCompilation;
import dev.tenure.server.jvm.OldGenerationMonitor;
import dev.tenure.server.jvm.SoftHeapLimit;
import dev.tenure.transport.EventLoop;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
      description = "The node's permanent address. Default: ${DEFAULT-VALUE}.")
  Address address = DEFAULT_ADDRESS;

  @Option(
      names = "--seeds",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Nodes through which to find the cluster; the same list on all initial nodes. Without"
              + " it, the node founds a cluster of its own.")
  List<Address> seeds = new ArrayList<>();

  @Option(
      names = "--initial-nodes",
      paramLabel = "COUNT",
      description = "How many nodes found the cluster. Omit it to join an existing cluster.")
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
    EagerCompilation.initializeClasses(Context.class, Node.class, EventLoop.class);
    OldGenerationMonitor.start();
    SoftHeapLimit.start();
    NodeServer server = new NodeServer(createSettings(), this::haltProcess);
    server.start();
    Runtime.getRuntime().addShutdownHook(new Thread(server::handOverLeadership));
    if (exitsOnStdinClose) {
      System.in.transferTo(OutputStream.nullOutputStream());
    } else {
      Thread.sleep(Long.MAX_VALUE);
    }
    return ExitCode.OK;
  }

  private NodeSettings createSettings() {
    boolean isFounder = seeds.isEmpty();
    return new NodeSettings(
        address,
        Objects.requireNonNullElse(listenAddress, address),
        httpAddress,
        dataDirectory,
        options.applicationJar,
        credentialsDirectory,
        options.getBatchingDelay(),
        options.parseTracingSettings(),
        options.isFaultInjectionEnabled,
        options
            .createConfigBuilder(
                isFounder ? List.of(address) : seeds,
                isFounder && initialNodeCount == 0 ? 1 : initialNodeCount)
            .setZone(zone)
            .setMachine(machine)
            .build());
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
