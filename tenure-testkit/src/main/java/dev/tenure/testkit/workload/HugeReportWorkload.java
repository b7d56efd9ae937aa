package dev.tenure.testkit.workload;

import dev.tenure.core.run.StateView;
import dev.tenure.testkit.history.ListTransaction;

/**
 * A {@link ReportWorkload} whose large transactions of several steps are so long that their first
 * run is interrupted, and every shard is gated.
 */
public final class HugeReportWorkload extends ReportWorkload {
  @Override
  int countProbes(ListTransaction transaction) {
    int probeCount = super.countProbes(transaction);
    return probeCount > 0 && transaction.steps().size() > 1
        ? StateView.LONG_READ_STEP_UNITS
        : probeCount;
  }
}
