package dev.tenure.testkit.workload;

import dev.tenure.ContextNotFoundException;
import dev.tenure.DuplicateContextException;
import dev.tenure.OwnershipException;
import dev.tenure.Ref;
import dev.tenure.testkit.history.SerialModel.Transition;
import dev.tenure.testkit.workload.graph.Vertex;
import dev.tenure.testkit.workload.graph.Vertex.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The serial semantics of {@link Vertex} and of the ownership rules, on a copy of a map from id to
 * state.
 */
final class GraphModel {
  private final Map<String, State> vertices;

  /** Ends a command with the simple name of the exception that the cluster has to report. */
  private static final class Rejection extends Exception {
    private static final long serialVersionUID = 1L;

    Rejection(Class<? extends Throwable> type) {
      super(type.getSimpleName(), null, false, false);
    }
  }

  private GraphModel(Map<String, State> vertices) {
    this.vertices = new TreeMap<>(vertices);
  }

  static Transition<Map<String, State>> applyCommand(
      Map<String, State> vertices, GraphCommand command) {
    GraphModel model = new GraphModel(vertices);
    try {
      return Transition.commit(model.vertices, model.runCommand(command));
    } catch (Rejection rejection) {
      return Transition.reject(vertices, Objects.requireNonNull(rejection.getMessage()));
    }
  }

  private @Nullable Object runCommand(GraphCommand command) throws Rejection {
    String targetId = command.targetId();
    int selector = command.selector();
    return switch (command.kind()) {
      case CREATE_ROOT -> createVertex(targetId, selector);
      case CREATE_MEMBER -> {
        getState(targetId);
        addEdge(targetId, createVertex(command.otherId(), selector).getId());
        yield null;
      }
      case ADD_EDGE -> addEdge(selectVertex(targetId, selector), command.otherId());
      case REMOVE_EDGE -> removeEdge(targetId, selectVertex(targetId, selector));
      case DELETE_VERTEX -> deleteVertex(targetId, selectVertex(targetId, selector));
      case READ_STATE -> getState(targetId);
      case READ_SERIAL_NUMBER -> readSerialNumber(targetId, command.otherId());
      case READ_PATH -> walkPath(targetId, selector, false);
      case RELABEL_PATH -> walkPath(targetId, selector, true);
      case MOVE_TOKENS -> {
        addTokens(targetId, -command.getTokenCount());
        addTokens(
            selectVertex(selectVertex(targetId, selector), selector / 2), command.getTokenCount());
        yield null;
      }
      case TOGGLE_MARK -> toggleMark(selectVertex(targetId, selector), command.getMark());
    };
  }

  private Ref<Vertex> createVertex(String id, int serialNumber) throws Rejection {
    if (vertices.putIfAbsent(
            id, new State(serialNumber, 0, Vertex.INITIAL_TOKENS, List.of(), List.of()))
        != null) {
      throw new Rejection(DuplicateContextException.class);
    }
    return Ref.of(Vertex.class, id);
  }

  private String addEdge(String ownerId, String memberId) throws Rejection {
    if (isReachable(memberId, ownerId)) {
      throw new Rejection(OwnershipException.class);
    } else if (!getState(ownerId).memberIds().contains(memberId)) {
      toggleEdge(ownerId, memberId);
    }
    return ownerId;
  }

  private boolean removeEdge(String ownerId, String memberId) throws Rejection {
    boolean isPresent = getState(ownerId).memberIds().contains(memberId);
    if (isPresent) {
      toggleEdge(ownerId, memberId);
    }
    return isPresent;
  }

  private void toggleEdge(String ownerId, String memberId) throws Rejection {
    State state = getState(ownerId);
    vertices.put(
        ownerId,
        new State(
            state.serialNumber(),
            state.label(),
            state.tokens(),
            toggleElement(state.memberIds(), memberId),
            state.marks()));
  }

  private String deleteVertex(String targetId, String deletedId) throws Rejection {
    removeEdge(targetId, deletedId);
    if (vertices.values().stream().anyMatch(state -> state.memberIds().contains(deletedId))) {
      throw new Rejection(OwnershipException.class);
    }
    vertices.remove(deletedId);
    return deletedId;
  }

  private int readSerialNumber(String targetId, String descendantId) throws Rejection {
    State descendant = getState(descendantId);
    if (!isReachable(targetId, descendantId)) {
      throw new Rejection(OwnershipException.class);
    }
    return descendant.serialNumber();
  }

  private List<String> walkPath(String id, int selector, boolean isRelabelling) throws Rejection {
    State state = getState(id);
    List<String> path = new ArrayList<>(List.of(id + "=" + state.label()));
    String nextId = selectVertex(id, selector ^ state.label());
    if (isRelabelling) {
      vertices.put(
          id,
          new State(
              state.serialNumber(), selector, state.tokens(), state.memberIds(), state.marks()));
    }
    if (!nextId.equals(id)) {
      path.addAll(walkPath(nextId, selector, isRelabelling));
    }
    return path;
  }

  private void addTokens(String id, int count) throws Rejection {
    State state = getState(id);
    int tokens = state.tokens() + count;
    if (tokens < 0 || tokens > Vertex.MAX_TOKENS) {
      throw new Rejection(ArithmeticException.class);
    }
    vertices.put(
        id,
        new State(state.serialNumber(), state.label(), tokens, state.memberIds(), state.marks()));
  }

  private int toggleMark(String id, int mark) throws Rejection {
    State state = getState(id);
    vertices.put(
        id,
        new State(
            state.serialNumber(),
            state.label(),
            state.tokens(),
            state.memberIds(),
            toggleElement(state.marks(), mark)));
    return state.marks().stream().filter(other -> other > mark).findFirst().orElse(-1);
  }

  private String selectVertex(String id, int selector) throws Rejection {
    List<String> memberIds = getState(id).memberIds();
    int index = selector % (memberIds.size() + 1);
    return index < memberIds.size() ? memberIds.get(index) : id;
  }

  private boolean isReachable(String sourceId, String destinationId) throws Rejection {
    for (String memberId : getState(sourceId).memberIds()) {
      if (isReachable(memberId, destinationId)) {
        return true;
      }
    }
    return sourceId.equals(destinationId);
  }

  private State getState(String id) throws Rejection {
    State state = vertices.get(id);
    if (state == null) {
      throw new Rejection(ContextNotFoundException.class);
    }
    return state;
  }

  private static <T extends Comparable<T>> List<T> toggleElement(List<T> sorted, T element) {
    Set<T> elements = new TreeSet<>(sorted);
    if (!elements.add(element)) {
      elements.remove(element);
    }
    return List.copyOf(elements);
  }
}
