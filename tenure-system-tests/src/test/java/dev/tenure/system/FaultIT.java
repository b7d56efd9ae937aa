package dev.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.chaos.ChaosCluster;
import dev.tenure.chaos.ChaosRun;
import dev.tenure.chaos.FaultKind;
import dev.tenure.chaos.FaultRecord;
import dev.tenure.chaos.FaultSchedule;
import dev.tenure.chaos.FaultSettings;
import dev.tenure.chaos.FaultSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each fault under list appends. The run itself fails if an acknowledged event is lost, the history
 * is not strictly serializable, a request misses its deadline, a node exits, or service does not
 * return unaided. {@link ChaosCommandIT} covers the loss of a node, which moves replicas.
 */
@ExtendWith(SharedCluster.class)
final class FaultIT {
  private static final FaultSettings SETTINGS =
      new FaultSettings(Duration.ofSeconds(1), Duration.ofMillis(200), 1_000);
  private static final int REQUESTS_PER_SECOND = 100;

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NODE_LOSS")
  void guaranteesHoldUnderFault(FaultKind kind, ChaosCluster cluster, @TempDir Path outputDirectory)
      throws IOException {
    ChaosRun run =
        new ChaosRun(
            cluster,
            SETTINGS,
            kind.ordinal(),
            outputDirectory,
            new PrintWriter(System.out, true, System.out.charset()));

    List<FaultRecord> faults =
        run.runListAppends(
            REQUESTS_PER_SECOND, FaultSchedule.createScripted(List.of(new FaultSpec(kind, ""))));

    assertThat(faults).hasSize(1);
    getExpectedObservation(kind)
        .ifPresent(pattern -> assertThat(faults.getFirst().observation()).containsPattern(pattern));
  }

  private static Optional<String> getExpectedObservation(FaultKind kind) {
    return Optional.ofNullable(
        switch (kind) {
          case PAUSE_HOLDER -> "held 10000 contexts on 10 shards";
          case DISK_FULL -> "No space left on device";
          case SYNC_FAILURE -> "Input/output error";
          case OLD_DISK, CORRUPT_LOG -> "detected that its log was incomplete";
          case SHARD_MAJORITY, EMPTY_DISK_IN_PARTITION -> "refused \\(no majority: shard \\d+";
          case METADATA_MAJORITY -> "failed over and committed";
          case DEFECTIVE_CODE -> "Error: re.*; recursion: re.*; allocation: re.*; loop: refused";
          case BLOCKED_CODE -> "was refused";
          default -> null;
        });
  }
}
