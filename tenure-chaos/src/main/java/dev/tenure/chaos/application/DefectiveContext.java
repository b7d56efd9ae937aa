package dev.tenure.chaos.application;

import dev.tenure.Context;
import dev.tenure.Id;

/** Events that modify a field and then never return normally. */
@Context
public class DefectiveContext {
  @Id private final String id;
  private int startCount;

  public DefectiveContext(String id) {
    this.id = id;
  }

  public int getStartCount() {
    return startCount;
  }

  public long loopForever() {
    startCount++;
    long oddNumber = 1;
    while (oddNumber != 0) {
      oddNumber += 2;
    }
    return oddNumber;
  }

  public long overflowStack() {
    startCount++;
    return countFrames(0);
  }

  public long allocateHugeArray() {
    startCount++;
    return new long[Integer.MAX_VALUE - 8].length;
  }

  public long throwError() {
    startCount++;
    throw new AssertionError("thrown on request by " + id);
  }

  private static long countFrames(long depth) {
    return depth < 0 ? 0 : 1 + countFrames(depth + 1);
  }
}
