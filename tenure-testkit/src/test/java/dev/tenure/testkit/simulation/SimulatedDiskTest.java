package dev.tenure.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Disk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimulatedDiskTest {
  private static final String FILE = "log";
  private static final byte[] DATA = {1, 2, 3, 4, 5, 6, 7, 8};

  private final Simulation simulation = new Simulation(1);
  private final SimulatedDisk simulatedDisk = new SimulatedDisk(simulation);
  private final Disk disk = simulatedDisk.attachProcess(new SimulatedProcess(simulation));
  private final List<IOException> results = new ArrayList<>();

  @Test
  void powerLossKeepsSyncedBytesAndKeepsLosesOrTearsTheRest() throws IOException {
    Set<String> tails = new HashSet<>();
    for (int trial = 0; trial < 100; trial++) {
      disk.writeFile(FILE, 0, Arrays.copyOf(DATA, 16), results::add);
      disk.syncFile(FILE, results::add);
      disk.writeFile(FILE, 8, DATA, results::add);
      simulation.runFor(Duration.ofSeconds(1));
      simulatedDisk.losePower();
      assertThat(disk.readBlocking(FILE, 0, 8)).isEqualTo(DATA);
      tails.add(HexFormat.of().formatHex(disk.readBlocking(FILE, 8, 8)));
    }
    assertThat(tails).contains("0102030405060708", "0000000000000000").hasSizeGreaterThan(2);
  }

  @Test
  void markerSurvivesAnOldImageButNotPowerLoss() throws IOException {
    SimulatedDisk.Image emptyImage = simulatedDisk.copyImage();
    disk.writeFile(FILE, 0, DATA, results::add);
    disk.writeMarker(new byte[Disk.MARKER_BYTES]);
    simulation.runFor(Duration.ofSeconds(1));

    simulatedDisk.restoreImage(emptyImage);
    assertThat(disk.listFiles()).isEmpty();
    assertThat(disk.readMarker()).isNotNull();
    simulatedDisk.losePower();
    assertThat(disk.readMarker()).isNull();
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "FAILING_SYNCS"})
  void stalledOperationsResumeAndReportFailures(SimulatedDisk.Health health) {
    simulatedDisk.setHealth(SimulatedDisk.Health.STALLED);
    disk.writeFile(FILE, 0, DATA, results::add);
    disk.syncFile(FILE, results::add);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(results).isEmpty();

    simulatedDisk.setHealth(health);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(results).hasSize(2).filteredOn(Objects::nonNull).hasSize(1);
  }
}
