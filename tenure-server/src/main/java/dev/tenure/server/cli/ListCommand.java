package dev.tenure.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tenure.Ref;
import dev.tenure.client.ContextLister;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.Deployments;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure list}. */
@Command(
    name = "list",
    description =
        "Prints the id of each context of a class and its subclasses, in no particular order.")
final class ListCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;

  @Parameters(paramLabel = "CLASS", description = "A simple or qualified class name.")
  String className;

  @Option(names = "--unowned", description = "Only the contexts that no other context owns.")
  boolean isUnownedOnly;

  @Option(names = "--count", description = "Print only their number.")
  boolean isCountOnly;

  @Override
  public Integer call() throws IOException {
    Class<?> type;
    try (AdminSession session = cluster.openAdminSession()) {
      type = Deployments.downloadSchema(session).getClassModel(className).getType();
    }
    try (TenureClient client = TenureClient.connect(cluster.descriptorFile)) {
      Stream<? extends Ref<?>> refs =
          isUnownedOnly ? client.listUnownedContexts(type) : client.listContexts(type);
      if (isCountOnly) {
        System.out.println(refs.count());
        return ExitCode.OK;
      }
      // One write for each batch. A reader that has gone, such as head, ends the listing.
      boolean isWritten =
          refs.map(Ref::getId)
              .gather(Gatherers.windowFixed(ContextLister.DEFAULT_PAGE_SIZE))
              .allMatch(ListCommand::tryPrintLines);
      return isWritten ? ExitCode.OK : ExitCode.SOFTWARE;
    } catch (RefusedException e) {
      throw new IOException("the listing is incomplete: " + e.getMessage(), e);
    }
  }

  private static boolean tryPrintLines(List<String> lines) {
    System.out.writeBytes((String.join("\n", lines) + "\n").getBytes(UTF_8));
    return !System.out.checkError();
  }
}
