package dev.tenure.core.topic;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names, the limits and the partitioning of topics. */
public final class Topics {
  /** Stored data depends on this number. */
  public static final int MAX_PARTITION_COUNT = 16;

  public static final int MAX_KEY_LENGTH = 256;
  public static final int MAX_VALUE_BYTES = 1 << 20;
  public static final int MAX_MESSAGES_PER_EVENT = 10_000;
  public static final int MAX_SUBSCRIPTION_COUNT = 1_000;

  /** The limit of a subscription's backlog. Each partition has an equal share of it. */
  public static final int DEFAULT_MAX_BACKLOG_MIB = 128;

  /** How much a topic without a subscription retains. Each partition has an equal share of it. */
  public static final long RETAINED_BYTES = 16 << 20;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,99}");
  private static final char SEPARATOR = '/';

  private Topics() {}

  /** Returns the number of partitions. Partition {@code n} is on shard {@code n}. */
  public static int getPartitionCount(int shardCount) {
    return Math.min(shardCount, MAX_PARTITION_COUNT);
  }

  /** Ignores the topic, so that an event that publishes a key to several needs only one shard. */
  public static int getPartition(String key, int shardCount) {
    return new ContextKey(SystemContexts.PUBLICATION_CLASS_ID, key)
        .getHashShard(getPartitionCount(shardCount));
  }

  /** Returns the unstored context that an event writes to publish {@code key} to {@code topic}. */
  public static ContextKey createPublicationContext(String topic, String key) {
    return new ContextKey(SystemContexts.PUBLICATION_CLASS_ID, topic + SEPARATOR + key);
  }

  public static String getTopic(ContextKey publicationContext) {
    String id = publicationContext.getId();
    return id.substring(0, id.indexOf(SEPARATOR));
  }

  public static String getKey(ContextKey publicationContext) {
    String id = publicationContext.getId();
    return id.substring(id.indexOf(SEPARATOR) + 1);
  }

  /** Returns {@code name}, or throws {@link IllegalArgumentException} about {@code parameter}. */
  public static String checkName(String parameter, @Nullable String name) {
    if (name == null || !NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          parameter
              + " must have 1 to 100 ASCII letters, digits, '.', '_' or '-', and start with a letter or digit, but is "
              + (name == null
                  ? null
                  : "'" + name.substring(0, Math.min(name.length(), 120)) + "'"));
    }
    return name;
  }
}
