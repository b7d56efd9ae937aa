package dev.tenure.testkit.workload;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.history.Operation;
import dev.tenure.testkit.history.SerialModelChecker;
import dev.tenure.testkit.scenario.Workload;
import dev.tenure.testkit.workload.GraphCommand.Kind;
import dev.tenure.testkit.workload.graph.Vertex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Random creations, deletions, ownership changes and data-dependent walks, checked against {@link
 * GraphModel}.
 */
public final class GraphWorkload implements Workload<GraphCommand> {
  private static final int MAX_VERTEX_COUNT = 10;
  private static final int MAX_KIND_WEIGHT = 4;
  private static final int SELECTOR_BOUND = 100_000;

  /** Each kind appears a random number of times, so that the mix differs from seed to seed. */
  private final List<Kind> weightedKinds = new ArrayList<>(List.of(Kind.ADD_EDGE));

  private Map<String, Vertex.State> initialState = Map.of();
  private int vertexCount;

  @Override
  public Class<?> getApplicationClass() {
    return Vertex.class;
  }

  @Override
  public void createContexts(TenureClient client, RandomGenerator random) {
    vertexCount = random.nextInt(4, MAX_VERTEX_COUNT + 1);
    for (int index = 0; index < vertexCount; index++) {
      client.create(Vertex::new, formatId(index), index);
      initialState =
          GraphModel.applyCommand(
                  initialState, new GraphCommand(Kind.CREATE_ROOT, formatId(index), "", index))
              .state();
    }
    for (Kind kind : Kind.values()) {
      weightedKinds.addAll(Collections.nCopies(random.nextInt(MAX_KIND_WEIGHT + 1), kind));
    }
  }

  @Override
  public GraphCommand generateCommand(RandomGenerator random) {
    return new GraphCommand(
        weightedKinds.get(random.nextInt(weightedKinds.size())),
        formatId(random.nextInt(vertexCount)),
        formatId(random.nextInt(vertexCount)),
        random.nextInt(SELECTOR_BOUND));
  }

  @Override
  public CompletableFuture<? extends Outcome<?>> submitCommand(
      TenureClient client, GraphCommand command) {
    Ref<Vertex> target = Ref.of(Vertex.class, command.targetId());
    Vertex other = TenureClient.asContext(Ref.of(Vertex.class, command.otherId()));
    int selector = command.selector();
    return switch (command.kind()) {
      case CREATE_ROOT -> client.submitCreate(Vertex::new, command.targetId(), selector);
      case CREATE_MEMBER ->
          client.submit(target, Vertex::createMember, command.otherId(), selector);
      case ADD_EDGE -> client.submit(target, Vertex::addEdge, other, selector);
      case REMOVE_EDGE -> client.submit(target, Vertex::removeEdge, selector);
      case DELETE_VERTEX -> client.submit(target, Vertex::deleteVertex, selector);
      case READ_STATE -> client.submit(target, Vertex::readState);
      case READ_SERIAL_NUMBER -> client.submit(target, Vertex::readSerialNumber, other);
      case READ_PATH -> client.submit(target, Vertex::walkPath, selector, false);
      case RELABEL_PATH -> client.submit(target, Vertex::walkPath, selector, true);
      case MOVE_TOKENS ->
          client.submit(target, Vertex::moveTokens, selector, command.getTokenCount());
      case TOGGLE_MARK -> client.submit(target, Vertex::toggleMark, selector, command.getMark());
    };
  }

  @Override
  public List<GraphCommand> createFinalReads() {
    return IntStream.range(0, vertexCount)
        .mapToObj(GraphWorkload::formatId)
        .map(id -> new GraphCommand(Kind.READ_STATE, id, id, 0))
        .toList();
  }

  @Override
  public void checkHistory(
      List<Operation<GraphCommand>> history, List<Operation<GraphCommand>> finalReads) {
    SerialModelChecker.checkHistory(history, GraphModel::applyCommand, initialState);
  }

  private static String formatId(int index) {
    return "v" + index;
  }
}
