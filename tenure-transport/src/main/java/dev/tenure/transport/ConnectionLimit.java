package dev.tenure.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * How many connections each of a node's two ports keeps from callers that need no credential. They
 * leave half of the process's file descriptors to the log and the other nodes.
 */
public final class ConnectionLimit {
  private static final int MAX_COUNT = 1024;

  private ConnectionLimit() {}

  public static int computeLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? computeLimit(system.getMaxFileDescriptorCount())
        : MAX_COUNT;
  }

  /** A negative {@code descriptorLimit} means that there is none. */
  static int computeLimit(long descriptorLimit) {
    return descriptorLimit < 0 ? MAX_COUNT : Math.clamp(descriptorLimit / 4, 16, MAX_COUNT);
  }
}
