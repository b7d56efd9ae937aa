package dev.tenure.instrument;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The probe arrays of the JaCoCo agent for the classes that {@link CoverageRewriter} has rewritten.
 * Thread-safe.
 */
public final class CoverageProbes {
  /** The agent's object that returns a probe array, or null if the JVM has no agent. */
  static final @Nullable Object AGENT = findAgent();

  private static volatile boolean[][] probesByClass = {};

  private CoverageProbes() {}

  /** Called by rewritten code, with a result of {@link #registerClass}. */
  public static void hitProbe(int classIndex, int probeId) {
    probesByClass[classIndex][probeId] = true;
  }

  /** Returns the index of the probes that the agent reports for the class file {@code classId}. */
  static synchronized int registerClass(Object agent, long classId, String name, int probeCount) {
    // The agent's protocol: equals replaces the first argument with the probe array.
    Object[] arguments = {classId, name, probeCount};
    var _ = agent.equals(arguments);
    boolean[][] extended = Arrays.copyOf(probesByClass, probesByClass.length + 1);
    extended[probesByClass.length] = (boolean[]) arguments[0];
    probesByClass = extended;
    return extended.length - 1;
  }

  private static @Nullable Object findAgent() {
    try {
      return Class.forName("java.lang.$JaCoCo").getField("data").get(null);
    } catch (ReflectiveOperationException _) {
      return null;
    }
  }
}
