package dev.tenure.benchmarks.contention;

import static dev.tenure.benchmarks.scenario.ViolationException.requireEqual;

import dev.tenure.benchmarks.harness.LoadOptions;
import dev.tenure.benchmarks.scenario.History;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Every event computes for 1 ms and writes one member, all beneath one dominator. */
public final class CpuScenario extends GroupScenario {
  private static final long EVENT_CPU_NS = 1_000_000;
  private static final int CALIBRATION_ROUND_COUNT = 100_000;
  private static final int CALIBRATION_RUN_COUNT = 1_000;
  private static final int VERIFIED_DIGESTS_PER_REGISTER = 10;

  private int roundCount;

  /** Makes the calibration's results observable, so that the compiler cannot remove its runs. */
  private long calibrationDigest;

  public CpuScenario(LoadOptions load) {
    super("cpu", load);
  }

  /**
   * Also finds the number of rounds that take 1 ms as plain Java, from the fastest of many runs.
   */
  @Override
  public void loadData(TenureClient client) {
    long fastestNs = Long.MAX_VALUE;
    for (int run = 0; run < CALIBRATION_RUN_COUNT; run++) {
      long startNs = System.nanoTime();
      calibrationDigest = Group.mixBits(calibrationDigest, CALIBRATION_ROUND_COUNT);
      fastestNs = Math.min(fastestNs, System.nanoTime() - startNs);
    }
    roundCount = Math.toIntExact(CALIBRATION_ROUND_COUNT * EVENT_CPU_NS / fastestNs);
    super.loadData(client);
  }

  @Override
  public String getOperationName(int index) {
    return "compute";
  }

  @Override
  public CompletableFuture<? extends Outcome<?>> submitEvent(TenureClient client, int index) {
    return client.submit(
        group, Group::computeDigest, getMember(sampleRequest(index)), (long) index, roundCount);
  }

  @Override
  void checkRegister(int register, List<History.Answer> commits, List<Cell.State> registers) {
    commits.stream()
        .limit(VERIFIED_DIGESTS_PER_REGISTER)
        .forEach(commit ->
            requireEqual(
                "the digest of request " + commit.index(),
                Group.mixBits(commit.index(), roundCount),
                commit.getValue(Long.class)));
  }
}
