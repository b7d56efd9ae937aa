package dev.tenure.core.event;

import dev.tenure.RefusalCode;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.environment.EventLog;
import dev.tenure.core.environment.LogLine;
import dev.tenure.core.environment.MethodMetrics;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.request.Caller;
import dev.tenure.core.request.OutcomeKeys;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.run.RunReport;
import dev.tenure.core.schema.CallerStamp;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/**
 * Logs and counts the application's events at one shard's leader. An event that is fast and has
 * nothing to log allocates nothing here. Event loop only.
 */
public final class EventDiagnostics {
  private static final String EXCEPTION_LOGGER_NAME = "dev.tenure.UndeclaredException";
  private static final String SLOW_EVENT_LOGGER_NAME = "dev.tenure.SlowEvent";
  private static final int MAX_TARGET_LENGTH = 200;

  private final LeaderTerm leader;
  private final EventRunner runner;
  private final EventLog log;
  private final MethodMetrics metrics;
  private final IntFunction<@Nullable String> nameFinder;
  private final ByteReader reader = new ByteReader(new byte[0]);

  EventDiagnostics(LeaderTerm leader, EventRunner runner) {
    this.leader = leader;
    this.runner = runner;
    this.log = leader.getEnvironment().process().getEventLog();
    this.metrics = leader.getEnvironment().counters().getMethodMetrics();
    this.nameFinder = runner::findMethodName;
  }

  private int readMethodId(byte[] payload) {
    int methodId = Invocation.readMethodId(payload, reader);
    // The payload may be large.
    reader.reset(UnitKeys.MIN, 0, 0);
    return methodId;
  }

  /** Counts the answer to a client's {@code payload}, whichever shard coordinated its event. */
  public void countRequest(byte[] payload, Reply.Status status, long durationNs) {
    int methodId = readMethodId(payload);
    if (methodId != 0) {
      countOutcome(getEntry(methodId), status, durationNs);
    }
  }

  /**
   * Logs the answer to a request of a named token or the admin token, and any request that was
   * forbidden.
   *
   * @param isStored whether the log has the outcome, as it does of every event that has written
   */
  public void auditRequest(Request request, EventOutcome outcome, boolean isStored) {
    Refusal refusal = outcome.findRefusal();
    if (refusal != null && refusal.getCode() == RefusalCode.FORBIDDEN) {
      log.writeLimitedLine(
          Caller.ofPayload(request.payload()).getTokenName(),
          EventLog.AUDIT_LOGGER_NAME,
          leader.getNowNs(),
          () -> createAuditLine(Level.WARN, request, refusal.reason()));
    } else if (CallerStamp.isStamped(request.payload())) {
      boolean mayHaveWritten = isStored && outcome.status() == Reply.Status.COMMITTED;
      log.writeLine(
          createAuditLine(
              mayHaveWritten ? Level.INFO : Level.DEBUG,
              request,
              outcome.status().name().toLowerCase(Locale.ROOT)
                  + " for the token "
                  + Caller.ofPayload(request.payload()).getTokenName()));
    }
  }

  private LogLine createAuditLine(Level level, Request request, String message) {
    String event = describeInvocation(request.payload(), "request " + request.id().formatPrefix());
    return new LogLine(level, EventLog.AUDIT_LOGGER_NAME, event, message);
  }

  /**
   * Reports that this coordinator is done with an event.
   *
   * @param report that of its last run
   */
  void reportEnd(EventSpec spec, EventTimeline timeline, RunReport report, EventEnd end) {
    long durationNs = timeline.measurePhase();
    boolean isSlow = log.isSlow(durationNs) && spec.origin() != EventInput.Origin.SYSTEM;
    if (report.target() == null && !isSlow) {
      return;
    }
    MethodMetrics.Entry entry =
        getEntry(report.target() != null ? report.methodId() : readMethodId(spec.getInvocation()));
    if (end instanceof EventEnd.Completed completed && report.target() != null) {
      Reply.Status status = getStatus(completed, report);
      if (spec.isFollowUp()) {
        countOutcome(entry, status, durationNs);
      }
      // Any other outcome is that of the last run, whose reads were valid.
      if (status != Reply.Status.REFUSED) {
        writeReport(spec, report, entry);
      }
    }
    if (isSlow) {
      writeSlowEvent(spec, report, entry, timeline, end, durationNs);
    }
  }

