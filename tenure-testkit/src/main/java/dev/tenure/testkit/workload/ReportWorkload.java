package dev.tenure.testkit.workload;

import dev.tenure.testkit.history.ListTransaction;
import dev.tenure.testkit.history.ListTransaction.Read;
import dev.tenure.testkit.history.ListTransaction.Step;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The transactions of {@link ListAppendWorkload}, of which some are so large that they run on
 * snapshots, behind gates. Few different reports are generated, so that equal calls overlap.
 */
public sealed class ReportWorkload extends ListAppendWorkload permits HugeReportWorkload {
  /** Makes a transaction use more units than the smallest read that gets a gate. */
  private static final int PROBE_COUNT = 1_024;

  @Override
  public ListTransaction generateCommand(RandomGenerator random) {
    if (random.nextInt(6) > 0) {
      return super.generateCommand(random);
    }
    int keyCount = random.nextBoolean() ? 1 : getListCount();
    return new ListTransaction(
        IntStream.range(0, keyCount).<Step>mapToObj(Read::new).toList(), random.nextInt(10) == 0);
  }

  /** Every report starts with a read of list 0, as do a few transactions that append. */
  @Override
  int countProbes(ListTransaction transaction) {
    return transaction.steps().getFirst().equals(new Read(0)) ? PROBE_COUNT : 0;
  }
}
