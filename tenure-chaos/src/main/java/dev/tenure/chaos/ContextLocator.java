package dev.tenure.chaos;

import static java.util.Objects.requireNonNull;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Message;
import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.server.fault.NodeInspection;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Maps contexts, named as {@code Class/id}, to shards. Not thread-safe. */
public final class ContextLocator {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(60);
  private static final int BATCH_SIZE = 10_000;

  private final AdminSession session;
  private final ApplicationRunner application;
  private final ShardLayout layout;
  private long lastIdNumber;

  ContextLocator(AdminSession session, ApplicationCode code) throws IOException {
    this.session = session;
    application = new ApplicationRunner(code);
    layout = session.awaitMap().shardLayout();
  }

  public int getShardCount() {
    return layout.openShardCount();
  }

  /** Returns a new id with which a client creates a context of {@code type} on {@code shard}. */
  public String generateId(Class<?> type, int shard) {
    Objects.checkIndex(shard, getShardCount());
    String id;
    do {
      id = "chaos-" + ++lastIdNumber;
    } while (layout.getDefaultShard(application.parseContextKey(type.getName() + "/" + id))
        != shard);
    return id;
  }

  public int locateContext(String name) throws IOException {
    return requireNonNull(locateContexts(List.of(name)).get(name));
  }

  /** Returns the shard of each context. For one that does not exist, that is its hash shard. */
  Map<String, Integer> locateContexts(Collection<String> names) throws IOException {
    Map<String, Integer> homeShards = new HashMap<>();
    for (List<String> group :
        names.stream().collect(Collectors.groupingBy(this::getHashShard)).values()) {
      for (List<String> batch : group.stream().gather(Gatherers.windowFixed(BATCH_SIZE)).toList()) {
        Iterator<Integer> shards = queryDirectory(getHashShard(batch.getFirst()), batch).iterator();
        batch.forEach(name -> homeShards.put(name, shards.next()));
      }
    }
    return homeShards;
  }

  private List<Integer> queryDirectory(int hashShard, List<String> names) throws IOException {
    List<ContextKey> keys = names.stream().map(application::parseContextKey).toList();
    Message arguments =
        writer -> writer.writeVarInt(hashShard).writeList(keys, ContextKey::writeTo);
    AdminResult result =
        session
            .sendToLeader(hashShard, NodeInspection.LOCATE_CONTEXTS, arguments, COMMAND_TIMEOUT)
            .join();
    return new ByteReader(result.getBodyOrThrow()).readList(ByteReader::readVarInt);
  }

  private int getHashShard(String name) {
    return layout.getHashShard(application.parseContextKey(name));
  }
}
