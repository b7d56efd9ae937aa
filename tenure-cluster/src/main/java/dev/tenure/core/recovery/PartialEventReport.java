package dev.tenure.core.recovery;

import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.backup.RecoveryTarget.Location;
import dev.tenure.core.backup.RecoveryTarget.Write;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * What the {@link PartialEventAudit} has found. Every fenced shard stores it until its fence ends,
 * because the audit then overwrites its own evidence, and may be interrupted and repeated.
 *
 * <p>A shard stores a header at index 0, and pages of findings from index 1. Pages are only
 * appended, and count once the header does.
 */
final class PartialEventReport {
  /** A finding names at most 512 bytes of contexts, so a page is far below a message's limit. */
  private static final int FINDINGS_PER_PAGE = 256;

  /**
   * The arguments of one {@link Damage.Listener#reportDamage}.
   *
   * @param source the event or the pair of shards, which tells otherwise equal findings apart
   */
  record Finding(
      Damage damage, List<ContextKey> contexts, int shard, long omittedCount, String source) {
    private static Finding readFrom(ByteReader reader) {
      return new Finding(
          reader.readEnum(Damage.values()),
          reader.readList(ContextKey::readFrom),
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readString());
    }

    private void writeTo(ByteWriter writer) {
      writer
          .writeEnum(damage)
          .writeList(contexts, ContextKey::writeTo)
          .writeVarInt(shard)
          .writeVarLong(omittedCount)
          .writeString(source);
    }
  }

  /** One forced recovery. */
  private record Fence(int shard, long generation) {
    static Fence readFrom(ByteReader reader) {
      return new Fence(reader.readVarInt(), reader.readVarLong());
    }

    void writeTo(ByteWriter writer) {
      writer.writeVarInt(shard).writeVarLong(generation);
    }
  }

  /** The instance on one shard. {@code fences} are the recoveries that were audited. */
  private record StoredReport(List<Fence> fences, int pageCount, Set<Finding> findings) {}

  private final RecoverySession session;
  private final List<Fence> fences = new ArrayList<>();
  private final Map<Fence, StoredReport> storedReports = new HashMap<>();
  private final Set<Finding> findings = new LinkedHashSet<>();

  private PartialEventReport(RecoverySession session) {
    this.session = session;
  }

  /** Returns all that earlier attempts have stored on the fenced shards of {@code session}. */
  static PartialEventReport readReport(RecoverySession session) throws IOException {
    PartialEventReport report = new PartialEventReport(session);
    for (Map.Entry<Integer, Long> fenced : session.getGenerationsByFencedShard().entrySet()) {
      Fence fence = new Fence(fenced.getKey(), fenced.getValue());
      StoredReport stored = report.readStoredReport(fence.shard());
      report.fences.add(fence);
      report.storedReports.put(fence, stored);
      report.findings.addAll(stored.findings());
    }
    return report;
  }

  /** Returns whether an earlier attempt has audited all the recoveries that are unfinished. */
  boolean isComplete() {
    return storedReports.values().stream().anyMatch(stored -> stored.fences().containsAll(fences));
  }

  /** Weakens a new finding if an earlier attempt may have overwritten some of the rings. */
  void addFinding(Finding finding) {
    boolean isAmbiguous =
        finding.damage() == Damage.PARTIAL_EVENT
            && !findings.contains(finding)
            && storedReports.values().stream().anyMatch(stored -> !stored.fences().isEmpty());
    findings.add(
        isAmbiguous
            ? new Finding(
                Damage.PARTIAL_OR_LOST_EVENT,
                finding.contexts(),
                finding.shard(),
                finding.omittedCount(),
                finding.source())
            : finding);
  }

  /** Returns once every fenced shard has the whole report durably. */
  void storeReport() throws IOException {
    for (Fence fence : fences) {
      StoredReport stored = Objects.requireNonNull(storedReports.get(fence));
      List<List<Finding>> newPages =
          findings.stream()
              .filter(finding -> !stored.findings().contains(finding))
              .gather(Gatherers.windowFixed(FINDINGS_PER_PAGE))
              .toList();
      int pageCount = stored.pageCount();
      for (List<Finding> page : newPages) {
        replaceUnit(fence.shard(), ++pageCount, new ByteWriter().writeList(page, Finding::writeTo));
      }
      replaceUnit(
          fence.shard(),
          /* index= */ 0,
          new ByteWriter().writeList(fences, Fence::writeTo).writeVarInt(pageCount));
    }
  }

  List<Finding> listFindings() {
    return List.copyOf(findings);
  }

  private StoredReport readStoredReport(int shard) throws IOException {
    byte[] header = session.readUnit(shard, RecoveryTarget.createReportLocation(0));
    if (header == null) {
      return new StoredReport(List.of(), 0, Set.of());
    }
    ByteReader reader = new ByteReader(header);
    StoredReport stored =
        new StoredReport(
            reader.readList(Fence::readFrom), reader.readVarInt(), new LinkedHashSet<>());
    for (int index = 1; index <= stored.pageCount(); index++) {
      byte[] page = session.readUnit(shard, RecoveryTarget.createReportLocation(index));
      if (page == null) {
        throw new IOException("shard " + shard + ": another recovery has changed the shard");
      }
      stored.findings().addAll(new ByteReader(page).readList(Finding::readFrom));
    }
    return stored;
  }

  private void replaceUnit(int shard, int index, ByteWriter value) throws IOException {
    Location location = RecoveryTarget.createReportLocation(index);
    session.writeUnits(
        shard,
        List.of(new Write(location, session.readUnit(shard, location), value.toByteArray())));
  }
}
