package dev.tenure.chaos.application;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Owns the buckets, and runs transactions over their lists. */
@Context
public class ListTable {
  /** An append of {@code value} to the list {@code key}, or a read of that list. */
  public record Instruction(Ref<ListBucket> bucket, int key, boolean isAppend, int value) {}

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

  @Id private final String id;
  private final Map<String, ListBucket> buckets = new HashMap<>();

  public ListTable(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  /** Takes ownership of {@code bucket}, and returns whether it is a new member. */
  public boolean addBucket(ListBucket bucket) {
    return buckets.put(bucket.getId(), bucket) == null;
  }

  /** Returns what each read saw. The shard of {@code routingContext} coordinates the event. */
  public List<List<Integer>> runTransaction(
      ListBucket routingContext, List<Instruction> instructions, boolean isRolledBack) {
    List<List<Integer>> reads = new ArrayList<>();
    for (Instruction instruction : instructions) {
      ListBucket bucket = Tenure.findContext(instruction.bucket()).orElseThrow();
      if (instruction.isAppend()) {
        bucket.appendValue(instruction.key(), instruction.value());
      } else {
        reads.add(bucket.readList(instruction.key()));
      }
    }
    if (isRolledBack) {
      throw new RollbackException(reads);
    }
    return reads;
  }
}
