package dev.tenure.transport;

/** How long the {@link WritePacer} may delay output, from the shortest delay to the longest. */
enum WritePriority {
  /** Replication: every commit waits for it, and a process has few such peers. */
  HIGH,
  NORMAL,
  /** Nothing waits for it, so it waits for other output of its connection. */
  LOW;

  WritePriority selectHigher(WritePriority other) {
    return other.compareTo(this) < 0 ? other : this;
  }
}
