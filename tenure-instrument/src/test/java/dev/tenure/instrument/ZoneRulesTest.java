package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.execution.RegionalRules;
import dev.tenure.core.execution.RegionalRulesCheck;
import dev.tenure.core.execution.VersionHistory;
import dev.tenure.core.run.RunResult;
import java.time.ZonedDateTime;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The cluster has other rules for Europe/Paris than this JVM, has Mars/Olympus, and lacks
 * Asia/Tokyo.
 */
class ZoneRulesTest {
  private static final ZonedDateTime TIME =
      ZonedDateTime.parse("2030-07-01T10:00+02:00[Europe/Paris]");

  private static final String MEMBERS =
      """
      static final ZoneId PARIS = ZoneId.of("Europe/Paris");
      static final DateTimeFormatter ZONED = DateTimeFormatter.ISO_LOCAL_DATE_TIME.withZone(PARIS);
      static final DateTimeFormatter PATTERN = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm VV");
      public String run(ZonedDateTime time) {
        try {
          return "" + EXPRESSION;
        } catch (Throwable e) {
          return "caught";
        }
      }
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Instant.EPOCH.atZone(PARIS)",
        "LocalDate.ofInstant(Instant.EPOCH, PARIS)",
        "ZonedDateTime.of(2030, 7, 1, 10, 0, 0, 0, PARIS)",
        "time.plusDays(100L)",
        "time.until(time, java.time.temporal.ChronoUnit.DAYS)",
        "java.time.temporal.ChronoUnit.DAYS.addTo(time, 100)",
        "Stream.of(PARIS).map(Instant.EPOCH::atZone).toList()",
        "ZONED.format(Instant.EPOCH)",
        "ZonedDateTime.parse(time.toString())",
        "PATTERN.parse(\"2030-07-01 10:00 Europe/Paris\", Instant::from)",
        "String.format(\"%tZ\", time)",
        "ZoneId.of(\"Asia/Tokyo\")",
        "ZoneId.of(\"Mars/Olympus\")",
        "LocalDate.parse(\"2030-07-01 10:00 Mars/Olympus\", PATTERN)",
        "ZoneId.getAvailableZoneIds().size()"
      })
  void useOfADifferentZoneIsRefusedDespiteAHandler(String expression) {
    RegionalRulesCheck check = createCheck();
    assertThat(createDriver("", expression, check).runMethod(false, "run", TIME))
        .isInstanceOfSatisfying(
            RunResult.LimitExceeded.class,
            exceeded ->
                assertThat(exceeded.refusal().reason()).contains("other rules for time zone"));
    assertThat(check.hasRefusedEvent()).isTrue();
  }

  @Test
  void otherZonesAndFieldsOfATimeMatchPlainJava() {
    RegionalRulesCheck check = createCheck();
    SubjectDriver driver =
        createDriver(
            "",
            """
            List.of(time, time.toInstant().atZone(ZoneId.of("America/New_York")).plusDays(200),
                time.getHour(), time.isBefore(time), time.getZone().getId(), PARIS.equals(PARIS))
            """,
            check);
    assertThat(driver.commitCall("run", TIME))
        .contains("-05:00[America/New_York]")
        .isEqualTo(driver.callOriginal(driver.createOriginal(), "run", TIME));
    assertThat(check.hasRefusedEvent()).isFalse();
  }

  @Test
  void constantThatWasComputedWithADifferentZoneRefusesEvents() {
    String constant =
        "static final long START = LocalDate.EPOCH.atStartOfDay(ZoneId.of(\"Europe/Paris\")).toEpochSecond();";
    assertThat(createDriver(constant, "START", createCheck()).runMethod(false, "run", TIME))
        .isInstanceOf(RunResult.LimitExceeded.class);
  }

  @Test
  void onlyANamedZoneWaitsForTheRulesToBeRecorded() {
    RegionalRulesCheck check = new RegionalRulesCheck(RegionalRules.NONE);
    String fixedOffsets =
        "Instant.EPOCH.atZone(ZoneId.of(\"UTC\")).withZoneSameInstant(ZoneOffset.MAX)";
    assertThat(createDriver("", fixedOffsets, check).commitCall("run", TIME))
        .isEqualTo("1970-01-01T18:00+18:00");
    assertThat(check.needsRecording()).isFalse();

    assertThat(createDriver("", "time.plusDays(1)", check).runMethod(false, "run", TIME))
        .isEqualTo(RunResult.Incomplete.CACHE_MISS);
    assertThat(check.needsRecording()).isTrue();
  }

  private static RegionalRulesCheck createCheck() {
    SortedMap<String, Long> digests = new TreeMap<>(RegionalRules.getLocal().digestsById());
    digests.merge("Europe/Paris", 1L, Long::sum);
    digests.put("Mars/Olympus", 1L);
    digests.remove("Asia/Tokyo");
    return new RegionalRulesCheck(new RegionalRules(digests));
  }

  private static SubjectDriver createDriver(
      String constants, String expression, RegionalRulesCheck check) {
    String source =
        "import java.time.*; import java.time.format.*; "
            + SourceCompiler.wrapMembers(constants + MEMBERS.replace("EXPRESSION", expression));
    return new SubjectDriver(
        source, code -> new ApplicationRunner(code, VersionHistory.EMPTY, check));
  }
}
