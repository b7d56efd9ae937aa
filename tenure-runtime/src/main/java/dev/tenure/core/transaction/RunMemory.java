package dev.tenure.core.transaction;

import dev.tenure.core.escrow.Counter;
import dev.tenure.core.escrow.CounterProfile;
import java.util.Arrays;

/**
 * The objects that the transactions of one thread reuse. Between runs it refers to nothing of any
 * run, and is as small as after an ordinary one.
 */
final class RunMemory {
  /** A run allocates the contexts and counters beyond this many. */
  private static final int POOL_SIZE = 32;

  private static final ThreadLocal<RunMemory> REUSED = ThreadLocal.withInitial(RunMemory::new);

  final BufferedUnits buffer = new BufferedUnits();
  final FootprintWriter footprint = new FootprintWriter(buffer);
  final ContextIndex<ContextUnits> homeUnits = new ContextIndex<>();

  private final ContextUnits[] contexts = new ContextUnits[POOL_SIZE];
  private final Counter[] counters = new Counter[POOL_SIZE];
  private int contextCount;
  private int counterCount;
  private boolean isAcquired;

  private RunMemory() {
    Arrays.setAll(contexts, _ -> new ContextUnits(buffer));
    CounterProfile profile = new CounterProfile();
    Arrays.setAll(counters, _ -> new Counter(0, profile));
  }

  /** Returns this thread's instance, or a new one if an enclosing run has acquired that. */
  static RunMemory acquireMemory() {
    RunMemory reused = REUSED.get();
    RunMemory memory = reused.isAcquired ? new RunMemory() : reused;
    memory.isAcquired = true;
    return memory;
  }

  void releaseMemory() {
    for (int index = 0; index < contextCount; index++) {
      contexts[index].clear();
    }
    contextCount = 0;
    counterCount = 0;
    buffer.clear();
    footprint.clear();
    homeUnits.clear();
    isAcquired = false;
  }

  ContextUnits takeContext() {
    return contextCount < POOL_SIZE ? contexts[contextCount++] : new ContextUnits(buffer);
  }

  Counter takeCounter(long base, CounterProfile profile) {
    if (counterCount == POOL_SIZE) {
      return new Counter(base, profile);
    }
    Counter counter = counters[counterCount++];
    counter.reset(base, profile);
    return counter;
  }
}
