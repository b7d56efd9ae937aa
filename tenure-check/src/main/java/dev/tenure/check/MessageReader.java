package dev.tenure.check;

import dev.tenure.check.application.Table;
import dev.tenure.client.Message;
import dev.tenure.client.SubscriptionException;
import dev.tenure.client.TenureClient;
import dev.tenure.server.local.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A subscriber that records each message id's first arrival. */
final class MessageReader implements AutoCloseable {
  /** The subscription that is read during the faults. */
  static final String LIVE_SUBSCRIPTION = "live";

  /** The subscription that only restored clusters read, so a backup has its whole backlog. */
  static final String ARCHIVE_SUBSCRIPTION = "archive";

  private final TenureClient client;
  private final Set<String> messageIds = new HashSet<>();
  private final Map<String, List<Long>> tokensByKey = new HashMap<>();

  MessageReader(LocalCluster cluster, String subscription) throws IOException {
    client = TenureClient.connect(cluster.getDescriptorFile());
    if (!Threads.retryUntil(CommandLineTool.RECOVERY_TIMEOUT, () -> trySubscribe(subscription))) {
      client.close();
      throw new IOException(
          "cannot subscribe to " + subscription + " within " + CommandLineTool.RECOVERY_TIMEOUT);
    }
  }

  synchronized Map<String, List<Long>> copyMessages() {
    Map<String, List<Long>> copy = new HashMap<>();
    tokensByKey.forEach((key, tokens) -> copy.put(key, List.copyOf(tokens)));
    return copy;
  }

  @Override
  public void close() {
    client.close();
  }

  private boolean trySubscribe(String subscription) {
    try {
      var _ = client.subscribe(Table.TOPIC, subscription, Long.class, this::recordMessage);
      return true;
    } catch (SubscriptionException _) {
      return false; // A shard is unavailable.
    }
  }

  private synchronized void recordMessage(Message<Long> message) {
    if (messageIds.add(message.getId())) {
      tokensByKey.computeIfAbsent(message.getKey(), _ -> new ArrayList<>()).add(message.getValue());
    }
  }
}
