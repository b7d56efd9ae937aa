package dev.tenure.core.relocation;

import dev.tenure.core.cache.NodeState;
import dev.tenure.core.commit.Fetcher;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ShardMessage.Gather;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.execution.Displacement;
import dev.tenure.core.execution.Relocation;
import dev.tenure.core.relocation.AncestorSearch.Ancestor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves contended contexts that events need together to the shard of their nearest common ancestor.
 *
 * <p>An anchored event takes one shard's units last. A second contended unit elsewhere is held for
 * two replication rounds, which allows a few hundred events a second, and joins the two queues.
 *
 * <p>Destinations are totally ordered, by <em>precedence</em> and then by shard, and a gathered
 * context moves only to an earlier one. So no context moves back and forth. The precedence follows
 * the ancestor's level. A large context precedes every ancestor.
 */
final class Gathering {
  private static final long PERIOD_NS = 1_000_000_000;

  /**
   * A context's score rises by this with each obstacle, and falls by 1 with each use. So it grows
   * only if a large share of the events meet the obstacle, however busy the context is.
   */
  private static final int OBSTACLE_WEIGHT = 4;

  private static final int SCORE_THRESHOLD = 7;

  /** Concurrent requests of one caller wait for each other, and do not make its context hot. */
  private static final int ROUTING_SCORE_THRESHOLD = 16 * SCORE_THRESHOLD;

  private static final long IMMOVABLE_PRECEDENCE = 0;
  private static final long LARGE_PRECEDENCE = 1;

  /** The move of a larger context would stop its events for more than about 100 ms. */
  private static final int MAX_SMALL_BYTES = 4 << 20;

  /** Writes at a lower rate rarely overlap, even if each takes several replication rounds. */
  private static final int MIN_WRITES_PER_SECOND = 2;

  private final LeaderTerm leader;
  private final NodeState nodeState;
  private final Fetcher fetcher;
  private final MoveQueue moves;
  private final ResidentTree tree;
  private final Map<ContextKey, Integer> scores = new HashMap<>();
  private long period;

  Gathering(LeaderTerm leader, NodeState nodeState, Fetcher fetcher, MoveQueue moves) {
    this.leader = leader;
    this.nodeState = nodeState;
    this.fetcher = fetcher;
    this.moves = moves;
    this.tree = new ResidentTree(leader.getStore());
  }

  void recordObstacle(Obstacle obstacle) {
    if (period != leader.getNowNs() / PERIOD_NS) {
      period = leader.getNowNs() / PERIOD_NS;
      scores.clear();
    }
    ContextKey context = obstacle.context();
    int threshold =
        context.equals(obstacle.routingContext()) ? ROUTING_SCORE_THRESHOLD : SCORE_THRESHOLD;
    if (scores.merge(context, OBSTACLE_WEIGHT, Integer::sum) >= threshold) {
      scores.remove(context);
      List<ContextKey> own = listWrittenContexts(obstacle, leader.getShard());
      List<ContextKey> remote = listWrittenContexts(obstacle, obstacle.otherShard());
      if (own.isEmpty() || remote.isEmpty()) {
        return;
      }
      new AncestorSearch(
              leader,
              nodeState,
              fetcher,
              own.contains(obstacle.anchor()) ? obstacle.anchor() : own.getFirst(),
              remote.contains(context) ? context : remote.getFirst(),
              ancestor -> gatherContexts(ancestor, own, obstacle.otherShard(), remote))
          .continueSearch();
    }
  }

  void recordUse(List<ContextClaims> contexts) {
    for (int index = 0; index < contexts.size() && !scores.isEmpty(); index++) {
      scores.computeIfPresent(
          contexts.get(index).context(), (_, score) -> score == 1 ? null : score - 1);
    }
  }

  void handleGather(int fromShard, Gather request) {
    Gather own = findEarlierDestination(request);
    if (own == null) {
      moveContexts(request, request.contexts());
    } else if (!request.partners().isEmpty()) {
      leader.sendMessage(
          fromShard,
          new Gather(own.shard(), own.precedence(), request.partners(), List.of()),
          Urgency.IMMEDIATE);
    }
  }

  private void gatherContexts(
      Ancestor ancestor, List<ContextKey> own, int otherShard, List<ContextKey> remote) {
    // Unrelated events have the implicit root in common, and should not all meet on one shard.
    int shard = ancestor.shard() >= 0 ? ancestor.shard() : Math.min(leader.getShard(), otherShard);
    Gather proposed = new Gather(shard, LARGE_PRECEDENCE + 1 + ancestor.level(), own, List.of());
    Gather earlier = findEarlierDestination(proposed);
    Gather chosen = earlier == null ? proposed : earlier;
    moveContexts(chosen, own);
    leader.sendMessage(
        otherShard,
        new Gather(chosen.shard(), chosen.precedence(), remote, own),
        Urgency.IMMEDIATE);
  }

  /** Returns this shard as a destination, if it precedes that of {@code request}. */
  private @Nullable Gather findEarlierDestination(Gather request) {
    long precedence =
        request.contexts().stream()
            .filter(tree::isResident)
            .mapToLong(this::getPrecedence)
            .min()
            .orElse(Displacement.Cause.NOT_GATHERED);
    boolean isEarlier =
        precedence < request.precedence()
            || (precedence == request.precedence() && leader.getShard() < request.shard());
    return isEarlier ? new Gather(leader.getShard(), precedence, List.of(), List.of()) : null;
  }

  private long getPrecedence(ContextKey context) {
    if (!moves.isMovable(context)) {
      return IMMOVABLE_PRECEDENCE;
    }
    Displacement record = tree.findDisplacement(context);
    long precedence =
        record == null ? Displacement.Cause.NOT_GATHERED : record.cause().precedence();
    return leader.getStore().getByteCount(context) > MAX_SMALL_BYTES
        ? Math.min(precedence, LARGE_PRECEDENCE)
        : precedence;
  }

  private void moveContexts(Gather destination, List<ContextKey> contexts) {
    if (destination.shard() != leader.getShard()) {
      moves.addMoves(
          MoveQueue.Kind.GATHERED,
          new Relocation(
              destination.shard(),
              new Displacement.Cause(destination.precedence(), MIN_WRITES_PER_SECOND)),
          contexts.stream().filter(tree::isResident).toList());
    }
  }

  /**
   * Returns, in ownership order, the obstacle and what else the plan writes exclusively on {@code
   * shard}. A counter under escrow delays nobody, and its other events need it where it is.
   */
  private List<ContextKey> listWrittenContexts(Obstacle obstacle, int shard) {
    List<ContextKey> contexts = new ArrayList<>();
    for (ContextClaims claims : obstacle.plan().contexts()) {
      ContextKey context = claims.context();
      if (claims.shard() == shard
          && claims.level() > 0
          && (context.equals(obstacle.context())
              || context.equals(obstacle.anchor())
              || (Plan.hasExclusiveClaim(claims, leader.borrowCursor())
                  && !context.equals(obstacle.routingContext())))) {
        contexts.add(context);
      }
    }
    return contexts;
  }
}
