package dev.tenure.examples.registration.cli;

import dev.tenure.examples.registration.Department;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import dev.tenure.load.OutcomeKind;
import dev.tenure.load.Recording;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** Writes a recorded replay as JSON Lines, one line for each row of the trace. */
public final class HistoryWriter {
  static final String PREFIX = "{\"index\":";

  private final JsonGenerator json;
  private final Trace trace;
  private final Recording recording;

  private HistoryWriter(JsonGenerator json, Trace trace, Recording recording) {
    this.json = json;
    this.trace = trace;
    this.recording = recording;
  }

  public static void writeHistory(OutputStream stream, Trace trace, Recording recording) {
    try (JsonGenerator json =
        JsonMapper.shared().writer().withRootValueSeparator("").createGenerator(stream)) {
      HistoryWriter writer = new HistoryWriter(json, trace, recording);
      for (int index = 0; index < trace.getRequestCount(); index++) {
        json.writeStartObject();
        writer.writeRequest(index);
        writer.writeOutcome(index);
        json.writeEndObject().writeRaw('\n');
      }
    }
  }

  private void writeRequest(int index) {
    Operation operation = trace.getOperation(index);
    json.writeNumberProperty("index", index);
    json.writeStringProperty("operation", operation.toString());
    json.writeArrayPropertyStart("args");
    for (int position = 0; position < operation.getArgumentCount(); position++) {
      if (operation.isCountArgument(position)) {
        json.writeNumber(trace.getArgument(index, position));
      } else {
        json.writeString(trace.getArgument(index, position));
      }
    }
    json.writeEndArray();
    json.writeNumberProperty("scheduled_us", trace.getScheduledUs(index));
    json.writeNumberProperty("sent_us", recording.getSentUs(index));
    json.writeNumberProperty("completed_us", recording.getCompletedUs(index));
  }

  private void writeOutcome(int index) {
    OutcomeKind reported = recording.getReportedKind(index);
    OutcomeKind resolved = recording.getResolvedKind(index);
    json.writeStringProperty("outcome", reported.toString());
    if (resolved != reported) {
      json.writeStringProperty("resolved", resolved.toString());
    }
    if (resolved == OutcomeKind.COMMITTED) {
      json.writeObjectPropertyStart("result");
      writeResult(recording.getResult(index));
      json.writeEndObject();
    } else {
      json.writeStringProperty("reason", recording.getReason(index));
    }
  }

  private void writeResult(@Nullable Object result) {
    switch (result) {
      case null -> {}
      case Integer version -> json.writeNumberProperty("version", version);
      case Student.Schedule schedule -> {
        json.writeNumberProperty("version", schedule.version());
        json.writePOJOProperty("sections", schedule.sectionIds());
        json.writePOJOProperty("departments", schedule.departmentIds());
      }
      case Section.Seats seats -> {
        json.writeNumberProperty("enrolled", seats.enrolled());
        json.writeNumberProperty("capacity", seats.capacity());
      }
      case List<?> roster -> json.writePOJOProperty("students", roster);
      case Department.Audit audit -> {
        json.writeNumberProperty("quota_used", audit.quotaUsed());
        json.writeNumberProperty("course_total", audit.courseTotal());
        json.writeNumberProperty("section_total", audit.sectionTotal());
      }
      default -> throw new IllegalStateException("no operation returns " + result.getClass());
    }
  }
}
