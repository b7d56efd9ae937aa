package dev.tenure.testkit.workload.lists;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Owns lists, and runs transactions over them. */
@Context
public class ListOwner {
  public static final String TOPIC = "appends";

  /** From this key on, an append publishes its value, and there is no list. */
  public static final int FIRST_MESSAGE_KEY = 1_000;

  @Id private final String id;
  private final Map<Integer, AppendList> lists = new HashMap<>();

  /** An append of {@code value}, or a read. */
  public record Instruction(int key, boolean isAppend, int value) {}

  /** Rolls a transaction back, and tells the client what it read. */
  public static final class RollbackException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private final List<List<Integer>> reads;

    RollbackException(List<List<Integer>> reads) {
      super("rolled back on request");
      this.reads = reads;
    }

    public List<List<Integer>> getReads() {
      return reads;
    }
  }

  public ListOwner(String id) {
    this.id = id;
  }

  /** Creates a list, which placement by ownership puts on this context's shard. */
  public Ref<AppendList> createList(int key) {
    AppendList list = new AppendList(id + "-" + key);
    lists.put(key, list);
    return Tenure.getRef(list);
  }

  public void addList(int key, AppendList list) {
    lists.put(key, list);
  }

  public List<List<Integer>> runTransaction(List<Instruction> instructions, boolean isRolledBack) {
    List<List<Integer>> reads = new ArrayList<>();
    for (Instruction instruction : instructions) {
      if (instruction.key() >= FIRST_MESSAGE_KEY) {
        Tenure.publish(TOPIC, Integer.toString(instruction.key()), instruction.value());
        continue;
      }
      AppendList list = Objects.requireNonNull(lists.get(instruction.key()));
      if (instruction.isAppend()) {
        list.appendValue(instruction.value());
      } else {
        reads.add(list.readValues());
      }
    }
    if (isRolledBack) {
      throw new RollbackException(reads);
    }
    return reads;
  }

  /**
   * Like {@link #runTransaction}, but the client sends it to the shard of {@code routingContext}.
   */
  public List<List<Integer>> runRoutedTransaction(
      AppendList routingContext, List<Instruction> instructions, boolean isRolledBack) {
    return runTransaction(instructions, isRolledBack);
  }

  /** Like {@link #runRoutedTransaction}, but first reads {@code probeCount} absent entries. */
  public List<List<Integer>> runLargeTransaction(
      AppendList routingContext,
      int probeCount,
      List<Instruction> instructions,
      boolean isRolledBack) {
    for (int key = -probeCount; key < 0; key++) {
      if (lists.containsKey(key)) {
        throw new IllegalStateException("list " + key + " exists");
      }
    }
    return runTransaction(instructions, isRolledBack);
  }
}
