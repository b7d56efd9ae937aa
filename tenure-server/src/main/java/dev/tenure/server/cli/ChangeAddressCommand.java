package dev.tenure.server.cli;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.AddressChange;
import dev.tenure.server.storage.DirectoryRewriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure change-address}. */
@Command(
    name = "change-address",
    description =
        "Copies a stopped node's data directory for new node addresses. Run it for every node, with the same changes.",
    sortOptions = false)
final class ChangeAddressCommand implements Callable<Integer> {
  @Option(
      names = "--address",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The node's present address.")
  Address address;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The node's data directory, which stays as it is.")
  Path dataDirectory;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "The data directory to create.")
  Path outputDirectory;

  @Parameters(
      arity = "1..*",
      paramLabel = "OLD=NEW",
      description = "The addresses that change, of all nodes.")
  Map<Address, Address> newAddresses = new TreeMap<>();

  @Override
  public Integer call() throws IOException {
    AddressChange change =
        DirectoryRewriter.rewriteDirectory(dataDirectory, address, outputDirectory, newAddresses);
    System.out.printf(
        "Start the node with --address %s --data %s%nDescriptors need \"cluster_id\": \"%s\", which must be the same for every node.%n",
        change.mapAddress(address),
        outputDirectory,
        ClusterMap.formatClusterId(change.getNewClusterId()));
    return ExitCode.OK;
  }
}
