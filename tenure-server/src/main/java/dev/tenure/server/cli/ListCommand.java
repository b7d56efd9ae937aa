package dev.tenure.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tenure.client.Connection;
import dev.tenure.client.ContextLister;
import dev.tenure.client.RefusedException;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Message;
import dev.tenure.core.listing.ContextFilter;
import dev.tenure.server.monitor.InspectionCommands;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.time.Duration;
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
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Mixin ClusterOption cluster;

  @Parameters(paramLabel = "CLASS", description = "A simple or qualified class name.")
  String className;

  @Option(names = "--unowned", description = "Only the contexts that no other context owns.")
  boolean isUnownedOnly;

  @Option(names = "--count", description = "Print only their number.")
  boolean isCountOnly;

  @Override
  public Integer call() throws IOException {
    ContextFilter filter = fetchFilter();
    Connection connection = cluster.openConnection();
    try {
      Stream<String> ids = ContextLister.of(connection, filter).streamIds();
      if (isCountOnly) {
        System.out.println(ids.count());
        return ExitCode.OK;
      }
      // One write for each batch. A reader that has gone, such as head, ends the listing.
      boolean isWritten =
          ids.gather(Gatherers.windowFixed(ContextLister.DEFAULT_PAGE_SIZE))
              .allMatch(ListCommand::tryPrintLines);
      return isWritten ? ExitCode.OK : ExitCode.SOFTWARE;
    } catch (RefusedException e) {
      throw new IOException("the listing is incomplete: " + e.getMessage(), e);
    } finally {
      connection.close();
    }
  }

  /** A node resolves the name, since loading the application here would take seconds. */
  private ContextFilter fetchFilter() throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      Message arguments = writer -> writer.writeString(className).writeBoolean(isUnownedOnly);
      AdminResult result =
          session.sendToLeader(0, InspectionCommands.CREATE_FILTER, arguments, TIMEOUT).join();
      return ContextFilter.readFrom(new ByteReader(result.getBodyOrThrow()));
    }
  }

  private static boolean tryPrintLines(List<String> lines) {
    System.out.writeBytes((String.join("\n", lines) + "\n").getBytes(UTF_8));
    return !System.out.checkError();
  }
}
