package dev.tenure.server.http;

import dev.tenure.client.Connection;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.server.http.SchemaCache.PinnedSchema;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Confirms which application the cluster runs. A deployment switches all shards in one event, so
 * any shard can answer. Thread-safe.
 */
final class SchemaConfirmer {
  /** How long a shard may be silent before the next one is asked too. */
  private static final long HEDGE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int MAX_QUERY_COUNT = 8;

  private record Answer(int shard, Completion completion) {}

  private final SchemaCache schemas;
  private final CallerConnections connections;

  /** The shard that has answered last. */
  private volatile int preferredShard;

  SchemaConfirmer(SchemaCache schemas, CallerConnections connections) {
    this.schemas = schemas;
    this.connections = connections;
  }

  /** Returns an application that the cluster ran during this call, or throws by the deadline. */
  PinnedSchema confirmSchema(RouteRequest request) {
    PinnedSchema schema = schemas.getSchema();
    while (true) {
      Answer answer = queryShards(request, schema.pin());
      VersionPin current = EventRoutes.findCurrentPin(answer.completion());
      if (current == null) {
        return schema;
      }
      schema = schemas.refreshSchema(current, answer.shard(), request.getDeadlineNs());
    }
  }

  /** Returns the first answer that confirms {@code pin} or names another. */
  private Answer queryShards(RouteRequest request, VersionPin pin) {
    Connection connection = connections.awaitConnection(request);
    int shardCount = connection.getShardLayout().hashShardCount();
    int maxQueryCount = Math.min(shardCount, MAX_QUERY_COUNT);
    int firstShard = preferredShard;
    byte[] payload = pin.pinPayload(new byte[0]);
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    String reason = "deadline exceeded: no shard has answered";
    int queryCount = 0;
    int answerCount = 0;
    while (answerCount < maxQueryCount && System.nanoTime() - request.getDeadlineNs() < 0) {
      if (queryCount < maxQueryCount) {
        int shard = (firstShard + queryCount++) % shardCount;
        connection.submit(
            new Submission(SystemContexts.APPLICATION, payload, false, null, shard),
            completion -> answers.add(new Answer(shard, completion)));
      }
      Answer answer = request.pollQueue(answers, System.nanoTime() + HEDGE_DELAY_NS);
      if (answer == null) {
        continue;
      }
      Completion completion = answer.completion();
      if (completion.status() == Completion.Status.COMMITTED
          || EventRoutes.findCurrentPin(completion) != null) {
        preferredShard = answer.shard();
        return answer;
      } else if (JsonOutcomes.isForbidden(completion)) {
        throw new HttpException(HttpStatus.FORBIDDEN, completion.getReason());
      }
      answerCount++;
      reason = completion.getReason();
    }
    throw new HttpException(
        HttpStatus.BAD_GATEWAY, "this node cannot confirm the cluster's application: " + reason);
  }
}
