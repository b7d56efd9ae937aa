package dev.tenure.core.placement;

import static java.util.concurrent.TimeUnit.MINUTES;

import dev.tenure.core.environment.Address;
import java.util.HashMap;
import java.util.Map;

/**
 * The stalls for which nodes were recently avoided. Stalls that wander between the nodes, as steal
 * does, are normal in that cluster, and leaders would follow them for ever. So once a few nodes
 * have been avoided, a further one must be far worse. See journal/leaders-stay-put.md.
 */
final class AvoidanceHistory {
  private static final int MIN_PEAK_RATIO = 2;
  private static final long HALF_LIFE_NS = MINUTES.toNanos(5);

  /** One earlier fault says nothing about what is normal. */
  private static final int MIN_NODE_COUNT = 2;

  /** The highest delay of each node, which decays from {@link #updateNs} on. */
  private final Map<Address, Double> peaksUs = new HashMap<>();

  private long updateNs;

  /** Records the diagnosis of an avoided node. No peak is so high that it hides a severe fault. */
  void recordDiagnosis(Diagnosis diagnosis, long nowNs) {
    decayPeaks(nowNs);
    if (diagnosis.delayUs() < Diagnosis.PACKET_LOSS_DELAY_US) {
      double delayUs = Math.min(diagnosis.delayUs(), Diagnosis.MIN_URGENT_DELAY_US);
      peaksUs.merge(diagnosis.node(), delayUs, Math::max);
    }
  }

  /** Returns whether fewer than {@code slotCount} other nodes were nearly as bad. */
  boolean isExceptional(Diagnosis candidate, int slotCount, long nowNs) {
    decayPeaks(nowNs);
    return peaksUs.entrySet().stream()
            .filter(peak -> !peak.getKey().equals(candidate.node()))
            .filter(peak -> MIN_PEAK_RATIO * peak.getValue() > candidate.delayUs())
            .count()
        < Math.max(slotCount, MIN_NODE_COUNT);
  }

  private void decayPeaks(long nowNs) {
    double factor = StrictMath.pow(0.5, (double) (nowNs - updateNs) / HALF_LIFE_NS);
    updateNs = nowNs;
    peaksUs.replaceAll((_, peakUs) -> factor * peakUs);
    peaksUs.values().removeIf(peakUs -> peakUs < 1);
  }
}
