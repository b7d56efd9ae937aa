package dev.tenure.benchmarks.attribution;

import java.util.Locale;

/**
 * Why a process made no progress. An earlier cause takes precedence, because it also produces the
 * later ones: a collection, for example, lengthens the sync that is in progress.
 */
enum Cause {
  /** The sampler woke late without waiting for a core, as when a hypervisor pauses the machine. */
  MACHINE_PAUSE,
  COLLECTION,
  /** Any other operation of the JVM that stops all Java threads. */
  SAFEPOINT,
  /** A busy loop or a core wait, while the process was compiling. */
  COMPILATION,
  /** An event loop ran without sleeping. */
  BUSY_LOOP,
  /** An event loop, a log thread or a sender was runnable, and had no core. */
  CORE_WAIT,
  SYNC;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
