package dev.tenure.examples.registration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.scenario.SeedReport;
import java.util.EnumSet;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RegistrationSimulationTest {
  @Test
  void historiesUnderFaultsMatchTheSerialModel() {
    Map<String, Long> counters =
        SeedReport.runSeeds(RegistrationWorkload::new, 1, 1_000).requireNoFailures().counters();

    assertThat(counters)
        .containsKeys(
            "admission.hand_downs",
            "coordinator.revoked_grants",
            "event.exclusive_admissions",
            "standing.recalls");
    for (Reason reason : EnumSet.range(Reason.NOT_A_MEMBER, Reason.BELOW_ENROLLMENT)) {
      assertThat(counters).containsKey("history.rejected." + reason);
    }
  }
}
