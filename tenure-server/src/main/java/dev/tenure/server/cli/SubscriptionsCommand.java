package dev.tenure.server.cli;

import dev.tenure.client.Backlog;
import dev.tenure.client.SubscriptionException;
import dev.tenure.client.Subscriptions;
import dev.tenure.client.TenureClient;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure subscriptions}. */
@Command(
    name = "subscriptions",
    description = "Lists, creates or deletes the subscriptions of published messages.")
final class SubscriptionsCommand {
  /** The first two columns of a row of {@code list}. */
  static final class NameParameters {
    @Parameters(index = "0", paramLabel = "TOPIC", description = "The topic.")
    String topic = "";

    @Parameters(index = "1", paramLabel = "NAME", description = "The subscription's name.")
    String name = "";
  }

  @Command(
      name = "list",
      description = "Lists each subscription's backlog, and the topics that have no subscription.")
  void listBacklogs(@Mixin ClusterOption cluster) throws IOException {
    TextTable table =
        new TextTable(
            "TOPIC", "SUBSCRIPTION", "MESSAGES", "SIZE", "LIMIT", "USED", "OLDEST", "DISCARDED");
    useSubscriptions(
        cluster,
        subscriptions -> {
          for (Backlog backlog : subscriptions.listBacklogs()) {
            table.addRow(
                backlog.topic(),
                Objects.toString(backlog.subscription(), "(none)"),
                backlog.messageCount(),
                StatusCommand.formatSize(backlog.byteCount()),
                StatusCommand.formatSize(backlog.maxBytes()),
                backlog.usedPercent() + "%",
                Objects.toString(backlog.oldestTime(), "-"),
                backlog.discardedCount());
          }
        });
    System.out.print(table);
  }

  @Command(name = "create", description = "Creates a subscription, or changes its limit.")
  void createSubscription(
      @Mixin ClusterOption cluster,
      @Mixin NameParameters parameters,
      @Option(
              names = "--max-backlog-mib",
              paramLabel = "N",
              description = "Publishers are refused beyond this. Default for a new one: 128.")
          @Nullable Integer maxBacklogMib)
      throws IOException {
    useSubscriptions(
        cluster,
        subscriptions -> {
          if (maxBacklogMib == null) {
            subscriptions.createSubscription(parameters.topic, parameters.name);
          } else {
            subscriptions.createSubscription(parameters.topic, parameters.name, maxBacklogMib);
          }
        });
    System.out.println("The subscription keeps every message until it is acknowledged.");
  }

  @Command(name = "delete", description = "Deletes a subscription and its backlog.")
  void deleteSubscription(@Mixin ClusterOption cluster, @Mixin NameParameters parameters)
      throws IOException {
    useSubscriptions(
        cluster,
        subscriptions -> subscriptions.deleteSubscription(parameters.topic, parameters.name));
    System.out.println("The subscription was deleted.");
  }

  private static void useSubscriptions(ClusterOption cluster, Consumer<Subscriptions> action)
      throws IOException {
    try (TenureClient client = new TenureClient(cluster.openConnection())) {
      action.accept(client.getSubscriptions());
    } catch (SubscriptionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
