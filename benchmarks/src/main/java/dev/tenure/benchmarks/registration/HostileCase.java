package dev.tenure.benchmarks.registration;

import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/**
 * Registration traffic that aims at the protocol's weak spots. docs/benchmarks.md describes each.
 */
public enum HostileCase {
  CROSS_DEPARTMENT,
  MOVING_HOT_SPOT,
  BURSTS,
  MOSTLY_READS,
  BINDING_LIMITS,
  QUOTA_TURNOVER,
  HOT_SECTION_READS,
  AUDITS,
  READS_AND_OWNERSHIP,
  PAUSED_COORDINATOR;

  private static final long SECOND_US = 1_000_000;
  private static final long HOT_SPOT_PERIOD_US = 2 * SECOND_US;
  private static final long AUDIT_PERIOD_US = SECOND_US / 2;
  private static final long BURST_PERIOD_US = SECOND_US / 10;
  private static final int BURST_FACTOR = 5;

  public boolean pausesNode() {
    return this == PAUSED_COORDINATOR;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  void writeTrace(Path file, long[] arrivalsUs, RequestSampler sampler) throws IOException {
    try (BufferedWriter output = Files.newBufferedWriter(file)) {
      output.write("time_us,operation,arg1,arg2,arg3\n");
      long nextAuditUs = hasAudits() ? Long.MIN_VALUE : Long.MAX_VALUE;
      int index = 0;
      while (index < arrivalsUs.length) {
        long timeUs = this == BURSTS ? compressIntoBurst(arrivalsUs[index]) : arrivalsUs[index];
        List<String> rows;
        if (timeUs >= nextAuditUs) {
          rows = List.of("audit_department,d" + HostileCatalog.HOT_DEPARTMENT + ",,");
          nextAuditUs = timeUs + AUDIT_PERIOD_US;
        } else {
          rows = sampleRows(sampler, timeUs);
        }
        for (String row : rows) {
          output.write(timeUs + "," + row + "\n");
        }
        index += rows.size();
      }
    }
  }

  private boolean hasAudits() {
    return this == AUDITS || this == READS_AND_OWNERSHIP || this == PAUSED_COORDINATOR;
  }

  private static long compressIntoBurst(long timeUs) {
    long offsetUs = Math.floorMod(timeUs, BURST_PERIOD_US);
    return timeUs - offsetUs + offsetUs / BURST_FACTOR;
  }

  /** Returns requests that are sent at the same time. */
  private List<String> sampleRows(RequestSampler sampler, long timeUs) {
    int department =
        sampler.sampleDepartment(
            this == MOVING_HOT_SPOT
                ? (int) Math.floorDiv(timeUs, HOT_SPOT_PERIOD_US)
                : HostileCatalog.HOT_DEPARTMENT);
    return this == BURSTS && sampler.sampleChance(20)
        ? sampler.sampleStudentBurst(department)
        : List.of(sampleRow(sampler, department));
  }

  private String sampleRow(RequestSampler sampler, int department) {
    return switch (this) {
      case MOVING_HOT_SPOT, BURSTS, AUDITS -> sampler.sampleWrite(department);
      case CROSS_DEPARTMENT ->
          sampler.sampleChance(80)
              ? sampler.sampleSwap(department, true)
              : sampler.sampleWrite(department);
      case MOSTLY_READS ->
          sampler.sampleChance(90)
              ? sampler.sampleSmallRead(department)
              : sampler.sampleWrite(department);
      case PAUSED_COORDINATOR ->
          sampler.sampleChance(5)
              ? sampler.sampleSmallRead(department)
              : sampler.sampleWrite(department);
      case BINDING_LIMITS -> sampler.sampleLimitedWrite();
      case QUOTA_TURNOVER ->
          department == HostileCatalog.HOT_DEPARTMENT
              ? sampler.sampleQuotaTurnover()
              : sampler.sampleWrite(department);
      case HOT_SECTION_READS -> {
        if (sampler.sampleChance(90)) {
          yield sampler.sampleWrite(department);
        }
        yield sampler.sampleChance(50)
            ? sampler.sampleHotSectionWrite()
            : "get_seats,x" + RequestSampler.HOT_SECTION + ",,";
      }
      case READS_AND_OWNERSHIP -> {
        if (sampler.sampleChance(90)) {
          yield sampler.sampleWrite(department);
        }
        yield sampler.sampleChance(20)
            ? sampler.sampleRosterRead(department)
            : sampler.sampleMembershipChange(department);
      }
    };
  }
}
