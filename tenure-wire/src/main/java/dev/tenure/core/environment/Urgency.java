package dev.tenure.core.environment;

/** How long a message may wait to share a write with later messages to the same peer. */
public enum Urgency {
  /** On an event's path: flushed at the end of this loop iteration. */
  IMMEDIATE,
  /** Off the sender's path, but others may wait for it: delayed by a few milliseconds at most. */
  SOON,
  /** Nothing waits for it: delayed by up to 100 ms. */
  BACKGROUND
}