  private MethodMetrics.Entry getEntry(int methodId) {
    return metrics.getEntry(methodId, nameFinder);
  }

  private static Reply.Status getStatus(EventEnd.Completed end, RunReport report) {
    Reply.Status status = end.outcome().status();
    return status == Reply.Status.COMMITTED && report.isDeadLetter()
        ? Reply.Status.REJECTED
        : status;
  }

  private static void countOutcome(
      MethodMetrics.Entry entry, Reply.Status status, long durationNs) {
    switch (status) {
      case COMMITTED -> entry.committed().increment();
      case REJECTED -> entry.rejected().increment();
      case REFUSED -> entry.refused().increment();
      default -> {
        return;
      }
    }
    entry.latency().recordDuration(durationNs);
  }

  private void writeReport(EventSpec spec, RunReport report, MethodMetrics.Entry entry) {
    if (!report.lines().isEmpty()) {
      String event = describeEvent(spec, report);
      for (RunReport.Line line : report.lines()) {
        log.writeLine(new LogLine(line.level(), line.loggerName(), event, line.message()));
      }
    }
    RunReport.UndeclaredException exception = report.undeclaredException();
    if (exception == null) {
      return;
    }
    entry.undeclaredExceptions().increment();
    Supplier<String> stackTrace = exception.stackTrace();
    if (stackTrace == null) {
      log.omitLine(entry.name(), exception.className());
    } else {
      log.writeLimitedLine(
          entry.name(),
          exception.className(),
          leader.getNowNs(),
          () ->
              new LogLine(
                  Level.ERROR,
                  EXCEPTION_LOGGER_NAME,
                  describeEvent(spec, report),
                  stackTrace.get()));
    }
  }

  private void writeSlowEvent(
      EventSpec spec,
      RunReport report,
      MethodMetrics.Entry entry,
      EventTimeline timeline,
      EventEnd end,
      long durationNs) {
    log.writeLimitedLine(
        entry.name(),
        SLOW_EVENT_LOGGER_NAME,
        leader.getNowNs(),
        () ->
            new LogLine(
                Level.WARN,
                SLOW_EVENT_LOGGER_NAME,
                describeEvent(spec, report),
                describeEnd(end, report)
                    + " after "
                    + TimeUnit.NANOSECONDS.toMillis(durationNs)
                    + " ms on shard "
                    + leader.getShard()
                    + ": "
                    + timeline.describePhases()));
  }

  private static String describeEnd(EventEnd end, RunReport report) {
    return switch (end) {
      case EventEnd.Completed completed ->
          getStatus(completed, report).name().toLowerCase(Locale.ROOT);
      case EventEnd.HandedDown target -> "handed down to shard " + target.shard();
      case EventEnd.Aborted _ -> "aborted";
    };
  }

  /** Returns a text such as {@code Course.enroll on Course/CS101, request 03ab...}. */
  private String describeEvent(EventSpec spec, RunReport report) {
    ContextClaims claim = spec.outcomeClaim();
    String origin =
        claim == null
            ? "follow-up"
            : "request "
                + OutcomeKeys.readRequestId(
                        claim.shard(),
                        claim.getData(),
                        leader.borrowCursor().moveToFirst(claim).getKeyOffset())
                    .formatPrefix();
    if (report.target() != null) {
      return describeCall(report.methodId(), report.target()) + ", " + origin;
    }
    return describeInvocation(spec.getInvocation(), origin);
  }

  private String describeInvocation(byte[] payload, String origin) {
    try {
      Invocation invocation = Invocation.decode(payload);
      return describeCall(invocation.methodId(), invocation.target()) + ", " + origin;
    } catch (MalformedDataException _) {
      // A malformed request, or a follow-up without a completed run.
      return origin;
    }
  }

  private String describeCall(int methodId, ContextKey target) {
    String targetName = runner.describeContext(target);
    return Objects.requireNonNullElse(runner.findMethodName(methodId), "unknown method")
        + " on "
        + targetName.substring(0, Math.min(targetName.length(), MAX_TARGET_LENGTH));
  }
}
