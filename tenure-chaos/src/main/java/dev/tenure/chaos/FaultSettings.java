package dev.tenure.chaos;

import java.time.Duration;

/**
 * The parameters that all faults of a run share.
 *
 * @param duration how long a fault lasts
 * @param interval how long the cluster stays healthy before and after each fault
 * @param overloadRate the additional requests per second of {@link FaultKind#OVERLOAD}
 */
public record FaultSettings(Duration duration, Duration interval, int overloadRate) {}
