package dev.tenure.testkit;

import dev.tenure.core.partition.PartitionReader;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.topic.TopicMessage;
import dev.tenure.core.topic.Topics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntFunction;

/** Reads the messages that a topic holds from the stores of its partitions. */
final class PublishedMessages {
  private PublishedMessages() {}

  /** Merges the partitions by time, and keeps the order of each. */
  static List<TopicMessage> listMessages(
      String topic, int shardCount, IntFunction<UnitStore> storeByShard) {
    Topics.checkName("topic", topic);
    // One event's messages have one time, and consecutive nonces.
    Comparator<TopicMessage> order =
        Comparator.comparingLong(TopicMessage::timeUs).thenComparingLong(TopicMessage::nonce);
    Queue<Queue<TopicMessage>> partitions =
        new PriorityQueue<>(Comparator.comparing(Queue::element, order));
    for (int shard = 0; shard < Topics.getPartitionCount(shardCount); shard++) {
      List<TopicMessage> messages =
          new PartitionReader(storeByShard.apply(shard), shardCount).listMessages(topic);
      if (!messages.isEmpty()) {
        partitions.add(new ArrayDeque<>(messages));
      }
    }
    List<TopicMessage> merged = new ArrayList<>();
    while (!partitions.isEmpty()) {
      Queue<TopicMessage> earliest = partitions.remove();
      merged.add(earliest.remove());
      if (!earliest.isEmpty()) {
        partitions.add(earliest);
      }
    }
    return merged;
  }
}
